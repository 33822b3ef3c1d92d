# Embedded steering

## Problem

A packet visited five polling loops on three cores: client, interface card, service card, interface card, client. The
client link also costs two copies of each descriptor, into the client's batch and into the link. A skeleton with the
generator inside the interface cards carried 1.2 times the packets, and its median latency fell from 8 to 5 µs.

Moving the router is easy. The difficulty is that an application is a poor cluster member: it starts and exits at will, may
not poll for minutes, and has no supervisor to restart it.

## Membership

| Option | Result |
|---|---|
| An ordinary member with a flag | About 20 loops over the members decide quorums, heard fractions, relay groups and the end of commands. Each would need an exception, and so would each new one. Not built. |
| No member at all | Service cards would need their own expiry of reply state, and the log no recipient list. Not built. |
| A member in a second list of `MemberTable` | Chosen. Lookups by node id find it, and `get_members()` does not. Only the log's distribution, the rejoin policy, events and the status opt in. |

It is removed without first being declared dead, since it holds no lease and no record. It joins again under the same node
id, because the transport and the sessions with standalone cards belong to that id. The router survives the membership:
a new one would number its attempts from 0, and a late deferred reply could then match another packet.

Nobody is given its address. A service card with a relay would otherwise send to a relay on the client's host, which
may have none.

## A cut link

The first plan had no client link at all. The simulator's single faults include one cut link, after which no packet may time
out. With only the embedded route, the controller would have to suspect the service card, so one client's bad route would
cause repairs for everyone.

So the embedded card is one more session of `ClientCore`, and the standalone cards stay as its substitutes. The session
fences needed no change. The fallback also covers a start without a controller, and the time after a removal.

A failover needs the descriptors, and keeping them would be the copy that this design removes. But a flow id with its
remainder is invertible, so the router restores them from its requests when the client abandons it.

The client could also decide by itself, after half of `max_hold`. Then a slow commit, or a dead card without a controller,
would move every embedded client's load to a few standalone cards. Only the controller knows that the service card is up.

## Time

`submit()` reads no clock, and the application may sleep before or after it. The router therefore runs on a clock that
omits idle time and all but a suspicion timeout of each gap. Deadlines and fences use the real one.

That is not enough for an application that keeps polling at intervals over `max_hold`. A link's first clock reading is
an interval old when it is read, so every deadline has passed, and a key remainder also comes too late. After a gap of half
of `max_hold` new packets use a standalone card, and after a second such gap the pending ones do.

## What the tests found

- With one standalone card left and silent, the client waited for it although it could steer again, and the packet timed out. A
  scripted schedule found it; 20,000 random seeds did not.
- In 3 of those seeds the client never connected to the standalone cards again after they had all been replaced unobserved. Its
  sessions were idle, so nothing became overdue. It now takes the card list from its own log.
- The loaded simulation never caught up after a slow card's failover (1.2 s of delay) with one embedded client in place of six
  interface cards. Limiting the client's bursts changed nothing. One fast standalone card also stayed behind (0.7 to 0.8 s), and messages
  of at most 32 requests cured it (0.3 s). So the cause is the model: a packet costs as much as 100, and a full message therefore
  takes milliseconds. The scenario now has six embedded clients, and the same limits.
- In one of four loaded seeds, an overloaded service card answered probes but left links unanswered for over 15 ms. All six clients
  were suspected, and used the standalone cards for 0.5 s. The reports of an embedded card must therefore continue for `max_stall` more.
  That delays only its own packets after a real cut.

## Packets per poll

Eleven embedded workers carried no more than the standalone chassis, at a p99 under 0.3 ms, so the workers were the limit. Each
polled after 512 packets, which is about 19 per message to 48 service cards. A standalone card takes up to 4,700 per cycle.
48 service cards on 20 cores, 3 M connections and 2 M new a second, consecutive runs on one cluster:

| Packets between polls | M packets/s | p50, p99 in us |
|---|---|---|
| 512 | 308, 307 | 219, 672; 137, 283 |
| **2,048** | 451 | 238, 393 |
| 4,096, with twice the window | 443 | 311, 967 |

So a request message and its reply cost the router about 390 ns. The generator's burst is now 2,048 when it steers. It sends only
packets that are due, so this changes a fixed rate only while the worker is behind.

## As built in 0.4.0

### Admission and fallback

A client can be its own interface card. It then hashes the caller's descriptors in place and sends them straight to
their service cards, which saves two copies and two of a packet's four hops.

```cpp
flowring::Client client(cluster_directory, {}, flowring::Steering::kEmbedded);
```

In C, call `flowring_open_embedded_client`. All other calls and results are the same. Use it for long-running threads with
many packets: each such client costs a log entry, a copy of the ring and a link to each service card. Submit spans
of many packets, because each call makes its own batches. Single frames are batched until the next poll.

The cluster still needs one standalone interface card, which names the controllers. The client fails over to the standalone cards
whenever it cannot steer, and returns by itself. `is_steering()` (`flowring_is_steering`) says which it uses. Meanwhile those cards limit its rate.

| Event | Behavior |
|---|---|
| The client starts | It waits up to 1 s for a controller to admit it, and otherwise joins later. A cluster admits 1,024. |
| No leader answers it | A client that has joined keeps steering. If a service card then stops answering too, its link may be cut, so it uses standalone cards until that card or a leader answers. |
| Its copy of the log lacks a packet's device path | It uses standalone cards until the entry arrives. |
| The client is destroyed, or its exit is observed | It is removed at once. |
| It is silent for `dead_member_retention_ms` | It is removed, and joins again when it next polls. |
| It does not poll for half of `max_hold_ms` | It uses standalone cards until it has polled for `suspicion_timeout_ms` without such a gap. After a second gap its pending packets are sent again. |
| Its link to a running service card fails | After `max_stall_ms` more than for other links, the cluster suspects the client, never the service card. It uses standalone cards until it rejoins. |

No command, quorum or failover waits for an embedded card, and no other client uses it. `status` and the metrics list it with an id from
1000000001 on, and with the statistics of its last heartbeat.

# Deadlines, silence and order between a client and the cards

These choices come from counterexamples, which are now unit tests, not from timings.

## A deadline can reorder packets

A request from a paused sender must not act much later, so it carries a deadline on the receiver's
clock. If a receiver stalls for about that long, it rejects batch 1 and accepts batch 2, and a data
packet overtakes its SYN.

| Option | Outcome |
|---|---|
| No batch has a later deadline than the oldest unanswered one | Under continuous load the deadline never advances. |
| Go-back-N: after a late batch, ignore all until it comes again | Chosen from client to interface card, where the deadline is one suspicion timeout. It doubles with each rejection, or a link with a longer queue would never deliver. |
| The deadline is the moment at which the oldest packet times out anyway | Chosen from interface card to service card: no state per sender, and no packet is delivered after its `timeout`. Younger packets in such a batch can still be overtaken. |

An audit saw that: five packets overtook their connection's first one after a cut of 5 s. Go-back-N to the service card was not
built. Under a standing backlog, the oldest packet of every repetition is about to expire, so nothing would be delivered. The interface card
now refuses a late batch's packets if the next batch was in time. They had no effect, so the order holds, and the simulator checks it in every run.
Only a scripted schedule reaches the case; 20,000 seeds passed without the refusal.

The peer's clock is a lower bound: the highest earlier reading plus 99% of the elapsed time. Using
only the last reading would reject every batch after the sender itself had been paused.

## Silence is counted in ticks

Comparing time stamps blames a peer for one's own stall. Restarting the wait after a stall never
detects anything in an application that always polls slowly. So silence is counted in ticks of 1/8
of the suspicion timeout, at most one per duty cycle. Detection takes up to 1/8 longer.

Two kinds of failure escaped the first rule, "no message for one timeout":

- A service card defers a reply and then pauses. Nothing is unanswered, so only the heartbeat
  timeout would notice, after the packet has timed out. The interface card now sends an empty batch.
- Only the direction from client to card is cut, and the card's keep-alives still arrive. They now
  count only if they acknowledge a further batch, or all of them.

## Moving an ingress

When a card joins, drains or recovers, an ingress waits for its previous card's verdicts before it
uses the new one. A later fragment can wait 500 ms, possibly for a first fragment that is queued
behind this barrier, so the barrier ignores later fragments.

A client does not abandon its last card before `max_hold_ms`: the link delivers after the outage,
and sending again would only create duplicates.

## Refusal under overload

Refusing by packet age would refuse new connections after every failover, since the moved packets
are old, and so break promise 4. The queueing delay therefore counts only the time for which a
service card has been answering without emptying its queue.

## On real processes

One run per transport at 500,000 packets/s, on a busy machine: an interface card was paused for
0.3 s and for 1.4 s, a second was removed and a third killed. No verdict was wrong, refused or
missing. The worst delay was 34 ms over shared memory and 30 ms over UDP.

## As built in 0.4.0

### Results

Every packet that `submit` takes gets exactly one result.

| Action | Meaning |
|---|---|
| `accept`, `drop` | The firewall's decision. |
| `refused` | The packet had no effect on any record. The reason names the full table, the overload or the unreachable cards. |
| `timeout` | The packet may or may not have had an effect. A packet that was sent again after an interface card failed gets `timeout` in place of `refused`. |
| `skip` | The frame is not IP. |

Packets of one connection that use the same `ingress_index` are decided in submission order, also
while cards join, leave and fail. A fragmented datagram has the position of the [fragment that completes it](../../docs/connections.md#fragments), for which `get_completed_fragment_ids()` returns the ids of all its fragments if it is the last fragment submitted. A packet that is sent again after a failure
[acts once and keeps its verdict](../../docs/protocol.md#clients), even if another client, `conntrack`, a policy load or expiry changes its record meanwhile.
Packets on different ingresses have no order, also within one client, and no packet waits in the client for another.

- A re-sent packet that only read its record gets `timeout` if a later packet of its ingress has written that record, and the earlier verdict cannot be [reconstructed](../../docs/protocol.md#clients).
  That takes a policy load between the attempts, or a refusal of any packet shortly before that write.
- If the cluster no longer has the result of its first attempt, a re-sent packet that could have changed its record, or a payload that is not accepted, gets `timeout`. That takes a wait
  of over `max_hold_ms` or a second failure. It is a [known issue](../../docs/known-issues.md) that more writes in the meantime than a card's log holds do so too.
- A packet that may have waited for `max_hold_ms` and finds no record is `refused` instead of dropped, since its record may have
  [expired](../../docs/connections.md#idle-timeouts) meanwhile. A SYN or an INIT is exempt. The wait is overestimated by up to the time between two polls.
- No attempt acts after the packet is accepted or dropped, unless its partition loses both copies or has only one. After a `timeout`, one can
  still reach a service card, until twice `max_hold_ms` after it left the client.
- Packets that reach their service card together with one that has waited for most of
  `max_hold_ms` are refused if later packets have overtaken them.

While service cards take over 20 µs to reply, the verdicts of a batch of 16 or more packets return
together. A slow reply delays the others until at most 250 µs after the batch reached its interface card.

### Failures and overload

| Event | Behavior |
|---|---|
| An interface card on the same host exits | Its packets move to another card at once (with `transport = "auto"`). |
| An interface card makes no progress for `suspicion_timeout_ms`, or the cluster suspects it | Its packets move to another card. After a second timeout, `get_ingress_count()` no longer counts it. The client returns to it when it recovers. After two cards have stalled, it waits twice as long as the shorter stall, which adds at most a quarter of `max_hold_ms` and decays within four times `max_hold_ms`. |
| An interface card joins or is drained | Each ingress moves once its previous card has answered. Nothing is sent twice. |
| The only interface card restarts | Before it exits, it answers the packets that it has taken. The others wait in the client for its successor. |
| No interface card answers | After `max_hold_ms`, sent packets get `timeout` and unsent ones `refused`. The client keeps reconnecting, also to the cards that `client.toml` now names. After `down` and `up`, open a new client. |
| The library lacks the cluster's [protocol version](../../docs/operations.md#upgrading) | The constructor throws, and names both versions. An existing client prints them on standard error, and acts as if no interface card answered. |
| The application does not poll for a while | Nothing fails over, and no unsent packet expires. An idle record outlasts its timeout by only `max_hold_ms`, so a packet that waits longer can find it [gone](../../docs/client.md#results). |
| The application keeps polling rarely | A result takes one polling interval, or several if that exceeds `suspicion_timeout_ms`. A poll may wait for one round trip after a gap of over half `max_hold_ms`, and an embedded client's for the log entries of a repair, for at most `suspicion_timeout_ms`. Each poll moves at most one window of a UDP link: 32 KB at first, and up to 512 KB. |
| A service card is silent | Its packets wait for the failover. They can take at most half of an interface card's buffer of 4 million packets; SYNs are refused from a fifth. |
| A service card answers, but too slowly | It is [failed over](../../docs/control-plane.md#slow-cards-and-hosts) unless it is overloaded. Otherwise, as its queue grows, [first its SYNs are refused](../../docs/overload.md#when-time-is-short), and then all its packets. Other cards' packets do not wait for them. |

One batch carries up to 64 packets of one ingress and address family. An interface card has sessions with up to 8,192 clients. A further one replaces the client that has been idle longest, if
that is at least 2 s. That client reconnects when it next polls.

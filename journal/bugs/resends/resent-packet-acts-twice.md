# A re-sent packet changed its verdict, or ended the tuple's next connection

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** independent tests of the data path and of the clients.

**Symptoms.**

- An interface card returned the verdict of a SYN, kept that of the earlier RST, and paused. The re-sent RST aborted the new, saved connection.
- After a stall, a stale RST that was followed by an exact one got `accept`. An aborted record accepted any re-sent RST.
- After a crash, a retransmitted FIN was ignored.
- Without any fault, later packets overtook an SCTP INIT ACK, whose second step was queued behind them.

**Cause.** A second attempt was decided against the state after later packets of its connection. "Like a duplicate on the
wire" was wrong, because a duplicate does not replace the first verdict. The tracker also guessed from the record whether a
re-sent FIN or RST had been applied.

**Fix.** Rule 17 of the protocol, in `ConnectionSequencer`: a client has only one class of a connection's packets in flight.
That covers re-sends by the client and by an interface card alike, and the INIT ACK. A lookup before each FIN and RST made
the tracker's guess right. A record in `LAST_ACK` notes a challenge ACK, whose second attempt had counted as the last ACK.

## Designs

| Design | Result |
|---|---|
| The owner remembers each attempt's verdict | Built [later](resent-packet-changes-its-result.md), for writes only. Reads that precede a write would have to be replicated too, and copied in every move. A client may re-send after any pause, so no bounded memory is enough |
| `timeout` for an overtaken packet | Not built. It fails saved packets in an ordinary failover |
| One class in flight | Chosen |

One flooded tuple would get one packet per round trip, and fill the client's buffer. So a queue of over 32 runs is sent at
once, with a single attempt each.

Opposite datagrams conflict only until the flow is replied, which the client does not know. That took five tries:

| Opposite datagrams | Result |
|---|---|
| Always wait | Exact, but a saved flow's delay at a slow card doubles. Three slow-card scenarios failed, one with 20 failed packets |
| Travel as "only if replied", and wait otherwise | No added delay, but seed 289 showed them overtaken after a deletion, with no failure |
| Wait unless a cache knows the flow as replied | Evicted flows still doubled the worst delay, and entries go stale |
| Wait for at most `suspicion_timeout_ms` | The worst delay rose from 356 to 529 ms, and the slow card was found 125 ms later |
| Wait for at most a quarter of it | Chosen: 406 ms, and 25 ms later |

An independent test of this fix found two regressions, neither of which needs a second fault:

| Symptom | Cause | Test |
|---|---|---|
| A busy two-way UDP flow lost its retries for ever, so one crash timed out its packets | Each change of direction counted as a run | `burst_of_datagrams_in_both_directions_survives_a_failure` |
| A client that polled every 100 ms had saved packets refused | A waiting packet expired although its queue advanced at each poll | `queue_that_advances_does_not_expire` |

## Changes between two attempts

Rule 17 orders only one client's packets. If another client opened the tuple's next connection between the attempts of an RST, the second
attempt aborted it: 50 of 50 connections on a real cluster whose interface card was killed with unread verdicts. A re-sent FIN half-closed
the successor, a re-sent INIT replaced its tag, and a HEARTBEAT cleared an earlier mismatch.

**Fix, since [replaced](resent-packet-changes-its-result.md).** The lookup became a preparation (`conntrack/preparation.cpp`), which SCTP control chunks have too. It sets one replicated bit, and the
packet's write clears it. A second attempt changes the state only while the bit is set. Whatever deletes or replaces a record therefore disarms
the packet, after any time and any number of connections. `kTcpFinLookup`, `kTcpRepeatedFin` and the tracker's guesses are gone.

| Design, not built | Why |
|---|---|
| The second request names the record's incarnation | A record has three free bits. They repeat after eight connections, and a deletion loses the count |
| The packet leaves an "applied" bit, which successors inherit | It saves a write, but a deletion loses the bit, and the packet then acts again |

**Cost.** A FIN, RST or chunk that changes the state takes two writes instead of one, and its verdict waits for the replica twice. An SCTP
control chunk takes one more request. A wrong RST still takes no write. The cards count a second attempt without the bit as `accept established`.
Speed was not measured.

**Tests.** `InterleavedResendTest`, of which the RST and the HEARTBEAT were expected failures. The simulator's checker no longer excuses a FIN or an RST
for other clients' packets, deletions, policy loads or long waits, except in the first two cases below. Seed 917 showed the second.

An independent test of this fix found two regressions:

| Symptom | Cause | Test |
|---|---|---|
| A re-sent INIT that a policy load had denied got `accept new`, and no record ever existed | It kept the verdict of a preparation that had found no record. Such a chunk is now decided anew | `lost_init_is_not_accepted_after_a_policy_load_denies_it` |
| An interface card did not refuse an INIT flood before saved packets | It did not take the INIT's preparation for an opening packet. It now also counts a preparation that fails | `growing_queue_refuses_and_counts_an_init_flood` |
| After a refused INIT, the last reachable card dropped the rest of the handshake as invalid | It did not take a preparation for its chunk. An earlier reproducer found this third one | `cookie_echo_on_a_closed_record_is_a_handshake_step` |

## Tests

`ResendTest` compares 100,000 random flows, decided by cards that fail in every second round, with a tracker that sees each packet
once. It failed within the first flows before, as did `resent_reset_does_not_end_the_next_connection` and
`no_packet_overtakes_an_init_ack`. It found the challenge ACK and the HEARTBEAT.

The simulator's checker now requires a re-sent packet to act once and in order, outside the cases above. Its first form did not except
policy loads, and seed 7001369 had a SYN that was admitted, and then denied in its second attempt. The audit no longer accepts
`LAST_ACK` after one FIN, or an overtaken re-sent packet.

`test_capture_keeps_its_verdicts_while_interface_cards_pause` replays the capture of the unexplained verdict in
[fault-tests.md](../../decisions/fault-tests.md). Without the fix, the first replay differed in 3 of 3 runs, also by `drop invalid` against
`accept established`, as recorded there. That exact failure was never reproduced, so this is its probable cause. A first form of the
test, with untimed pauses, passed without the fix: it now stalls the service cards first, so that the paused card has unread replies.

## Cost

These figures precede [rule 18](resent-packet-changes-its-result.md), which removed the second request and the excuses of the checker. A FIN or an RST took two requests. If its lookup is refused or times out, the cards' counters miss that packet, as they do for an
ICMP error. Each packet is hashed in the client, and enters and leaves a hash table.

`generate --connections 1M --packet-rate max --workers 1`, three service and two interface cards, all on four CPUs of a machine with a
load average of 50, three alternating runs:

| | Before | After |
|---|---|---|
| Generator CPU per packet | 23, 37, 23 ns | 162, 142, 112 ns |
| M packets/s | 8.5, 3.7, 18.0 | 3.6, 3.9, 7.0 |
| With a SYN flood of 500 k/s: CPU | 44, 47, 38 ns | 157, 137, 135 ns |
| M packets/s | 3.6, 3.1, 10.1 | 3.4, 4.9, 5.0 |

The rates are mostly noise, but the client's cost is not. The hash table takes about 36% of the generator's time. In a microbenchmark,
linear probing with prefetches took 10 to 34 ns per packet, against 19 to 85 ns for this table. It is not built.

At first, opposite datagrams of different ingresses waited too. Over seeds 0 to 11, `card_with_a_slow_cpu_loses_its_load` then failed
4 times, and never before: the card was found 16 ms later on average, and up to 110 ms of backlog remained after 1.5 s. No order is
promised between ingresses, so they now wait only within one. The price is that a re-sent first datagram can get `established` for `new`
if an opposite one was pending on another ingress.

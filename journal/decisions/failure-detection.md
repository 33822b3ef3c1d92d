# Failure detection and controller takeover

Superseded in part by [A brief, uneven cut of one host failed over the healthy ones](../bugs/detector/uneven-cut-fails-over-healthy-hosts.md), whose rule for a cut that ends unevenly replaces the delay after an isolation and the probing on demand.

## Problem

Verdicts must flow again 25 ms after a crash and 50 ms after a pause, on hosts that stall for up to 22 ms. Heartbeats fast enough for that (every 5 ms) would be 200,000 messages a second from 1,000 cards, and would not reveal a cut between two cards.

## Options

1. **Believe a card's overdue report.** Fastest, but a card that cannot receive reports healthy peers. With the probe window set to zero, three tests fail: a stall of 26 ms, a card that cannot receive, and a single cut link.
2. **Wait a second full timeout for a probe.** 25 + 25 + 5 ms of commit exceeds the budget. Not built.
3. **Probe both cards, and wait a quarter of the timeout.** Chosen. If both answer and the reports continue, a greedy vertex cover of the failed links picks the suspects.

Time from the fault until an interface card has applied the repair, in simulated time with fake cards (25 ms timeout, 5 ms commit, 0.5 ms links; `controller_test --gtest_output=xml` records them). The fake cards check their peers every 5 ms and count silence from the last check, so the figures that depend on a report are up to 5 ms optimistic. CPU time is not included.

| Fault | ms |
|---|---|
| Crash, exit observed | 5.5 |
| Pause | 36 |
| Card cannot send, or cannot receive | 37 |
| One link cut one way | 42 |
| Host of three cards, in one entry | 35 |
| Crash in an idle cluster, exit not observed | 1,011 |
| Card and leading controller together | 412 |
| Card, while the leader has lost the store | 606 |

## What was wrong at first

- **A healed cut caused suspicions.** A controller on the small side of a cut correctly did nothing for 3 s. When the cut healed, the queued reports arrived one round trip before the probe replies. The controller now heard most cards, saw overdue probes, and suspected seven healthy cards of eight. It now ignores reports after an isolation for as long as the isolation lasted, up to half a heartbeat timeout.
- **Two suspected holders did not count as degraded.** No repair applies to such a partition, so the log still shows two complete copies. The count now includes reachability.
- **Back-off could refuse connections.** With three cards, one healthy but waiting to rejoin, a crash of another left every partition without a replica. Found by reading; the back-off is now waived in the entry of the repair.
- **A third copy was dropped in a repair.** During a move (C; A, B), A and C may share a host. If that host fails, the repair would keep one of them and drop B, the only surviving copy. Found by reading. A complete third copy is now retired, so it remains a source, and a reachable copy is promoted before a suspected one. The old owner's copy is then retired as an owner's, so its lease is still awaited.
- **A late join request could kill a live card.** A new incarnation confirms its predecessor's death. The request of an incarnation that has since died may arrive after its successor joined. A request must now echo a ring version at least as new as the current incarnation's join.

## Takeover

An etcd election would add a second mechanism that SQLite and the simulator lack, and would elect a controller that reaches etcd but not the cards. Instead, cards send heartbeats to all controllers when the leader is silent, and a controller that hears half of them appends an entry. The same heartbeats carry the cards' ring versions, which a new leader needs anyway to detect a store that lost entries. Without the quorum, the test with an old store and one lagging card fails: the controller appends to the old history.

The cost is the last two rows of the table: within `max_hold_ms`, but far above 50 ms. A shorter `heartbeat_interval_ms` shortens both.

3,000 seeds of random crashes, pauses, cuts, joins and appends with unknown outcome converge to one history; 100 run in CI. Seven single mutations (among them the stall discount, the probe window, the join echo and the quorum) each fail at least one named test.

## A leader that can only receive

The audit suspected it, and a test confirmed it. With only the outbound UDP of its host cut, the leader kept etcd and still got the other hosts' heartbeats and reports. So it did not count itself as cut off, but none of its probes arrived. With 3, 4 and 6 simulated hosts it suspected most remote service cards in one entry. In network namespaces, the cluster then decided nothing until the generator gave up after 15 s.

Only a probe reply now shows that another host is reachable. Each host is probed at the card that was heard last, because its first card may be the failed one. Both tests fail without the change.

## Cards that are slow but answer

A card with 8% of a core, or a host with 100 Mbit/s, lets packets time out for as long as that lasts. Any suspicion is safe for the records, so the question is only whether a failover helps. At first no rule was built, for the reasons below. `slow-parts.md` has the one that replaced them.

| Rule | Judgement |
|---|---|
| Suspect a card whose packets keep timing out | Overload and a hot connection look the same. The replica inherits the load, and fails next. |
| The same, if it also decides far fewer packets than the median card | Tells it from overload, but flaps. Without load the card looks healthy, so it rejoins, and the back-off ends at 16 s. Each cycle copies its records twice, once through the slow link. |
| The same, and keep it out until an operator resumes it | A neighbour's burst costs a card for good, and healthy guests already differ by a factor of two. A cause that moves, such as a backup job, removes host after host. |
| Drain it | Needs the CPU time or bandwidth that it lacks. |
| Name it, and let the operator decide (chosen) | Cannot make anything worse. |

Each interface card samples the age of its oldest unanswered packet per link, on its existing tick. A link is slow when ages over 50 ms recur for more than a second, which a failover does not cause. The interface card of a slow host sees every remote card as slow, so one that lists most service cards is named itself, and its list is ignored. Packets that wait for a replica do not count, or one slow card would get all its owners named.

## Saturated links looked failed

Sixty-four saturated hosts had four wrong suspicions, three of them of interface cards. Six namespaces with links of 60 Mbit/s and 1 ms, relays, a 150 ms timeout and closed loops gave the same reasons. There were two causes:

- A card learned the queueing delay only from its peer's messages, which waited in that very queue. When a backlog grew suddenly, the last sample was small. The relay now tells its cards every 20 ms which hosts are congested, on the control channel.
- A probe had 37 ms, and a saturated link is regulated to 30 ms of queueing. Its deadline now includes the queueing delay.

| Version | Wrong suspicions in each run, on a busy machine |
|---|---|
| Before | 13, 7, 16 |
| Congestion notices, alternating with the above | 2, 0, 1; later 3, 1, 1, 0 |
| And the longer deadline | 0, 0, 0, 1 |

The cost: while a host's delay stays above a third of the timeout, a paused card on it is found only by its missing heartbeats.

## One detector

Ten mechanisms lengthened or withheld a suspicion, and three of their limits followed `max_hold_ms`, so the 2 s that an etcd election adds to it tripled them. Each was switched off alone in the simulator, with CPU costs and bandwidth. Cells are suspicions summed over four seeds; no card that was suspected had failed. The multi-host schedules use a 60 ms timeout, to provoke them.

| Without | Stalls up to 35 ms, one host | Up to 110 ms, six hosts | Saturated links | A repair on them | Repairs that stall cards | Decision |
|---|---|---|---|---|---|---|
| Nothing | 0 | 17 | 15 | 15 | 13 | |
| The stall allowance | 0 | 58 | 23 | 34 | 71 | Kept, as the one back-off |
| Withheld reports | 0 | 17 | 64 | 25 | 13 | Kept |
| Extensions for a runnable card | 28 | 20 | 16 | 15 | 15 | Kept |
| The queueing delay | 0 | 17 | 27 | 19 | 13 | Kept |
| Late probe replies explain a link | 9 | 17 | 15 | 15 | 13 | Kept |
| Distrust of a card that reports many hosts | 0 | 17 | 11 | 15 | 18, and 20 times the failed packets | Kept |
| A longer probe after a recent reply | 0 | 20 | 13 | 17 | 13 | Kept; within the noise |
| An extension for a sleeping card | 0 | 17 | 15 | 15 | 13 | Kept, for the cold fills of `failover-headroom.md` |
| Extensions for the controller's own stall | 0 | 17 | 15 | 15 | 13 | Merged with the other two: one flag, one limit |
| The link back-off | 0 | 17 | 15 | 15 | 13 | Removed. Link suspicions raise the one back-off |
| The result | 1, as a slow card | 21 | 17 | 16 | 16 | |

The expectation was that most could go, and that a multiplier per member would do. That was wrong: a repair stalls other cards than the suspected one, so the back-off must be the cluster's. `DetectionTimeouts` now has the timeouts, `max_stall_ms` bounds every extension, and `PeerLiveness` replaces four counters of silence. The result is no better than before, and may be slightly worse; four seeds cannot tell.

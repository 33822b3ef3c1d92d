# Failure detection and controller takeover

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

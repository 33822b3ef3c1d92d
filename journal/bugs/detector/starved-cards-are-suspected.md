# Cluster tests fail on a starved machine

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces its rules.

**Found by** CI on busy machines. [fault-tests.md](../../decisions/fault-tests.md#on-a-starved-machine) lists the seven failures. The tests themselves were not rerun under contention; their symptoms were reproduced as follows.

| Symptom | Reproduction | State |
|---|---|---|
| Timeouts behind delays of seconds | [CPU contention, simulated and real](cpu-contention-collapses-the-rate.md). It was not shown that those four tests had this cause | Open |
| A needless failover for slowness | [Two stalls in a row](healthy-card-is-failed-over.md) | Fixed |
| A failover for slowness while all cards wait for CPUs | [No card missed a heartbeat](cpu-wait-counts-as-slowness.md) | Fixed |
| A changed verdict | [A re-sent packet](../resends/resent-packet-acts-twice.md) | See there |
| Five of six service cards suspected | With stalls of up to 600 ms of every member, the simulator had 7 suspicions in 3 s at 1% of the peak, and 8,894 saved packets failed | Fixed |

**Cause of the last.** A card that is runnable gets at most `max_stall_ms` more to answer a probe, so that one starved card is failed over before its packets expire. If all cards are starved, the failover helps nobody, but the detector did not tell the two apart.

**Fix.** That limit becomes `heartbeat_timeout_ms` while over a quarter of the cards, beyond the one in question, have missed a heartbeat within that time. With several hosts only the cards outside the leader's host count, so one starved host is failed over as before.

That rule alone held for the test's four seeds, but failed in each of three further sets of four: the controller sees no missed heartbeat while it is stalled itself, and the slow-card path had no such rule. On a single host, the controller's own stall of over `max_stall_ms` now lengthens that limit too, and no card is slow while so many miss heartbeats. 16 of 16 seeds pass. With several hosts the slow-card path is unchanged, because a capped host's late heartbeats would block its own failover.

A first version also suspended slow-card failovers for a second after the controller's stall. An independent test showed that a slow card's packets then failed, 119,000 to 490,000 in 3 of 4 runs, so that part was undone (`earlier_stall_of_the_controller_delays_no_failover`).

**Cost.** In a starved cluster, a card that hangs while runnable is failed over up to 750 ms later. Stalls of that length still fail saved packets: about 2,000 in the last run of the scenario.

**Test.** `cards_that_wait_long_for_a_cpu_are_not_suspected`. It was not repeated on real processes.

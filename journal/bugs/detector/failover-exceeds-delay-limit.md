# A failover exceeds its delay limit, and congestion refuses a repeated SYN

Open.

The delay is traced in [failover-at-peak.md](../../decisions/failover-at-peak.md).

**Found by** the failover benchmark, with up to 709 ms against limits of 25 and 50, and by the audits.

## The delay

The simulator separates the product from the machine and the generator. At 70% of the peak on one host, its worst delay without an event is 1 ms.

| Service cards | Crash | Pause |
|---|---|---|
| 12 | 1 to 2 ms | 29 ms |
| 5 | Not run | 41 ms |
| 4 | 33 ms | 162 ms; 918 ms for the card with the busiest successor. Both runs had a second suspicion |

**Probable cause.** The successors are uneven, and the busiest has almost no spare time for the backlog and the repair: three cards at 70% of four are at 93% on average. The benchmark's figures with more cards, and those for interface cards, were not reproduced.

**Tests.** `pause_of_one_of_four_cards_delays_saved_packets_by_at_most_50_ms` and `backlog_of_any_slow_card_ends_within_1500_ms_of_its_failover` are expected to fail, with 71 and 277 ms in their first seed. [The survivors lack CPU time](../../decisions/failover-at-peak.md#survivors-without-spare-time), and a [window per replica](../../decisions/replica-window.md) changed nothing.

## The repeated SYN

An interface card with a standing queue refuses the SYNs beyond one in 32 packets (`LinkBacklog::admit_packet`). It has no records, so it also refuses the repeated SYN of a saved connection. The connection stays. `growing_queue_refuses_no_repeated_syn_during_a_flood` is expected to fail. The link cannot carry every SYN, and the repetition can arrive at any interface card, so each would need the key of every half-open connection.

Two rules of [`known_issue_attempts.patch`](../../experiments/known_issue_attempts.patch) were tried. Both pass that test, and neither was kept.

| Rule | Result | Why not |
|---|---|---|
| `syn_history`: the card notes each SYN that it admits in a table of 65,536 flow hashes. One that matches an entry of at least 75 ms ago is no opening packet | The other 73 tests of the interface card and 2,000 seeds pass | It adds a pass over every batch, whose cost was not measured, and covers little. By calculation, 8% of the entries survive the 1 s until a retransmission at the chassis's ordinary 167,000 SYNs a second per card, and none at the rates of a flood. A repetition at another card is never covered |
| `no_early_refusal`: SYNs are refused only once other packets would be | Three other tests fail, among them `flood_behind_the_backlog_of_a_stall_is_refused_before_other_packets` | The flood then fills the queue ahead of the saved packets, and a longer congestion still refuses the SYN |

The 18 flood scenarios of the simulator pass with either rule, and those that print their delays print the same ones. So they probably never reach this refusal.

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

**Tests.** `pause_of_one_of_four_cards_delays_saved_packets_by_at_most_50_ms` and `backlog_of_any_slow_card_ends_within_1500_ms_of_its_failover` are expected to fail. No fix was tried.

## The repeated SYN

An interface card with a standing queue refuses the SYNs beyond one in 32 packets (`LinkBacklog::admit_packet`). It has no records, so it also refuses the repeated SYN of a saved connection. The connection stays. `growing_queue_refuses_no_repeated_syn_during_a_flood` is expected to fail. No fix was built. The link cannot carry every SYN, and the repetition can arrive at any interface card, so each would need the key of every half-open connection. A cache of a card's own accepted SYNs would cover only some, and let a flood that repeats its tuples congest the link.

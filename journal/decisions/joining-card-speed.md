# Additions that took too long, or moved too much

The method is that of [opening-timeouts.md](opening-timeouts.md). Figures of real processes are single runs.

## A saturated chassis needed 23 s

At 70% of the peak an addition took 2.2 s, so the 7 to 18 s of [time-breakdown.md](time-breakdown.md) belong to the closed loop. The new card then used 14 to 36% of a core, 6% of it for entries, and saw packets queue throughout.
Two limits were about equally tight:

- The receiver had only the guaranteed 5% of its time, although it had few packets.
- The controller opened backfills in the order of the ring, and the receiver requested four partitions at a time. So one card sent at a time, with its own guaranteed 5%.

A higher guarantee for senders would slow a closed loop by as much, because one slow card sets its rate. So the controller now gives every sender a backfill before any gets many. The receiver uses the time of the partitions
that it has yet to own: its guarantee starts at 200%, its limit at 45% and its window at ten times the usual one, and they fall to those of any card. If its own packets queue for 5 ms, they fall at once.

The loaded simulator, with 12 + 6 cards:

| Window, guarantee, limit | At twice the peak, s | At 70%, s | Its longest pause of a transfer, ms |
|---|---|---|---|
| 1, 100%, 75%, with one sender at a time | 11.9 | | |
| 1, 5%, 30% | | 2.2 | 1.3 |
| 2, 100%, 60% | 8.2 | 1.6 | 4.7 |
| 4, 100%, 60% | 6.1 | | |
| 8, 100%, 75% | 4.5 | 1.5 | 7.2 |
| **10, 200%, 45%** | 4.2 | 1.7 | 2.8 |

The first real version had no feedback from the card's own queue. The chassis took 6.1 s, but a returning card with 48 M records stored entries for 56% of its time, queued packets for 111 ms, and was failed over as slow.
With the wide window alone left on, a simulated card at a tenth of its speed was too. So were the new cards of a simulated host behind 40 ms of latency, which is why copies between hosts keep the usual window and share.

With that feedback, the saturated chassis needed 6.4 s for an addition and 9.2 s for a return, and kept 99% of its rate. Three quarters of the copies take 2.5 s; the rest have only the usual share.

## Additions copied 1.8 times their share

The suspicion was load shifts that chase the speeds of virtual CPUs. No traced addition had a shift inside it, and those without a failover moved 0.96 to 1.03 times their share. There were three other causes.

| Cause | Evidence | Change |
|---|---|---|
| A shift leaves cards just below the bound on their load after a failover. If the first plan for the new card exceeded it, the planner dropped the whole shift | With one to three slow cards of 21, 6 of 24 plans did so, and copied up to 1.86 shares. With three slow cards and 20 hot connections, 6 of 12 moved 1.29 to 2.05 | Up to 32 plans, each of which undoes another 1.5% of the shift. 480 such additions of 5 to 48 cards moved at most 1.04 shares |
| A card was failed over as slow during the addition | 1.80 shares with 508 M records | Its [rehashing](opening-timeouts.md) has ended |
| A shift that is still running counts towards the addition | Evening out the hot connections of `mobile` on 48 cards copies 0.8 to 1.9 shares in the planner, and every traced chassis run had that shift | None: those records would have moved anyway |

The last is the probable reason for 1.28 shares on an overloaded chassis, where a shift lasts for seconds. That run was not repeated. A new leader still does not know the shifts, and undoes them at the next change.

## A removal on loaded links

The simulator's 92 to 121 ms, and its removals of over 5 s, came from its own scaling. One of its records stands for 100. The controller's limits counted it so, but a card's `NetworkCopyPacer` counted it once. So the first copies ran at 100 times the
minimum rate, over a third of a link for each card. The controller then spaced the transfers by the scaled count, the card saw its rate unused, and never raised it.

With the pacer scaled too, and unchanged, the removal takes 1.3 and 1.8 s for the two table sizes, and delays packets by 15 and 17 ms. Real links were not measured again.

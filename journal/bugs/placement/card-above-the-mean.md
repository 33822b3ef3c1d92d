# A card had 16% more records than the mean

**Found by** the [ninth audit](../../decisions/audit.md), once in 63 pauses of which 38 came with a crash. It had 5 + 2 cards, a closed loop, a SYN flood and idle timeouts of 4.5 to 9 s. Its checker
tests owned records and all held records, and the note does not say which failed. The brief allows 15%.

## Placement

`BoundsHoldAfterEveryChange` applies random additions, removals of cards and hosts, drains and load shifts to 3 to 200 cards on 1 to 25 unequal hosts, through the functions that the controller uses. After each it also
fails the worst card, a random card and a random host. A long run checked 20,672 rings, half of them with `max_load_shift_percent` at its maximum of 14. These are the fullest card's partitions above the mean:

| State | Owned | Held |
|---|---|---|
| All cards up | 13.9% | 13.2% |
| One card down | 14.96% | 13.2% |
| One host down | 52% | **15.4%** |

**That found a bug, but not the audit's**, which had one host. With hosts of 1, 3 and 2 cards and one of them down, the last vacant replicas belonged to the only card with spare capacity. It cannot be its own replica, so full cards took
them. Three rings exceeded the 13% limit in that way, and one the promise. `compute_placement` now applies the limit again after the substitutions.

**That fix had a bug.** It could move a replica that had survived the failure to its owner's host, and the placement test had been loosened to allow that. With the assertion restored, seed 45 of
`TinyRingsAreValidAfterAnyChange` failed. Forbidding every move to the owner's host brought the 15.4% back. So only a partition that kept both of its copies is protected, and the new replicas move instead.

Owned load while a host is down stays unbounded. The surviving copy must become the owner, and it is where host separation put it.

## Records

With one host and no card down, placement explains at most the 9% of a load shift. Sampling noise is 0.6% at 30,000 records a card. So the audit's schedule was repeated with load shifts off: 5 + 2 cards, 50,000 connections, 60,000 SYN/s and
a half-open timeout of 5 s, on a busy, shared machine.

| Run | Fullest card, owned | Held |
|---|---|---|
| The first two of 70 events, while the flood's first burst expired and the table fell from 258,000 to 150,000 records | **30.5%**, 25.2% | 14.0%, 11.6% |
| The next two | 8.5%, 9.7% | 3.5%, 3.8% |
| The other 66 | Up to 7.5% | Up to 3.4% |
| That burst with no fault, twice | Up to 12% and 5% | 5%, 2% |
| That burst with one pause after 2.5 s, twice | Up to 5% | 2% |

So the counts differ by records that are about to go. A card counts an expired record until its own sweep deletes it, and a failover restarts the timers of the records that it moves. Both are about a second, which is much of a
5 s lifetime. The guess that it takes a failover was wrong: the fourth row has none. The steady 7.5% and a load shift's 9% together give the audit's 16%; that is an inference, because its status was not kept.

**Not changed.** A timer that did not restart could expire a record early, since no other card knows of its last packet. Sweeps in step would need a common clock, and would not free the memory sooner.
The difference is bounded by the records that expire in one sweep and an eighth of their timeout, and ends by itself. [guarantees.md](../../../docs/guarantees.md) states it.

# Ring planner

## Problem

After any sequence of adds and removes, the fullest card must be at most 5% above the mean up to 48
cards and 10% up to 1,000, in owned and in held load. An add must move 0.9 to 1.1 shares, and one
failure must leave every card within 15%. The design study, which only added cards, gave 29% and 44%
for 64 random tokens, and 2-3% and 6-9% for 32 allocated and shifted tokens.

The difficulty is that the replica follows from the token order, so every change of ownership also
moves replica load between other cards.

## Options

| Option | Outcome |
|---|---|
| An explicit (owner, replica) table, or tokens of zero length | Not built. Balance would be exact, but the replica would no longer be the ring neighbour. |
| Replica = next token, with hosts separated by token order alone | Not built. On two hosts the order must alternate, so no single token can be inserted without breaking separation. |
| One move, one penalty function, sampled greedy search | Chosen. "Give part of an arc to a card" covers insert, shift, delete and reassign. Adds, removes, weights, costs and hosts differ only in targets and in which moves are sampled. |

A move is evaluated by applying it to a linked list of arcs and undoing it, so the replica rule
exists once.

## What each part gains

`bench/ring_balance`, seed 7, 3 to 48 cards on 3 hosts, worst step, one constant changed at a time.
All times here are from a loaded machine and are only indications.

| Variant | Owned | Held | One down | Add | Removal | Copies | Tokens per card | Median ms |
|---|---|---|---|---|---|---|---|---|
| As committed | 2.8% | 3.9% | 13.8% | 1.04 | 1.05 | 2.27 | 65 | 6.1 |
| No (owner, replica) pair penalty | 3.6% | 3.6% | **41.8%** | 1.12 | 1.19 | 2.36 | 60 | 18.0 |
| No token count penalty | 2.4% | 3.9% | 13.0% | 1.04 | 1.03 | 2.28 | **689** | 11.9 |
| No owner movement penalty | 2.8% | 3.7% | 13.0% | 1.06 | **1.21** | 2.20 | 65 | 5.5 |
| No replica movement penalty | 3.1% | 3.1% | 12.8% | 1.05 | 1.03 | 2.29 | 65 | 6.2 |
| No redistribution of moved arcs | 4.0% | 3.9% | 13.2% | 1.06 | **1.20** | **2.66** | 67 | 4.1 |
| No repair stages | 4.1% | **16.1%** | 14.3% | 1.01 | 1.02 | 2.18 | 63 | 4.6 |
| No movement budget | 1.8% | 1.8% | 13.0% | 1.08 | 1.06 | 2.27 | 69 | 5.9 |
| Normal movement penalty in the first stage | 3.5% | 3.8% | 13.5% | 1.05 | 1.09 | 2.23 | 63 | 4.2 |
| 24 samples per step, not 96 | 3.0% | 3.7% | 13.0% | 1.05 | 1.07 | 2.34 | 70 | 1.8 |

The replica movement penalty gains nothing measurable here. The movement budget costs a point or
two of balance at this size; it exists for large clusters (failure 2).

## Failures and wrong guesses

1. **A joining card's arcs are not free to move.** They had moved already, so passing them to a
   third card seemed free. The joining card then took more. Adds moved up to 1.19 shares (48 cards)
   and 1.39 (200). Returning arcs only to their original owner gave 1.06 and 1.14.
2. **One tolerance.** Between 200 and 1,000 cards, one add moved 3.79 shares. The likely cause is
   that loads are small integers there, so many cards cross the threshold in the same step. A
   preferred tolerance within a movement budget, and a required one beyond it, gave 1.06.
3. **Equal hosts hid most defects.** With random host sizes, 23 of 1,800 plans missed a limit (add
   1.19, removal 1.64): the token penalty made the search exchange whole arcs to move replicas. A
   first stage with expensive movement and cheap tokens left 2.
4. **Sampling only the preceding arc.** The single card of a second host replicates a whole run of
   arcs, and stayed 8% above the mean because only the last arc of a run was sampled.
5. **A pair limit below what separation forces.** On 2 + 2 + 1 cards a failure raises a card by at
   least 10%. Penalizing from 5% pushed held load to 7.4%. The slack now grows with the card's share.
6. **Unbounded repair.** Zipf partition costs at 1,000 cards cannot be balanced, and took 12.5 s. An
   attempt limit, with one pair attempt per card, gives 1.7 s. The plan still moves 9% to 36% of the
   partitions there, so a caller should cap a partition's cost well below one card's share.
7. **Bulk joins.** Adding 997 cards to 3 took 3.7 to 5.2 s; a quarter of the samples, 1.1 to 2.1 s.

## Random host sizes, final

3,000 plans per row, on 1 to 4 hosts, with seeds not used for tuning. Held load is net of the
overload that host separation forces.

| Cluster at the start | Owned | Held | One down | Add | Removal |
|---|---|---|---|---|---|
| 3 to 14 cards | 4.0% | 4.0% | 13.8% | 1.09 | 1.20 |
| 3 to 47 cards | 3.9% | 3.9% | 14.9% | 1.06 | 1.18 |
| 3 to 14, weights 1, 1.5 and 2 | 3.9% | 4.1% | **16.9%** | 1.08 | 1.28 |
| 3 to 14, one virtual node configured | 4.0% | 4.0% | 14.2% | **1.15** | 1.24 |

## Host separation against balance

On 6 + 5 cards, full separation puts the smaller host 10% above the mean in held load. That misses
the 5% target but keeps the 15% promise. The alternative loses 9% of all connections when the larger
host fails, which is worse, so separation is kept up to 10%. On 5 + 4 cards it would force 12.5%,
which leaves no margin for the planner's tolerance, so balance wins from there.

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

## As built in 0.4.0

### Token allocation

Tokens are allocated, not random. `plan_tokens` (`src/ring/planner.h`) is a pure function from the
cards and the current tokens to new tokens. It balances **owned** load (packets) and **held** load
(owned plus replicated: memory), per unit of weight.

1. A joining card takes one token at a time, each from the arc that best evens out both loads.
2. A leaving card's arcs are divided among its neighbours and the least loaded cards.
3. Tokens are shifted, inserted or deleted around any card more than 1.8% above its share, until
   the plan has moved 3% more than it had to. A card more than 4% above is corrected regardless.
   Beyond 470 cards the two thresholds are 2.5 and 5.5 partitions.

`compute_placement` (`src/ring/placement.h`) then moves replicas, and never owners, until two rules
hold for any tokens:

- No card holds more than 13% above its share. Its [record limit](../../docs/configuration.md) allows for that.
- Two copies share a host only if every card of the other hosts is at that limit.

A card holds only one copy of a partition. So if one card has more than 56.5% of the total weight, the
others must exceed the limit.

| Input | Effect |
|---|---|
| Virtual nodes (default 32) | The target for a card of mean weight. Values below 16 are raised to 16. The target is at most 1,024, and one token per two partitions. Removals leave extra tokens on the other cards. |
| Weight (default 1) | A card's share is proportional to it; fractions are allowed. A change that leaves every card between 3.6% below and 1.8% above its share moves nothing. |

### Hosts

A host that has more than half of the total weight cannot have all its replicas elsewhere unless
the other hosts hold more than their share.

| Largest host's share `s` | Example, cards per host | Placement |
|---|---|---|
| Up to 50% | 4 + 4, or 3 + 2 + 2 | Every partition is on two hosts. |
| Up to 55.7% | 5 + 4, or 8 + 7 | Every partition is on two hosts. The smaller hosts' cards hold up to 13% above their shares, and own no more than the others. |
| Above | 4 + 3, or one host | The smaller hosts' cards hold 13% above their shares. A fraction of `1 - 2.26 (1 - s)` of the partitions, 3% for 4 + 3, has both copies on the large host, and is lost if that host fails. `status` counts them in `same_host_partition_count`. |

### Failure domains

Where hosts name a [rack or site](../../docs/deployment.md#failure-domains), the table above applies to those
domains. Two copies that must share a domain still go to different hosts, within the same limit. If
the cards that are up are all in one domain, the table applies to its hosts.

For example, site A has three hosts and site B two, each with two cards. A has 60% of the weight, so B's cards hold 13% above their
shares, and 9.6% of the partitions have their copies on two hosts of A. `status` counts those in `same_domain_partition_count`, and
warns with `domain_too_large`. While B is down, every partition is on two hosts of A.

### Failures

A failure does not change the tokens. In each partition of a card that is down, the surviving copy is
the owner. The new replica is the next card clockwise in another domain, or else on another host, that is less than 10% above
its new share. The 13% limit and the table above then apply to the cards that are up, which can move other replicas
too: 5 + 5 and 4 + 3 have every partition on two hosts when they become 5 + 4 and 3 + 3. A replica that has survived does not move to its owner's host.

A repair goes before every planned move. The controller starts no step of a move while a partition
lacks its second copy, unless the number of such partitions has not changed for 2 s. Cards request
and send repairs before the planned copies that are already open.

The planner spreads each card's replicas so that one failure leaves every card within 15% of the
new mean. There are three known exceptions, all in owned load:

- Host separation can force up to 17% in a small cluster with unequal weights.
- With 16 virtual nodes, four cards on three hosts have reached 15.3%.
- When a whole host or domain fails, only held load is bounded. A card can then own half as much again as the mean.

### Measured balance

`build/release/bench/ring_balance 7` grows a cluster one card at a time, makes 300 random changes,
and shrinks it again, with hosts as equal as possible. Percentages are the fullest card above the
mean, at the worst step. Movement is the fraction of partitions whose owner changes, in units of one
card's share; the minimum for copies is 2. The excess held load on two hosts comes from host
separation. Times are from one core of a busy, shared 32-vCPU x86-64 virtual machine.

| Cards | Hosts | Virtual nodes | Owned | Held | One down, owned | One down, held | Add moves | Removal moves | Copies, median | Tokens per card | Plan ms, median (max) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3-8 | 1 | 32 | 1.5% | 1.8% | 12.6% | 10.0% | 0.99-1.00 | 1.01 | 2.00 | 31-40 | 2.9 (6) |
| 3-48 | 1 | 32 | 2.5% | 1.8% | 11.1% | 10.0% | 0.99-1.04 | 1.04 | 2.10 | 32-56 | 6.6 (21) |
| 3-48 | 2 | 32 | 4.0% | 13.0% | 14.5% | 14.3% | 0.97-1.04 | 1.04 | 2.26 | 32-65 | 9.7 (67) |
| 3-48 | 3 | 32 | 2.8% | 3.9% | 13.8% | 13.0% | 0.99-1.04 | 1.05 | 2.27 | 32-65 | 9.1 (39) |
| 3-48 | 6 | 32 | 2.7% | 1.8% | 11.5% | 10.0% | 0.97-1.04 | 1.02 | 2.17 | 32-58 | 8.3 (26) |
| 3-48 | 1 | 1 | 4.0% | 3.9% | 12.7% | 10.0% | 0.98-1.11 | 1.08 | 2.60 | 16-38 | 11.4 (98) |
| 3-48 | 6 | 128 | 1.3% | 1.8% | 10.2% | 10.0% | 0.99-0.99 | 1.01 | 2.08 | 119-176 | 16.2 (23) |
| 48-200 | 25 | 32 | 3.0% | 1.9% | 10.4% | 10.0% | 0.98-1.05 | 1.05 | 2.15 | 32-66 | 10.7 (31) |
| 200-1000 | 125 | 32 | 4.1% | 3.3% | 11.2% | 8.2% | 0.96-1.06 | 1.07 | 2.09 | 32-73 | 14.5 (126) |

| New ring, cards | Hosts | Owned | Held | One down, owned | Plan ms |
|---|---|---|---|---|---|
| 3 | 1 | 0.0% | 0.0% | 0.0% | 0.0 |
| 8 | 2 | 0.0% | 0.0% | 9.4% | 0.1 |
| 48 | 6 | 0.4% | 0.3% | 4.4% | 0.4 |
| 1000 | 1 | 3.8% | 1.5% | 8.2% | 20.3 |
| 1000 | 125 | 3.8% | 1.5% | 8.2% | 18.8 |

| Partitions, 3 to 8 cards | Plan microseconds, median |
|---|---|
| 4 | 12 |
| 16 | 13 |
| 64 | 146 |
| 256 | 373 |

# Fair admission near the unconfirmed quota

Superseded in part by [Refusing the source before the destination](refusal-scopes.md): a destination is now judged by port first, and its real TCP clients [can pass](syn-challenges.md).

## Problem

A flood of 10 M SYN/s holds 100 to 200 M half-open records. A quota keeps them out of the room of
confirmed connections, but every legitimate connection starts unconfirmed too, so a plain quota
refuses them with the flood. Legitimate traffic also has heavy destinations: most DNS goes to a few
resolvers.

## Options

Measured in simulated time with `AdmissionControlTest`: 30 s, a flood of 20,000/s, a quota of 22,100,
and 150,000 legitimate connections, 40% of them to one resolver, each confirmed after 20 ms. Within
each millisecond the flood arrives first, which is the worst case for a plain quota. Each row changes
one line of the final design.

| Design | Legitimate connections refused: 1 destination | 64 destinations | 16 sources |
|---|---|---|---|
| Quota alone | 144,501 | 144,501 | 144,501 |
| Sketch of admitted connections | 56,980 | 57,488 | 56,895 |
| Sketch of attempts, minus confirmations | 0 | 0 | 0 |
| **Sketch of admitted connections, minus confirmations** | 0 | 0 | 0 |

The second row refuses the resolver. The last two tie here. The last is chosen by argument: a refused
connection is never confirmed, so if attempts count, a resolver that becomes heavy during a short
outage stays heavy forever.

Not built: a sketch of the exact unconfirmed records per address. It needs an update at every expiry,
backfill and change of role, also while there is no flood.

## Details that mattered

- **The threshold is a fraction of the remaining room**, as with dynamic thresholds in a shared packet
  buffer. A fixed threshold lets enough heavy addresses fill the quota.
- **The quota follows partitions.** A fixed quota per card fails when one of four cards dies: the
  others go from 87% to 117% of it and refuse everything until the flood's records expire. Removing a
  card has the same effect on the cluster's quota, which therefore falls slowly.
- **Source and destination have separate counters.** Otherwise a flood that spoofs the resolver's
  address would block the queries to it.
- **Wrong guess: a re-sent packet can be treated like any other.** The test that kills a card under a
  flood failed, because a re-sent packet that is not admitted must be reported as `timeout`. Re-sent
  packets now skip the sketch. Their number is bounded by what was in flight.

## On a running cluster

`tests/cluster/test_overload.py`, 4 + 2 cards, capacity 200,000, 40,000 flood packets and 1,000
legitimate connections a second: at least 99.9% are admitted under spoofed, few-source, UDP and IPv6
floods, and under the spoofed flood while a card is added, killed or removed.

## Two defects found by working through the steady state

Both were predicted from the formulas, and then reproduced in `AdmissionControlTest`.

| Case | Cause | Fix | Legitimate connections refused: before | After |
|---|---|---|---|---|
| 64 destinations, records that last 40 s | The counts decayed in 4 s while the records stayed, so the flood kept taking a share of the remaining room. | While room is short, counts decay only if they add up to over half of the unconfirmed records. | 31,731 of 150,000 | At most 150, the test's limit |
| 4 M unanswered connections a second on a busy card, all addresses distinct | Every counter exceeded the threshold. | The mean counter is subtracted from the estimate. | 1,865 of 10,000 | 0 |

## The heavy count follows the partitions

While time is short, a card admitted 2,048 connections of each flooded address and then 512 a second, whatever its
size. So a card of weight 0.1 was 128% above its share, and one that returned with an empty sketch admitted the 2,048 again.

5 + 2 cards, 100,000 connections, 500,000 SYN/s to 16 addresses, timeouts of 3 to 4 s and `overload_queue_length=1`.
A card is killed and restarted. The first row alternated with each of the others.

| Version | Fullest card above the mean, after the return |
|---|---|
| One threshold for every card | 18%, 27%, 18%, 24%, 17% |
| Threshold and counts scaled with the partitions; slow decay | 64%, 64%, 65% |
| **In a flood, the threshold follows the partitions as slowly as the counts decay** | 8.6%, 3.4%, 5.3%, 5.5% |

The second row passed its unit test, in which the card had met the flood while it was still small. A real card with a
small table gets its partitions before its counts fill, so it still admitted the 2,048, and the slow decay had
removed most of the flood from the other cards.

A slowly rising threshold is low at first, and could refuse a resolver on a card that joins without any flood. So it
applies only if the card or one of its replicas has refused something in the last second, which a bit of the lease
grant says. With 1/8 of the partitions, the unit test's card held 102% of a full card's flood records before, and holds 1/8 now.

## A card of weight 0.1 still held too much

An audit found such a card 24% above its share in a flood with failovers. The first guess was the failovers. But a plain flood
that fills the quota gave 1,779 records for a share of 1,441 (5 + 2 cards, capacity 200,000). There were four causes, each a lower
bound or a delay that did not scale with the card's partitions. Each row gives the card's records over its share.

| Cause | Fix | Method | Before | After |
|---|---|---|---|---|
| The quota was at least that of 1/(4 × members + 1) of the partitions | At least 512 records | Cluster, as above | 1.23 | 1.01 |
| The heavy count was at least 128 | At least 16; below 256 the sketch samples more | Unit test, 48 cards | 3.80 | 1.00; 1.08 with the old sampling |
| A returning card started from 128 | 128 for a card of mean size | Cluster, peak of each run | 1.89, 1.90, 1.97 | 1.11, 1.18, 1.21 |
| A shrinking card's threshold fell in 16 s, while its counts were below it or fell in 4 s | Both fall at once | The same | 1.02, 1.48, 1.67; once 4.36 | 1.02, 1.10, 1.16 |

The last two rows: 60,000 SYN/s, a timeout of 6 s, `overload_queue_length=1`, and 70% of all records from the flood. The card is
reweighted after 4 s, another is killed after 14 s, and it is killed itself after 22 s. Those two causes showed only in that run, after
the unit tests of the first two had passed. With all fixes the peaks after the return were 1.10, 1.11 and 1.17, for one timeout: the
16 initial connections of 16 addresses are 12% of that card's 2,100 records. A lower start would refuse a resolver's queries.

The rest had two causes. A returning card admitted its initial count on top of its rate, and counted one connection in 8, so
chance moved its share by several percent. The cells are that card's records over its share after the return, in a run like the one above.

| Version | Runs | Peak | Mean of the first 5 s |
|---|---|---|---|
| As above | 4 | 1.10-1.13 | 1.05-1.08 |
| The initial count is deducted from the following admissions | 8 | 1.00-1.14 | 0.97-1.03 |
| That, with half the initial count. A unit test then had legitimate connections refused | 8 | 1.01-1.15 | 0.95-1.05 |
| **The deduction, and a sampling period in proportion to the card's size** | 12 | 1.01-1.10 | 0.96-1.02 |

After the change of weight, the last version's peaks were 1.01 to 1.13, and the first one's 1.00 to 1.08. So that phase did not improve.

## A stall made the resolver heavy

The queries that pile up during a stall are all counted before any reply. In `AdmissionControlTest`, with 20,000
queries a second and a stall of 300 ms, 4,285 of the 6,000 were refused. Counting only connections that are 125 ms
old would admit a flood for that much longer, and was not built. With ample room, a confirmation now subtracts 9/8
and counters may be negative. None is then refused, and a flood to a popular server gets 0.5 s of that server's normal
connections in addition.

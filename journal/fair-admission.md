# Fair admission near the unconfirmed quota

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

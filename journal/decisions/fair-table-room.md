# Who is refused near a full table

## Problem

The sketch counts only connections that nobody answers. On four cards with a capacity of 100,000, one address opened 152,000
answered UDP flows. Another subscriber then got 0 of 20 connections, with IPv4 and with IPv6.

A first attempt to reproduce this sent 10,000 requests and then their replies. The other subscriber got all 20: each burst was
unanswered for a moment, so the sketch kept the last 1% free. Each flow has to be answered at once.

## Finding the sources

| Option | Cost while room is ample | |
|---|---|---|
| Exact counts, or a sketch, of records by source | The key at each creation, deletion, copy and drop of a partition | Not built |
| Counting in the expiry sweep | None | Not built: it would read every key, and learn of a failover up to 10 s late. |
| **A sliding sample of 4,096 records** | Two comparisons for each new connection | It reads 1,000 keys a second, only near a full table. |

The sample has no state that must follow a record, so moves and failovers need no code. A source counts from 4 hits.

## When a table is nearly full

The record limit includes the room for a failover: a third more on four cards. A source that stops just short of the limit still locks
everyone out after one card fails. So refusals start at the capacity, which one source can still use in full, and the threshold is a
fraction of the room that a failover would leave.

Records admitted in `HeavySourceTest`, with a capacity of 66,964, of which a failover allows 75,000:

| Threshold | 1 source | 16 | 256 |
|---|---|---|---|
| 1/16 of the present room | 66,964 | 66,967 | 97,211 |
| **1/16 of the room after a failover** | 66,964 | 66,967 | 73,057 |

On the cluster, the heavy source now stops at 102,072. The other subscriber gets 20 of 20, also after a change of weight and after a
crash, when the heavy source gets 30 to 63 of 5,000.

A replica's credit would reveal a nearly full replica, but it also falls while the replica waits for memory. It is not used, since a
fast fill would then refuse a legitimate large source.

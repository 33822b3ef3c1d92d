# The cluster log: representation and distribution

## Problem

Every card applies every entry on its polling thread and looks up an assignment per request. With 1,000 cards, an entry must reach all of them in 20 ms, and an empty card must stay under 32 MiB.

CPU times are from `bench/controller_log_benchmark` on a 32-vCPU guest that was compiling other code, so they are indications.

## Representation

| Option | Cost | Verdict |
|---|---|---|
| One `Assignment` per partition | Calculated: about 7 MB per card; a failover among 48 cards rewrites 2,730 of them | Not built |
| Ordered map of runs | Logarithmic lookup | Not built |
| Array of runs, plus a 16-bit run index per partition | 128 KiB plus the runs; two loads per lookup | Chosen |

| Measured | 48 cards | 1,000 cards |
|---|---|---|
| Runs | 1,536 | 32,052 |
| Failover entry | 472 bytes (2 hosts), 887 bytes (1 host, 49 cards) | 1,087 bytes; 15.9 KB for a host of 20 cards |
| Applying it | 21 µs | 28 µs |
| Snapshot | 30 KB | 699 KB |
| Serializing, applying a snapshot | 0.16 ms, 0.22 ms | 3.1 ms, 10.7 ms |

Runs split and never merge, because neighbours soon differ in their terms. The worst case is the first option's memory. Steps and runs are packed integer arrays, so parsing allocates nothing per run.

The author computes an entry's history hash and stores it in the entry. A card only compares two integers, instead of hashing a policy of up to 1 MiB on its polling thread. The links authenticate the bytes, so the hash need only tell histories apart.

## A wrong guess: the placement is cheap

The token planner runs on another thread, but a repair calls `compute_placement` directly, so that each new replica is already where the ring wants it. I guessed 1 to 3 ms for 1,000 cards. The whole decision took 2.6 to 3.2 ms for 48 cards and **24.7 ms** for 1,000, the entire budget of a crash. `perf` put 72% in a binary search from card id to index. A hash table there, by itself, gave 1.8 to 1.9 ms and 4.3 to 4.4 ms (three runs).

## Distribution

- Direct: 1,000 sends per entry. At the 42,000 datagrams a second measured between guests, that is 24 ms. Kept for up to 96 members, where it saves a hop.
- One relay per host: 50 sends, but a paused relay leaves its host behind until a gap is noticed, and a paused card is the usual reason for the entry. With `kRelaysPerGroup = 1`, the test with one paused relay per host fails.
- Two relays per host, both forwarding: 100 sends, and a duplicate per card that is dropped by its version. Chosen.

At first the controller sent each new card its snapshot directly: 700 MB for 1,000 cards, or 3.5 s at 0.2 GB/s (calculated). Snapshots for cards that join in one entry now use the relays, which is a tenth of that.

## Rebalancing without a saved plan

A partition's next step is a function of its assignment and its target. That made leader changes and overlapping membership changes free. In simulated time (5 ms commits, 0.5 ms links, instant backfills), the control plane alone needs 0.14 s to add a card to 48, 0.44 s to add one to 1,000, and 0.69 s and 12 entries to grow from 500 to 1,000.

A fixed limit of 32 open transfers per owner would need 512 entries to remove one card of four. The limit therefore applies per 2,048 owned partitions, which keeps the share of a card's traffic that waits about the same at any size.

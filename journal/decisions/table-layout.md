# Table layout

## Problem

A lookup must cost about one cache miss, and the same structure must support backfill, retiring a
copy, dropping a copy and expiry without stalling packets.

## Measured before choosing

A probe with 1 GiB of huge pages per thread, 64 prefetches in flight, in ns per operation per core:

| Operation | 1 thread | 32 threads |
|---|---|---|
| Read one random line | 8.6 | 12.5-13.1 |
| Update one random line | 8.7 | 17.7 |
| Update one, read the next | 9.6 | 25.6-27.0 |
| Update one, read the next two | 11.3 | 35.0-36.7 |
| Sequential scan, per line | 2.5 | 8.6-9.2 |
| First touch, seconds per GiB | 3.5 | 4.2 (0.08 if the host had backed the page before) |

A cache line bounces between two cores in 300-860 ns.

Two conclusions. On one core the cost is the address translation, and adjacent lines are almost
free. On 32 cores the cost is bandwidth (about 238 GB/s), 8.6 ns for every line. A tag array needs
two translations and two lines for each hit; linear probing at load 0.5 needs one translation and
1.5 lines. So records are inline.

The first touch was a surprise: 8 ms per huge page, because the host backs it with small pages on
demand. A card that faults on its polling thread would miss every latency target while it grows,
so two background threads touch pages ahead of the allocator.

## One table per partition copy

With one table per card, a backfill or a dropped copy scans all 9 M entries to find the 3,400 of one
partition, and a retired copy (which must stay unchanged beside a new live copy of the same
partition) needs a second structure anyway. With one table per copy, retiring is a pointer move,
dropping is one free, and growth rehashes one partition. The price is one more dependent load per
packet, a 16-byte view that stays in L2.

All tables of a card have nearly the same size, so with a fixed growth factor they would all rehash
within the same 4% of the fill. Each resize therefore draws its load factor at random.

## Memory at capacity

Wrong guess: a final load factor of 0.75 would meet 48 and 96 bytes per record. The tables did (42.7
and 85.3), but the arena's fragmentation added 15-18%: 50.3 and 98.4 bytes. The final load factor
became 0.8, and then 0.75 when `table-growth.md` removed most of the fragmentation.

## The first lookup pipeline

`bench/table_lookup`, 6 M records, uniform keys, M lookups/s for IPv4 / IPv6. The machine was busy,
so only the ratio to `rte_hash` in the same run is meaningful.

| Version | Flowring | Ratio to `rte_hash` |
|---|---|---|
| One rolling loop: prefetch 40 ahead, compare 16 ahead, visit | 6.1 / 8.0 | 0.28 / 0.39 |
| The same, with prefetches as `asm volatile` (`experiments/rolling_lookup.h`) | 37-39 / 26-27 | 1.3 / 0.9-1.0 |
| Branch-free rounds over the unfinished probes; next chunk's prefetches spread through the loops | 34-47 / 23-41 | 1.3-1.6 / 1.0-1.4 |
| The same, with a chunk's prefetches in one tight loop (`experiments/branch_free_lookup.h`) | 39-49 / 37-47 | 1.35-1.55 / 1.5-1.8 |
| `prefetchnta` | no change | 1.39 / 1.72, against 1.39 / 1.84 |

- The first version had no prefetches at all. GCC 12 treats a lambda that only calls
  `__builtin_prefetch` as pure and deletes its calls. `base/prefetch.h` exists for this reason.
- Wrong guess: spreading prefetches among the computation would keep memory busy. In the profile, 55%
  of the samples sat on those prefetches. One that misses the TLB does not retire until its page walk
  ends, so the number of walks in flight is the reorder buffer divided by the instructions between two
  prefetches. A tight loop has the most.
- What remained: the translation and the home line take 9-14 ns, and do not overlap with the 8-10 ns of
  probing and updating, for the same reason. Twice `rte_hash` needs about 16 ns in all.

## The second lookup pipeline

The one-core benchmark and a busy card disagree, so each candidate ran in both. In the card, the
candidates were drawn at random every few duty cycles of one run, which resolves about 2%. That run
has 24 cards on 8 cores and 30 M connections, and its time includes the steady check. Runs differ by up
to a factor of two, so each cell is relative to the bursts of 64 in the same run (13-19 ns on one core,
21-43 ns in the card). Each is from one run.

| Home lines are prefetched | One core, IPv4 / IPv6 | Card, 16-63 requests | 200-599 | 600 or more |
|---|---|---|---|---|
| The first pipeline (card: relative to one burst for the whole batch) | 1.35 / 1.03 | 1.21 | 0.98 | 0.93 |
| One per iteration of a loop that compares and visits | 0.93 / 0.82 | 1.00 | 1.21 | 1.38 |
| In bursts of 8 | 1.05 / 0.96 | 1.01 | 1.20 | 1.28 |
| In bursts of 32 | 1.07 / 0.99 | 1.00 | 1.04 | 1.04 |
| In bursts of 64 | 1 | 1 | 1 | 1 |
| **One per iteration of a loop that only compares; visits follow** | 0.82 / 0.91 | 1.05 | 0.99 | 1.05 |
| The same, without branches | 1.04 / 0.95 | 1.07 | 1.20 | 1.30 |

- Wrong guess: the second row was committed for its one-core figure, and made large batches in the
  card 40% slower than the first pipeline. There a page walk takes about 100 ns, because the host's page
  tables miss the cache too, and 70 instructions per prefetch leave only three walks in flight.
- A bug of that commit: the probe reads whole IPv4 buckets, but a table could have an odd number of
  overflow slots, so it read past the table's end. Tables now end with a whole bucket.
- The kept loop has about 25 instructions. It equals the bursts in the card within 5%, is faster on one
  core, and visits in order.
- **In the card, only small batches gained**, by about 15%, from overlapping the families and from
  needing two rounds. Large batches were already bound by page walks, and still are.
- With chassis-sized tables (1.3 GB per card), a request takes about 37 ns: 20 for page walks, 4 for
  misses on the view, 5 for the visitor and 8 for the rest.
- A pass that prefetches the views gains 0-14%, most on a loaded host. One view for both families was
  not built: it would save at most 2 ns, less the cost of unpacking it.
- No gain in the card: `prefetchnta`, `prefetchw`, bursts of 128. Losses: `prefetcht1` 15-33%, plain loads 8-12%.

`bench/table_lookup` with one driver for both pipelines, three alternating runs, times `rte_hash`:

| | First pipeline, tables grown by steps | Second pipeline, planned sizes |
|---|---|---|
| IPv4, 56% of the limit | 1.42, 1.51, 1.42 | 2.23, 2.11, 2.21 |
| IPv6, 56% of the limit | 1.62, 1.49, 1.55 | 2.03, 1.95, 2.09 |
| IPv4, at the limit | 0.94, 1.08, 0.99 | 1.58, 1.56, 1.58 |
| IPv6, at the limit | 1.11, 1.06, 1.14 | 1.65, 1.71, 1.74 |

The driver now prefetches the trace for both tables, which raised `rte_hash`'s IPv6 rate too.

A further run gave 1.88 for IPv6, so two small changes followed: a prefetch distance of 96 instead of
64 (0-3% on one core; not timed in the card), and a shorter update of `max_ack` (1-5%). In three
alternating runs, they took IPv4 from 2.13, 2.21, 2.18 to **2.45, 2.28, 2.13**, and IPv6 from 1.97,
1.92, 2.02 to **2.16, 2.06, 2.23**. Omitting the prefetch of the views would gain 3-9% more on one
core, but lose in the card.

## Other layouts

`experiments/table_layouts.cpp`: 4 M records per thread, a load factor of 0.42, equal memory, batches
of 256. Each cell is the time relative to the product's layout, as the median of 15 alternating turns
per thread, for IPv4 / IPv6. "Skewed" puts 60% of the lookups on 1% of the records. The product's layout
against itself gave 0.95-1.17 on one thread and 1.01 on 16.

| Layout | 1 thread, uniform | 16 threads, uniform | 16 threads, skewed |
|---|---|---|---|
| No displacement hints | - / 1.10 | - / 1.15 | - / 1.13 |
| Robin Hood order, no hints | 0.97 / 1.10 | 1.00 / 1.08 | 0.99 / 1.10 |
| Tag array with SIMD probing | 1.12 / 1.11 | 1.25 / 1.11 | 1.14 / 1.12 |
| Tags in the records' page | 1.27 / 1.21 | 1.39 / 1.23 | 1.34 / 1.24 |
| 56-byte IPv6 records | - / 1.12 | - / 1.13 | - / 1.10 |
| Owned and replica tables apart | 0.92 / 0.96 | 0.99 / 0.97 | 0.99 / 0.98 |
| One table for all owned records | 1.03 / 0.94 | 1.03 / 0.93 | 1.02 / 0.93 |
| Hot records in their home line | 1.01 / 0.99 | 1.00 / 1.01 | 0.97 / 0.95 |
| A dense table of hot records behind a bit filter | 1.13 / 1.15 | 1.11 / 1.10 | 1.11 / 1.06 |

- **Displacement hints are kept.** They use the last four spare bytes of an IPv6 slot, and let a displaced
  hit read two lines instead of all between. An IPv4 slot has no room for them, and less need: its
  line holds two records.
- Tags cost a second dependent line for every hit. With tags at the start of each page they also shared
  one cache set, and took 1.5-1.8 times as long.
- A 56-byte record straddles two lines three times in four. The full key and the value leave nothing smaller.
- One table gains 7% for IPv6, and separate memory for owned tables 1-3%. Both would turn a change of
  owner from a flag into a copy of the partition, on the path of a failover, and one table would scan
  the whole card for each backfill. Rejected.
- The last two rows know the hot records in advance and never move them, so they are upper bounds.
  3-5% does not pay for counting hits.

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
is now 0.8.

## The lookup pipeline

`bench/table_lookup`, 6 M records, uniform keys, M lookups/s for IPv4 / IPv6. The machine was busy,
so only the ratio to `rte_hash` in the same run is meaningful.

| Version | Flowring | Ratio to `rte_hash` |
|---|---|---|
| One rolling loop: prefetch 40 ahead, compare 16 ahead, visit | 6.1 / 8.0 | 0.28 / 0.39 |
| The same, with prefetches as `asm volatile` (`experiments/rolling_lookup.h`) | 37-39 / 26-27 | 1.3 / 0.9-1.0 |
| Branch-free rounds over the unfinished probes; next chunk's prefetches spread through the loops | 34-47 / 23-41 | 1.3-1.6 / 1.0-1.4 |
| The same, with a chunk's prefetches in one tight loop (kept) | 39-49 / 37-47 | 1.35-1.55 / 1.5-1.8 |
| `prefetchnta` | no change | 1.39 / 1.72, against 1.39 / 1.84 |

- The first version had no prefetches at all. GCC 12 treats a lambda that only calls
  `__builtin_prefetch` as pure and deletes its calls. `base/prefetch.h` exists for this reason.
- Wrong guess: spreading prefetches among the computation would keep memory busy. In the profile, 55%
  of the samples sat on those prefetches. One that misses the TLB does not retire until its page walk
  ends, so the number of walks in flight is the reorder buffer divided by the instructions between two
  prefetches. A tight loop has the most.
- What remains: the translation and the home line take 9-14 ns, and do not overlap with the 8-10 ns of
  probing and updating, for the same reason. Twice `rte_hash` needs about 16 ns in all.

Not built: a tag array with SIMD probing (rejected on the probe above alone), one table per card,
and smaller IPv6 records.

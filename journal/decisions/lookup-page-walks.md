# What limits a lookup at full size

## Problem

With 150 M connections on 16 service cards, `probe_buckets` is the largest single function of a card: 23% of its time, or about 45 ns per packet.
On an Intel guest, a rolling prefetch had gained 5 to 8%, and skipping the store of an unchanged record 2 to 4%. This entry repeats those
experiments on the other kind of host: an otherwise idle AMD Zen 3 guest with 32 virtual CPUs and no AVX-512.

## The machine

A probe updated random lines of 1 GiB of huge pages per thread, 256 prefetches at a time, for ten seconds.

| Threads that update | ns per line and thread | Lines a second in all |
|---|---|---|
| 16, beside 16 that only compute | 19 to 44, typically 24 | 670 M |
| 32 | 25 to 71, typically 44 | 730 M |

So the machine has one limit, however the lookups are spread over its cores. A virtual CPU's speed changes from second to second, and none stays slow.
The slowest of 16 is about 1.3 times the mean in any second. A closed loop runs at that card's speed, and moving partitions cannot follow it.

## Options

[`experiments/probe_loops.patch`](../experiments/probe_loops.patch) changes the loop every 7 ms within one run of 16 + 14 embedded, and times the whole probe.
Cells are ns per request in batches of 256 or more, in three runs. The host withheld CPU time in the second and third, which changed no rank.

| Home buckets are prefetched | With branches | Branch-free |
|---|---|---|
| **All in a loop of their own (kept)** | **55, 75, 59** | 57, 80, 62 |
| The same with `prefetchw` | | 58, 81, 63 |
| The same with `prefetchnta` | | 59, 81, 63 |
| In bursts of 32, 32 ahead | | 61, 83, 66 |
| In bursts of 16 | | 62, 86, 68 |
| In bursts of 8 | | 64, 89, 71 |
| One per probe, 16 ahead | 70, 100, 77 | 91, 151, 102 |
| 32 ahead | 70, 100, 77 | 88, 146, 100 |
| 64 ahead | | 88, 142, 98 |
| 32 ahead, and no store into an unchanged record for 30 s | | 88, 150, 99 |

Finding the home buckets takes 4 ns of the 55, and the 4% of the probes that need a second bucket take 1.2 ns.

## What follows

- **No variant wins, so the loop is unchanged.** The rolling prefetch that gains 5 to 8% on the Intel guest loses 28% here.
- The time grows with the instructions between two prefetches, and not with their distance. That fits [the earlier finding](table-layout.md) that a prefetch retires
  only after its page walk. The guest has no counters to confirm it.
- Wrong guesses: that mispredicted branches cost more than the instructions that remove them, and that write-backs matter. The second was tried only in a loop that walks limit.
- What separates 55 ns from the computed 33 is the probe and the update, which do not overlap with the walks, and a larger table than the limit's probe had.
- Only fewer pages would help: a dense table of the hot records, which take 60% of the packets. Its bound is about 15 ns of a card's 170 per packet (an estimate).
  Every reader of a record would have to consult it, so it was not built.

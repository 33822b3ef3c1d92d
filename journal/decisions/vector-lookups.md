# Vector lookups

## Problem

In the chassis at 236 M packets/s, lookups took 42% of a service card's time: 25% in the page walks of one prefetch loop, 8% in
the probe and the steady check, and 6% in decoding. The 93 instructions per packet did not overlap with the walks.

## Design

A batch decodes its requests into columns. A kernel then takes eight at a time: it transposes their buckets, compares the ids,
checks and updates steady records, and compresses the probes that continue into the next round's columns. Any other hit goes to scalar
code at once, in order, and so does a second request for the same record within a group. The vector code is therefore only a
conservative filter. A randomized test compares both kernels, portable and AVX-512, with one lookup at a time.

## Options

`service_card_benchmark`, `mobile`, ns per packet in the service cards. In each run, 28 processes ran at once, four for each
variant. Cells are their median and range.

| Home buckets are prefetched | First run | Second run |
|---|---|---|
| The previous code, in a loop of their own | 51.1 (48.9-53.4) | 56.4 (48.2-58.0) |
| Portable kernels, the same way | 55.6 (49.7-62.4) | |
| Vector kernels: in the probe loop, 32 requests ahead | 58.8 (57.2-63.3) | |
| The same, 64 ahead | 60.5 (58.9-71.7) | |
| The same, 128 ahead | 56.1 (53.6-62.2) | |
| **In the loop that reads the views** | 45.7 (39.9-54.8) | 43.1 (41.0-70.0) |
| In a loop of their own | | 53.0 (47.8-58.8) |
| The same with `prefetcht1`, and `prefetchnta` | | 51.9 and 51.7 |

Wrong guess: that the vector probe loop is short enough to hide behind the walks, so that a lookup would cost the greater of the two
and not their sum. It was slower than the scalar code. Only the loop over the views is short enough.

The chassis gains less, because its tables are larger. In one run its cards used different kernels. The last row is from another run.

| Kernels | Cards | Samples per card in lookups | In the rest |
|---|---|---|---|
| AVX-512, as kept | 22 | 815 | 1,297 |
| AVX-512, a prefetch loop of its own | 18 | 828 | 1,302 |
| Portable | 8 | 957 | 1,321 |
| The previous code | 48 | 933 | 1,281 |

That is 15% of the lookups, and 6 to 7% of a service card. The two runs gave 277 and 236 M packets/s, but 16 minutes apart, so that
difference is mostly the host's. All these runs prefetched a line again 16 requests before its probe. The product does so 8 before, which
was no slower in `table_lookup`.

Under a UDP flood a link sends every remainder, so every IPv6 request was a full one and left the vector code. A format bit now marks
those that would have been short: 266 to 297 M packets/s, one run each.

## T3 did not move

One run each, at the same time, in times `rte_hash`:

| | IPv4 | IPv6 | At capacity, IPv4 | IPv6 |
|---|---|---|---|---|
| The previous code | 1.71 | 2.00 | 1.08 | 1.29 |
| AVX-512 | 1.91 | 2.15 | 1.37 | 1.38 |

Other runs of the previous code gave 1.85 to 2.12, so **no gain is established, and the targets of 3 and 2 are missed.** The benchmark now
includes the steady check and the lease check, which it omitted before and `rte_hash` still does. The portable kernels gave 1.4 to 1.5,
in a run whose driver did not yet prefetch the next messages; a CPU without AVX-512 may have lost speed here.

`rte_hash` takes 23 ns, so the target is 7.7 ns. One random updated line alone took 8.7 ns in the probe of
[table-layout.md](table-layout.md). A lookup takes 11 to 14 ns.

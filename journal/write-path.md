# The write path

## Problem

With flow ids, T4 fell to 0.93 M first packets/s per card core, against the release's 1.26 M and a target of 2 M. A write cost about
1,900 instructions on its two cards, and stalled on cache misses and failed store forwarding.

## Design

The requests that the steady path leaves run in groups of 32, one family at a time: prefetch, restore the keys, decide, commit. A commit
first checks that no earlier request has changed the slot, the table or the authority, and otherwise decides again. Held requests use the
same code, as groups of one. A replica prefetches all lines of 32 items in one loop.

`bench/service_card` runs the cards in one thread with simulated time, because a closed loop on 32 cores cannot resolve 10%.

## Changes

Most measurements of the first four rows were lost. Only those that their commits record are given.

| Change | Its own gain |
|---|---|
| Stages, and deferred replies without a hash lookup | 9% of a service card's time per packet, in one chassis with both builds. The steady loop fell from 134 to 93 instructions |
| Check the room for new connections once per duty cycle | 95 instructions per creation |
| Look up the unnamed device path once per policy | Not recorded |
| Answer a miss without loading its partition | `misses` was 78 M packets/s against the release's 130. See below for the present figure, which has later changes too |
| Partitions and views in huge pages on a large card, and record counts from a table | 55.8 (54.4-59.4) to 51.1 (48.9-53.4) ns per packet, four processes each. That benchmark's cards are below the size for huge pages, so the gain is that of the counts, or noise. **The huge pages were not measured alone**, whatever their commit's subject suggests |
| [Vector lookups](vector-lookups.md) | 6 to 7% of a chassis card |
| A link's full windows add up | In the unit test's model, with misses that return 5,000 requests late, under 2% of a flood's requests are short. Not timed alone |
| 64-byte slots that hold the remainder (`experiments/wide_slots.patch`) | Figures lost. Not kept: at a load factor of 0.8 a copy takes 80 bytes, and the limit is 76 |

## T4 against its roofline

One run, before the vector lookups and not alternated with the release: 31.2 M first packets/s, or **1.11 M per card core**. The 16 service
cards were 87 to 97% busy, at 513 ns per first packet, and the interface cards mostly polled.

| Part, owner and replica together | Share | ns |
|---|---|---|
| Prefetches, which wait for page walks: replica 12.9%, owner's group 8.3%, home bucket 6.2% | 27% | 140 |
| Executor, with restoring the key | 15% | 75 |
| Replica's decoding and insertion | 8% | 41 |
| Policy and state machine | 6% | 32 |
| Admission and its sketch | 4% | 20 |
| Links and polling | 18% | 90 |
| The rest, each under 2% | 22% | 115 |

The earlier roofline of 90 ns counted two slots and two partitions. An IPv6 creation touches four pages on each card: the view, the partition,
the slot and the remainder. Eight walks of 18 ns are the 140 ns above. With 1,900 instructions at 5 per ns, which do not overlap the walks,
the sum is what is measured. The target needs 285 ns, because 12 of the 28 card cores are interface cards. So it needs under 750 instructions
per write, links included.

## Memory

The chassis's service cards take 53.1 GiB with 150 M connections, 18 s after the load's start, and its interface cards 0.9 GiB. The target
is 52. Of one card's 1,168 MB, 1,002 are tables, 67 are faulted in ahead of the allocator, and about 23 are the reserve for a failover.
At capacity a copy takes 43 bytes for IPv4 and 75.3 for IPv6.

The steady state was not measured again. [flow-ids.md](flow-ids.md) has the last run.

## Other workloads

16 + 12 cards, 10 M records, alternating clusters. Rates are M packets/s over 1 s. The first cluster of the release ran under the profiler.

| | 1f1bd9e, two clusters | Before the last two changes | After |
|---|---|---|---|
| `mobile` without new connections | 460, 315 | 515, 469 | 472 |
| `misses` | 124, 106 | 130, 131 | 121 |
| 1 M connections under an IPv6 UDP flood of 10 M/s | 315, 312 | 276, 266 | 297, and 244 under the profiler |
| A filtered listing, ms | 58-91 | 71-94 | 73-90 |
| A policy load that reads every record, ms | 165 | 173 | 149 |

Those two changes are the format bit of [vector-lookups.md](vector-lookups.md) and a prefetch of each scan's first slots. **The flood and the
listing are still slower than the release.** In a flood, IPv6 requests carry both the id and the remainder. A scan decrypts each key, and
the policy sweep took about twice the release's CPU time.

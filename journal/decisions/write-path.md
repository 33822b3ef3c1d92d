# The write path

Superseded in part by [A short path for writes](short-write-path.md), which replaces the staging in groups.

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

## Where the instructions go

Instructions per first packet, on the owner and the replica together, from `valgrind --tool=callgrind --toggle-collect='*run_service_cards*'
service_card_benchmark --no-arena --profile first-packets --connections 0 --duration 0.1 --packet-rate 8e6 --partitions 256 --record-limit 1000000`.
Table growth is left out, the links are only a copy, and Valgrind runs the portable probes.

| Stage | 0e813ae | After | Change |
|---|---|---|---|
| Decoding and probing | 120 | 120 | |
| Collecting and prefetching the unanswered lookups | 112 | 115 | |
| Staging, with restoring the key | 135 | 117 | An authorized request does not test whether its partition exists |
| State machine | 158 | 122 | A SYN or a datagram without an entry skips the branches on its protocol |
| Classifier | 148 | 135 | A policy without box indexes has its own instance |
| Admission, insertion, stream item and waiting verdict | 447 | 308 | One counter replaces a copy and a comparison of the view. Rare cases are in other functions. The item copies the value as a whole |
| Releasing the verdict | 35 | 35 | |
| Replica: prefetching | 74 | 85 | It also prefetches the message |
| Replica: applying | 261 | 176 | The same copy and insertion; merges and tombstones are in other functions |
| The rest | 134 | 113 | |
| Total | 1,584 | 1,326 | **The target needs 750** |

Instructions are no longer the larger part. On the slowest card of T4, the three loops that wait for page walks have 32 to 36% of the time, and
the classifier with the state machine, a fifth of the instructions, has 5%. A walk takes about 40 ns there, and a first packet needs 3.4:
one for each slot, and 0.7 for each remainder. Those 140 ns are half of the target's 285.

## Prefetching

Whole runs of T4 differ by 10 to 20%. So a temporary build drew one of eight variants for each duty cycle, and timed the cycles with at least
400 requests or items (`experiments/prefetch_variants.patch` is the second set). Cells are ns per request on the owner, or per item on the replica.
Variants with equal code differed by up to 3%.

| Variant | Unchanged | Changed | Kept |
|---|---|---|---|
| Owner: prefetch the partition between the decryptions | 312 | 301 | Yes |
| Owner: three prefetches for each stream item, because one skips every ninth line of 72-byte items | 311 | 302, 298 | Yes |
| Owner: remainders in the same loop as the partitions; between the decryptions | 312 | 316; 363 | No |
| Owner: groups of 16; chunks of 96 | 312 | 314; 315 | No |
| Owner: no prefetch of the write number | 312 | 352 | No |
| Owner: no table of write numbers at all, which is incorrect | 311 | 309 | No |
| Replica: compute all addresses first, then prefetch them in short loops | 173 | 171 to 184 | No |
| Replica: prefetch one bucket, not two | 173 | 284 | No |
| Replica: three buckets; a third line of remainders | 184 | 189; 194 | No |
| Replica: no prefetch of the message | 184 | 196 | No |

The overload sketch is active on the slowest card, and had 6.6% of its time. With its counters prefetched it has under 3%.

Another build switched every 17 ms, twice for a whole T4. `pause` in the idle loops, five times the interval between small stream messages, groups of 16 and
chunks of 96 all gave 0.95 to 1.05 times the mean rate, with standard errors of 0.03. Wrong guess: that the polling interface cards slow down their sibling threads.
A sixteenth of the partitions did not make `service_card_benchmark` measurably faster (229 against 237 ns), so the partitions were not merged into the views.

## Misses

In T4, 0.7% of the requests were held for their remainder, and allocations and hash lookups for them took about 3% of the slowest card. That is an estimate of
2.5 µs for each, against some 10 ns for an expanded request. So the threshold of 1/16 was far too high: with 10 packets per connection one request in 57 misses,
and under the UDP flood about one in 30. It is now 1/256, which `mobile`, with one in 860, stays below. TCP requests and the others are counted and expanded separately.

A policy in which one rule decides all invalid packets is no longer searched for them.

| Instructions per packet, with the method above | 0e813ae | With the instruction cuts and that shortcut | With the threshold too |
|---|---|---|---|
| `misses` | 794 | 508 | 501 |
| 10 packets per connection, including the opening of 20,000 connections | 857 | 808 | 787 |

## Result

Alternating runs of `T4`, in M first packets/s per card core. The host was slow and busy, and each run was profiled for 1 s.

| Build | Its runs | 1f1bd9e beside them | 0e813ae beside them |
|---|---|---|---|
| With the instruction cuts | 0.96 | 0.87 | |
| With all changes | 0.77, 0.80 | 0.73 | Invalid: it refused 1,651 connections |
| The same | 0.90 | 0.70, 0.76 | 0.68 |

That is 1.05 to 1.3 times the release. **The targets of 1.5 times and 2 M are missed.** With `--connections 15M --capacity 105M`, the instruction cuts alone
gave 0.86 and 0.79 against 0.84, so no gain.

`workloads --warm-up 1 --duration 1.5`, alternating. The first pair lacks the two changes under "Prefetching".

| | This version | 1f1bd9e |
|---|---|---|
| `misses`, M packets/s | 173, 98 | 104, 90 |
| 10 packets per connection | 73, 51, 53, 68, 56 | 66, 64, 60, 59, 62 |
| Under an IPv6 UDP flood of 10 M/s | 261, 214 | 208, 197 |
| A filtered listing under 20 M packets/s, ms | 462, 692 | 833, 1,625 |
| A load of 10,000 rules under 20 M packets/s, ms | 1,780 | 1,699 |

**10 packets per connection is still slower than the release in three of five pairs.** It has no profile on the whole machine.
A scan now tests the filter on the key before it builds a summary. That was not timed alone.

## Memory

The chassis's service cards take 53.1 GiB with 150 M connections, 18 s after the load's start, and its interface cards 0.9 GiB. The target
is 52. Of one card's 1,168 MB, 1,002 are tables, 67 are faulted in ahead of the allocator, and about 23 are the reserve for a failover.
At capacity a copy takes 43 bytes for IPv4 and 75.3 for IPv6.

The steady state was not measured again. [flow-ids.md](flow-ids.md) has the last run.

## Other workloads, before the instruction cuts

16 + 12 cards, 10 M records, alternating clusters. Rates are M packets/s over 1 s. The first cluster of the release ran under the profiler.

| | 1f1bd9e, two clusters | Before the last two changes | After |
|---|---|---|---|
| `mobile` without new connections | 460, 315 | 515, 469 | 472 |
| `misses` | 124, 106 | 130, 131 | 121 |
| 1 M connections under an IPv6 UDP flood of 10 M/s | 315, 312 | 276, 266 | 297, and 244 under the profiler |
| A filtered listing, ms | 58-91 | 71-94 | 73-90 |
| A policy load that reads every record, ms | 165 | 173 | 149 |

Those two changes are the format bit of [vector-lookups.md](vector-lookups.md) and a prefetch of each scan's first slots. **The flood and the
listing were still slower than the release.** In a flood, IPv6 requests carry both the id and the remainder. A scan decrypts each key, and
the policy sweep took about twice the release's CPU time.

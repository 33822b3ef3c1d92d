# The cost of a first packet

## Problem

T4 ran at about half of its target. A per-cycle trace showed one service card with a queue of 50 ms and 660 ns
per first packet, while the other fifteen had no queue. Whichever card fell behind first became slower, and
so stayed behind. Its profile, beside that of a card without a queue, gave two reasons.

1. **Small messages.** Its peers had cycles of 5-13 us and flushed their streams in each. So one cycle of the
   slow card read 248 stream messages for about 630 writes.
2. **Failed store forwarding.** The policy lookup, which touches no cold memory, took 12% of its time. Half of
   that was on single loads that were wider than the stores before them. Such a load waits until every earlier
   instruction has retired, so it ends the overlap of cache misses, and a long batch has more of those.
   GCC's vectorizer had merged adjacent fields into those loads.

## Changes

The first four rows were switched every 40 ms within one run. Cells are the median and quartiles of eight or nine
periods, in M first packets/s.

| Change, by itself | Result | Kept |
|---|---|---|
| None | 30.0 (23.6-30.8) | |
| At most four small stream messages per round trip, and at most 100 us apart | 33.8 (30.8-34.6); 15 messages per 150 writes | Yes |
| The same, with two | 31.1 (28.1-32.6) | No |
| Prefetch partitions one group of 8 ahead, not in groups of 32 | 26.0 (22.6-31.9) | No |
| Execute at most 64 requests at a time | 28.8 (23.2-30.8) | No |
| No merged loads in the classifier and executor; no store to an unchanged view | The classifier's share of the slowest card fell from 12% to 6%. The rate was not measured alone. | Yes |

Both kept changes together, in alternating runs of `T4 --connections 12M --capacity 84M` on another guest: 0.36, 0.57
and 0.88 M per card core before, and 0.67, 0.31 and 0.98 after. That host was short of CPUs in all but the last
pair, so **the gain is not established**.

## What is left

All cards now take 420-520 ns per first packet, as owner and replica together, against a roofline of 90 ns
(`packet-path-speed.md`). The target needs 285 ns, because 12 of the layout's 28 card cores are interface cards,
which are about 75% idle here.

| Part | Share of the slowest card |
|---|---|
| Executor: partition, lease, admission, stream item, waiting verdict | 24% |
| State machine and policy, with mispredicted branches on the protocol | 16% |
| Replica: prefetch and insert | 17% |
| Owner's lookup | 11% |
| Inserts, sketch, replies | 11% |
| Links and the rest | 21% |

Not built: a separate batched path that only creates records. It would write the admission, the replication and
the output commit a second time.

## The compiler and the host

A flat profile with many small calls suggested the compiler. These are M first packets/s on 8 + 6 cards, in alternating runs.

| Build of the 34 files on the packet path | Unchanged | Changed | Kept |
|---|---|---|---|
| Link-time optimization | 14.4, 13.8, 14.0 | 15.6, 14.9, 14.1 | No |
| The same, guided by a profile | 15.2, 13.6, 14.3 | 15.9, 15.1, 14.4 | No |

Both gain about 6%, with overlapping ranges, so call overhead and code layout are not the gap.

The cards of one run differ far more: the executor took 10% of one card's time and 26% of another's, for the same packets. The guest
reports one thread per core, but its CPUs behave like hyperthreads that the host moves around. A loop of independent `xor`
instructions took 4.3 ms at best, and usually 5-6 ms. While all other CPUs ran the same loop, it took 8.9 ms on up to ten of them. While they ran
`pause`, it never did. The card on whose CPU that loop ran at full speed was the one with 10%. The slowest cards had ordinary loop times, so the
rest of their difference is probably the caches that they share with other guests; there are no counters to confirm it.

A closed loop runs at the pace of its slowest card. **The roofline assumes a whole core for each card, and most cards have a part of one.**

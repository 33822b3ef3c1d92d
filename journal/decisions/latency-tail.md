# What makes the p99 at a fixed rate

## Problem

[The search for T1](main-number.md#against-09ed483) found a p99 about 25 µs above the echo's even at 1.3 M packets/s, and could not attribute it.

## Trace

A temporary build logged every phase of a duty cycle that took over 5 µs, in every process, and every result over 30 µs. It ran three service cards,
one or two interface cards and one or two workers on six vCPUs of a Zen 5 guest whose other CPUs were busy.

| Cause | Frequency | Duration, µs | Where |
|---|---|---|---|
| The guest's timer tick | 250 a second | 30 to 55 | **On all CPUs in the same microsecond** |
| A second stall of that kind, probably the host's tick | 100 a second | 35 to 60 | The same |
| The packets that became due during either | After each | 35 to 50 more | See below |
| `TableResizer`, for seconds after the tables have grown | Up to 40% of the time | 45 | Service cards |
| The same when it finds no work | 40 a second | 10 to 40 | Service cards |
| Heartbeats. They fall on a tick, because both are at multiples of the clock | 10 a second | 30 to 40; 80 more for the card that wakes the controller | All cards |
| A step of the expiry sweep | 1,200 a second | 7 | Service cards |
| Sleeping, page faults, replication | Not seen among the slow packets | | |

A thread that only reads the clock has the first two as well: 425 to 451 gaps over 20 µs a second. They take 1.5% of the time or more, so **the p99 is a packet that
became due during a stall**, and the echo's p99 was 34 to 37 µs.

The echo has 20 messages to send after a stall. A worker at 15 M packets/s has 620, and sent them as one burst. Each process finishes a burst before it
publishes anything, so even the oldest packet waited for all others at each hop:

| Generate and copy | Interface card | Service cards | Interface card | Client | Sum |
|---|---|---|---|---|---|
| 9 µs | 13 | 6 to 11 | 5 | 3 | About 40 |

So the p99 is about two thirds of a stall plus that sum, which grows with the rate. It is flat in the rate because the first part is constant.

## Changes

A temporary build changed its variant every 20 ms, in all processes at once. Cells are the median of those windows' p99, in µs.

### Shorter steps of the resizer

| Bytes for each step | 32 KiB | 8 KiB | 4 KiB |
|---|---|---|---|
| Three cards at 6 M packets/s, just after opening 3 M connections; one worker of each of three runs | 74, 99, 79 | 60, 95, 66 | 60, 87, 65 |
| Their other worker | 77, 76, 90 | 61, 63, 78 | 61, 62, 70 |
| A fourth run, in which other processes took the CPUs for milliseconds | 688 | 2,654 | 2,720 |
| 16 + 12 embedded at 21 M packets/s, 1 s after opening 5 M connections, on an idle Zen 3 guest | 69, 69, 73 | 69, 69, 72 | |

**8 KiB is kept.** It helps only while small tables are resized. A step still takes a whole table, so it changes nothing for large ones, and it does not explain the earlier searches.

### Smaller bursts of the generator

On the Zen 3 guest, with 16 + 12 cards and 10 M connections; one run for each column. A slow variant's backlog also delayed the next window, so the columns from 84 M on overstate the others.

| Variant | Dedicated, 42 M/s | 84 M | 130 M | Embedded, 70 M | 140 M | 220 M |
|---|---|---|---|---|---|---|
| Unchanged | 108 | 130 | 184 | 95 | 140 | 383 |
| At most 128 packets | 99 | 335 | 2,337 | 95 | 376 | 5,647 |
| From 128, growing by a quarter with each burst ([patch](../experiments/gradual_bursts.patch)) | 101 | 268 | 2,010 | 94 | 215 | 6,679 |
| The same from 64 | 100 | 131 | 192 | 94 | 152 | 460 |
| From 128, and no pacing of requests | 99 | 129 | 187 | 95 | 158 | 649 |
| From 128, and streaming stores only above 1,016 bytes | 100 | 130 | 185 | 97 | 159 | 497 |

The third row mostly followed the second, and inherited its backlog. **None is kept:** the best gains 8% at one rate and loses at others. With three cards on Zen 5, bursts of 128 gave the embedded workers 2 to 36% less, and the dedicated layout nothing.
With 16 cards such a burst has eight packets for each message, and messages cost more than the overlap gains.

## Against 09ed483

The p50 and the p99 of alternating single runs on the Zen 3 guest, whose echoes had a p50 of 2.3 µs and a p99 of 20 to 41. For ef799535 they are of its unchanged windows in those runs.

| | 09ed483 | ef799535 |
|---|---|---|
| Embedded, 21 M packets/s, three runs | 6.3 to 8.4; 72 to 76 | 8.4 to 11.1; 74 to 78 |
| Embedded, 70 M | 18, 97 | 21, 101 |
| Dedicated, 42 M | 17, 106 | 22, 112 |

The p99 is 3 to 6 µs higher, as the median is. The p99 is so flat that this **keeps T1 below that of 09ed483**. The profiles show no single cause.

## Wrong guesses

- That the stalls of different cores are independent, so that a packet suffers those of three. They coincide.
- That five variants in a fixed order compare fairly. Their period was the heartbeat's, so the first always had a p99 of 20 to 100 µs more. The order is now rotated at random.
- That the generator's bursts can be split for free, and that the resizer had decided the earlier searches.

## What separates it from the roofline

The echo's p99 is the floor, and only a host without ticks on these cores (`nohz_full`) lowers it. Above it are the packets' own cost, about 65 ns over all hops, times the packets
of a burst, and about 5 µs of cache misses in sequence. With 16 + 12 cards the median alone is 17 to 22 µs at 42 M packets/s, against the echo's 2.3, probably because each of four
duty cycles serves 12 to 16 links with a few packets each. A heartbeat adds about 0.1% of slow packets; moving it off the tick was not tried.

**The trace is of six Zen 5 vCPUs only.** On Zen 3 at 21 M packets/s, the p99 is about 35 µs above the sum of the echo's p99 and the median. That fits one burst, but was not traced there.

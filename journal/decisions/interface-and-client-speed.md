# The interface card and the client at chassis rates

## Problem

300 M packets/s on 32 cores leave 13 ns per packet for each of four generator cores and 20 ns for an
interface card. The chassis took 19-35 and 46-85 ns. The same card took 20 ns in `lock_step_benchmark`,
so the gap was cache misses, not instructions.

## Method

Identical runs differ by up to 2x, which hides a gain of 5%. So each candidate got a temporary switch, and
every process derived all switches from a hash of the monotonic clock's current 4 ms. One run of 2 to 4 s
is then a factorial experiment of 500 to 1,000 alternations. The generator's timeline gives each interval's
rate or mean latency, divided by the median of its 20 neighbours. **A cell below is the change in each of
three disjoint thirds of one run**; a switch that does nothing gives about ±2%. The method cannot judge
changes whose effect outlasts an interval, such as windows and data layouts.

| Layout | Service cards, cores | Interface cards, cores | Generator cores | Limited by |
|---|---|---|---|---|
| I | 48, 11 | 2, 1 | 4 | The interface core |
| G | 48, 11 | 4, 4 | 1 | The generator core |
| C | 24, 11 | 6, 3 | 2 | Half a chassis |
| D | 8, 8 | 6, 6 | 2 | A fixed 42 M packets/s |
| T | 16, 16 | 12, 12 | 4 | A fixed 84 M packets/s |

They have 300,000 connections (T has 5 M), so lookups are cheaper than in the chassis.

## Throughput

| Change, by itself | I, % | G, % | C, % | Kept |
|---|---|---|---|---|
| Streaming stores for messages over 248 bytes | +5, +3, +8 | +18, +19, +18 | +11, +9, +10 | yes |
| That limit at 2,040 bytes | -4, -3, -3 | +1, 0, -2 | -5, -6, -7 | no |
| Coalesced verdicts | -5, +2, 0 | +12, +15, +9 | 0, -2, +1 | yes |
| One byte per partition in the steering table | +3, 0, 0 | +2, +1, -2 | +2, +3, +4 | yes |
| 96 KB per link and cycle, not 24 KB | | | +7, +8, +7 | yes |
| 192 KB per cycle, not 96 KB | +12, +8, +10 | | +1, -1, -1 | yes |
| Five client batches per message, at 24 KB per link | -6, -9, -6 | +2, -1, -2 | -9, -9, -10 | |
| The same at 96 KB per link | +6, +2, +7 | | +3, +3, +2 | yes |
| Prefetch the next batch inside the hash loop | +7, +6, +8 | 0, -4, -3 | +3, +4, +2 | yes |
| Prefetch it all at once | +2, +1, +1 | +1, -1, -1 | +2, +1, +1 | yes |
| Prefetch the next batch's storage | 0, -1, -2 | -2, 0, -4 | -1, 0, 0 | no |
| Prefetch input as non-temporal | +1, -1, +1 | | | no |
| Prefetch the steering table in each cycle | -1, +1, -2 | | | no |
| Read a queue's release count after publishing | +1, +2, +1 | | 0, 0, -1 | no |
| Two request messages per round trip, not three | -2, +1, +2 | +7, +3, +2 | -1, -1, -2 | no |

Coalescing on UDP links gave -2, -4, -1%.

**Streaming stores.** For 12 of 14 pairs of virtual CPUs a round trip takes 480 ns, not 105: they are
probably on different core complexes. There, overwriting a line that the peer has read costs 12-14 ns however
it is prefetched, a streaming store 2-3 ns, and the reader pays about the same
(`experiments/line_transfer.cpp`). The publisher now streams all lines but the first, fences once per cycle,
and then writes the first lines. Within one complex streaming loses: reading takes 4-5 ns per line, not 1.1.

**Coalescing** is in `verdict-groups.md`, and the hash in `keyed-hash.md`.

These changes have only profiles or single runs as evidence:

| Change | Evidence |
|---|---|
| Links queue 8-byte handles, and a message is gathered from batch storage when it is sent | Routing and `memmove` had 26% of the samples. A handle carries the hash, so a change of ownership reads no request; that had cost 250 ns per packet. |
| Deferred packets in a sorted queue | The direct-mapped array kept its peak size, up to 96 KB per link. Its one load was 5% of the card. |
| Deferred replies travel in the next reply message | Not measured alone |
| A sparse batch is compacted when it gets a verdict, into free lists | Scans stalled a backlogged client or card for 4-7 ms |
| The closed-loop window is 1 ms of traffic | G went from 40 to 51 M packets/s with 65,536 packets in place of 16,384 |

## Results

`lock_step_benchmark` with 1,000 packets, median (range) of 15 alternating runs: the worker went from 6.6
(5.0-9.5) to 3.7 (3.1-4.7) ns, and the card from 19.5 (12.9-23.3) to 10.5 (7.6-12.1).

Real clusters on a quiet, slower machine, 560bf64 against 4314443, three alternating runs with 1 M connections.
The service cards had 24 cores in I and G, and G had six interface cards. The later commit also has changes to
the service card and to polling.

| | Before | After |
|---|---|---|
| I, M packets/s | 16.4, 23.4, 17.4 | 33.5, 26.1, 34.1 |
| G, M packets/s | 52.7, 64.2, 38.5 | 57.7, 82.4, 55.9 |
| D, p50 in us | 12.2, 12.0, 12.0 | 9.9, 10.1, 9.7 |

On the faster machine single runs of I gave 44 to 57 M packets/s (18-23 ns), against 22 and 34 before. **In the
full chassis neither goal is met:** a generator core takes 17 ns, and a backlogged card 35-56 ns. At half size a
card that is paused for 20 of every 40 ms takes about 29 ns, with the profile of a closed loop; the cause of the
remaining difference is not established.

**Catching up.** In C at a fixed 70 M packets/s, a worker, an interface card and a service card were each
paused for 15 ms, twice. Before, the cluster then ran at up to 80-98 M/s and took 15 to over 90 ms. Now it runs at
90-140 M/s and takes 10 to 25 ms; in one of three runs, on a busier machine, two took 80 ms. When the service
card resumes, the rate still halves for about 5 ms. Freeing cold batches was the suspect, but removing
`free()` and prefetching them showed no clear gain.

**Other clients,** on 3 + 2 cards. `bench/client_frames` submits 20.7, 27.6, 25.7 M raw packets/s from one core;
parsing is 39% of that, with mispredicted branches on the family. `replay` of 50 M packets runs at 5.8, 6.7, 7.5 M/s.
A worker sends and checks 23-26 M packets/s of the `misses` profile, which has no data packets.

## Latency

A packet passes five polling loops, and in each waits half a cycle and then takes one. At 84 M packets/s a
cycle is 2-3 us, because a message holds one or two packets and every link has one. That gives the measured
21 us. D, with half the links per card, has 12-14 us, down from 17-19.

| Change, by itself | Mean latency in D, % | In T, % | Kept |
|---|---|---|---|
| The client transmits before it reads | -5, -6, -6 | | yes |
| The generator reads the clock again after checking | 0, -2, -2 | | yes |
| Coalescing from a reply time of 10 us; from 20 us | +2, +3, +1 | -1, +2, +1 | 20 us |
| Streaming from 57 bytes | -3, -1, -3 | -3, -3, -5 | no: C gave -3, -3, +1 and +1, 0, +2 |
| No pacing of requests | 0, 0, -1 | 0, +1, +1 | no |
| One verdict message per 1.5-2 us | +1, -2, +1 | -1, +1, +2 | no |
| No fence after publishing (incorrect) | | -2, 0, 0 | no |
| Verdicts published before requests (`experiments/early_verdict_publish.patch`) | -1, -1, +1 | | no |
| Prefetch the lines of a queue's next message | 0, +4, +2 | | no |

## Wrong guesses

- Larger client messages were expected to win at once. With 24 KB per link only one fitted in a cycle, which
  shortened every message to the service cards.
- Timing a group per histogram bucket takes a division. At microsecond latencies a bucket holds three packets,
  and the checker went from 14% to 24% of the generator. It now chooses by the bucket's width.
- Store-forwarding stalls keep appearing, but `-fno-tree-slp-vectorize` gave 3.4 and 11.3 ns against 3.7 and 10.5.
- The first raw-packet benchmark sent unanswered UDP to one address, and measured the refusal of a flood.

## With flow ids

A temporary trace counted each process's cycles, busy time and input per 2 ms. The chassis had 40 M connections and carried
273 M packets/s. The service cards were busy on 15.7 of their 26 cores, the interface cards on 7.5, and 2.8 went to switches.

| Input per cycle, KB | 4-8 | 8-16 | 16-32 | 32-64 | 64-128 | More |
|---|---|---|---|---|---|---|
| Service card, ns per packet | 55 | 54 | 55 | 64 | 70 | |
| Interface card | | 34 | 30 | 27 | 26 | 26 |

**Longer cycles are no cheaper,** so neither scheduling nor larger windows can gain much. In 99% of the intervals some interface card had a
backlog and only 62% of its core, but giving it more slowed its neighbours as much. The switches below changed every 17 ms, as in the method above;
the standard error is 1% of the rate and 0.35 ns.

| Change, by itself | Rate, % | Interface card, ns | Kept |
|---|---|---|---|
| An interface card with a backlog keeps its core for 400 us | +2.0 with small tables, -3.5 with large | | No |
| A service card does | +1.1, -1.2 | | No |
| One request message per round trip, not three | 0.0, -0.2, +0.7 | 0.0 | No |
| One stream message per round trip, not four | +0.3, +0.5, +0.3 | -0.5 | No |
| Verdicts coalesce for 1 ms | -2.7, +0.1 | +0.9 | No |
| Prefetch the links of all replies of a cycle | -1.1, +0.7 | -0.2 | No |
| Streaming stores for a batch's requests | -1.3 | +0.6 | No |
| Client bursts of 1,536 packets | +0.6, +2.6 | -0.7 | No: it only makes the load easier |

`experiments/queued_requests.patch` copies each request into its link's queue, so that encoding reads consecutive memory, and takes the branch out
of the reply loop. On one thread, requests took 11.3, 7.3 and 8.1 ns against 13.5, 7.9 and 9.0. With both builds side by side in one chassis, the gain was about 1 ns
of 26, and inside the differences between cards. It was not kept, because it adds a second queue to each link, whose cold lines limit large clusters.

Wrong guess: that about 125 instructions per packet were the limit, and that a third of them could go. The loops retire 6 to 11 instructions per ns and take a third
of the time. The rest is spread over cold lines: the descriptors, the batch's storage, the steering table and each link's state.

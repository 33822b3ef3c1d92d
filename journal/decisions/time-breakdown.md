# Where the main job's time goes

The question: before any further speed work, which stage sets the rate at full size, and how far is each phase from the hardware's limit?

## Method

`bench/run.py time-breakdown` runs the brief's job on one otherwise idle AMD EPYC guest with 32 cores and 128 GiB: 150 M connections, a closed loop
with 2 M new connections a second, `card add`, a SIGKILL of a service card, and a probe of every connection. Every verdict is checked.
The cards are the "machines". The load is whatever the cluster carries, because no version reaches the brief's 300 M packets/s on this guest.

- **Finish times** come from `status`, every 0.1 s. A service card has finished when it has done 99% of its own work in the phase.
- **Time shares** cover the phase up to the 90% point. The scheduler's counters give the time on a CPU, waiting for one, and asleep. `perf` divides the first by function.
  *Links* is sending, receiving and empty polls together; the samples cannot separate them.
- **The last ones** are the last tenth of the cards. Their work and their wait for a CPU are given as ratios to the mean.

## The limit

[`experiments/hardware_limits.cpp`](../experiments/hardware_limits.cpp) ran on all 32 cores before each run. These are typical values, in ns per core:

| Operation | ns |
|---|---|
| A prefetched update of a random line; with the workload's distribution | 45; 29 |
| A sequential line. 32 cores then read 107 GB/s, so memory bandwidth limits the row above | 19 |
| A line to another core, writer and reader | 25 |
| An AES block | 2.3 |
| First touch of memory | 0.7 s per GiB |

The limits below are computed from them, for 32 cores that divide the work perfectly.

| Unit of work | Count | ns |
|---|---|---|
| A packet | 6 to generate, 2.4 AES blocks, 0.97 lines between cores, 1.15 table lines, 0.03 writes of 60 | 71 |
| The same, embedded | 0.33 lines between cores | 55 |
| A probe | A packet, with uniformly random table lines | 90; embedded 74 |
| A packet that opens | A probe, a line on the replica and two more between cores. A connection has about 2.6 | 185; embedded 169 |
| A copied record | A sequential line, a line between cores, a random line. The receiver's part is 57 | 89 |

Opening also touches about 50 GiB. An added card receives all copies on one core, whereas a repair is spread over all cards.

## The table: 48 + 12 cards on 26 cores, 5 generator workers (bae4aedc, three runs)

| Phase | Took | Limit | 50%, 90%, last card, s | Service cards: % computing, links, kernel, waiting for a CPU | Why the last were last |
|---|---|---|---|---|---|
| Open 150 M | 26.1, 24.9, 20.8 s | 3.4 s | 25.9, 26.0, 26.0; the other runs have no tail either | 31, 3, 2, 64 | No tail: a closed loop keeps the cards in step |
| Steady load | 69, 67, 95 M packets/s | 450 M | All at once | 31, 5, 3, 61 | No tail: the last tenth had 0.99 to 1.01 times the mean work |
| Add a card, 7.5 M copies | 4.4, 3.8, 4.3 s | 0.43 s | 2.9, 4.0, 4.4; 2.6, 3.6, 3.8; 3.2, 4.1, 4.3 | 30, 5, 3, 62 | Not more work (1.69, 1.11, 0.88 times) or CPU waits (1.00). Probably their turn at the one receiver |
| Crash, 7.5 M copies | 1.2, 1.2, 1.1 s | 0.02 s | 1.2, 1.2, 1.2; 1.1, 1.2, 1.3; 1.1, 1.1, 1.1 | 30, 5, 3, 62 | A tail of at most one sample |
| Probe 150 M | 1.7, 1.7, 1.5 s | 0.42 s | All at once | 25, 7, 6, 62 | No tail |

No card slept or used the disk. In the steady load, interface cards had 41% computing, 9% links, 4% kernel and 46% waiting for a CPU, and the workers 51% computing and 48% links.
The addition and the crash compete with a closed loop, which their limits ignore.

| Single requests, over the whole load | bae4aedc | a8a21a4, alternating with it |
|---|---|---|
| Median, ms. The limit is two round trips of 0.45 µs and a miss | 1.0, 1.0, 0.8 | 1.6, 0.6, 1.0 |
| Slowest 1%, ms | 4.5, 4.5, 3.4 | 8.5, 3.7, 6.0 |
| Worst, ms | 53, 73, 22 | 85, 50, 81 |
| Steady load, M packets/s | 69, 67, 95 | 40, 53, 46 |
| Workers' time computing, % | 52, 49, 51 | 88, 91, 91 |
| Opening, s | 26.1, 24.9, 20.8 | 36.1, 26.6, 30.4 |

No run had a wrong verdict, a timeout or a refusal. bae4aedc has the new rules for re-sent packets, but not yet those for fragments and expiry.

### Repeated with all new rules (e52a7305, three runs)

| Phase | Took | a8a21a4, alternating | 50%, 90%, last card in the second run, s | Worst delay, ms |
|---|---|---|---|---|
| Open | 24.5, 21.9, 21.4 s | 40.2, 25.6, 25.0 | 21.7, 21.7, 21.7 | |
| Steady load | 82, 84, 88 M packets/s | 44, 63, 61 | All at once | 16, 27, 14 |
| Add a card | 3.9, 3.3, 3.3 s | 6.2, 2.7, 3.2 | 2.0, 3.0, 3.4 | 14, 21, 14 |
| Crash | 1.1, 1.1, 1.1 s | 1.5, 1.2, 1.2 | 1.1, 1.1, 1.2 | 26, 23, 16 |
| Probe | 1.6, 1.6, 1.6 s | 3.5, 3.3, 3.2 | All at once | |

The time shares are within a few points of those above. The median request took 0.8 to 0.9 ms and the slowest 1% 3.5 to 3.7 ms. No packet failed or was refused.
The limits were not measured again on this guest.

## 16 service cards and 14 embedded workers, a core each (c3218777, two runs)

`--service-cards 16 --embedded 14 --capacity 320M --warm-up 8 --duration 8`, on another guest of the same kind.

| Phase | Took | 09ed483, alternating | Limit | 50%, 90%, last card, s | Service cards: % computing, links, kernel | Why the last were last |
|---|---|---|---|---|---|---|
| Open | 21.1, 17.5 s | 15.6, 13.5 | 3.2 s | 20.8, 20.8, 21.1; 17.4, 17.4, 17.4 | 79, 16, 2 | No tail |
| Steady load | 111, 129 M packets/s | 142, 184 | 580 M | All at once | 80, 19, 2 | No tail |
| Add a card, 35 and 21 M copies | 14.6, 12.7 s | 11.2, 9.9 | 1.2 s | 10.4, 14.4, 14.5; 10.4, 12.5, 12.7 | 77, 21, 2 | Not more work (0.85, 1.02 times) |
| Crash, 22 M copies | 4.1, 4.4 s | 2.3, 2.6 | 0.06 s | 1.7, 2.1, 4.2; 1.1, 2.1, 4.3 | 79, 20, 2 | **A tail of 2 s.** More work (1.14, 1.52 times), and 2 to 4 times the mean CPU wait, which is near 0 |
| Probe | 1.0, 1.1 s | 0.9, 0.8 | 0.35 s | All at once | 69, 29, 2 | No tail |

The median request took 0.26 ms and the slowest 1% 33 ms, against 0.27 and 21 ms of 09ed483. The worst took 123 and 212 ms.

**Both runs refused new connections** (709,614 and 349,346), so their rates are not results. The two runs of 09ed483 refused none. In an earlier pair, the host withheld
250 and 600 CPU seconds. 09ed483 then carried 71 M packets/s and refused 374,556 connections, and c3218777 was stopped after 170 s without a report; its phase is unknown.

## With the short write path and faster steering (87edd3fa, three runs)

`--warm-up 5 --duration 5` on another guest of the same kind, not alternated with an older commit. The limits are those above. The host withheld 32 CPU seconds in the first
round, whose embedded run **timed out 16,707 packets and does not count.** That run also touched the guest's memory first. No other packet failed or was refused.

| Layout | Phase | Took | Limit | 50%, 90%, last card in the second run, s | Service cards: % computing, links, kernel, CPU wait | Worst delay, ms | The last tenth's work |
|---|---|---|---|---|---|---|---|
| 21 + 9 embedded | Open | 28.1, 12.6, 12.1 s | 3.2 s | 12.5, 12.5, 12.5 | 75, 20, 3, 3 | | No tail |
| | Steady load | 179, 217, 235 M packets/s | 580 M | All at once | 76, 22, 2, 0 | 35, 44, 42 | No tail |
| | Add a card; 16, 27, 27 M copies | 15.7, 7.2, 10.1 s | 0.9 s | 6.0, 6.9, 7.2 | 74, 23, 2, 1 | 97, 54, 57 | 0.8, 0.9, 1.4 times the mean |
| | Crash; 16 M copies | 2.2, 2.2, 2.4 s | 0.05 s | 1.0, 1.9, 2.2 | 78, 20, 2, 0 | 70, 46, 104 | 0.8, 1.5, 1.2 |
| | Probe | 1.3, 1.1, 1.2 s | 0.35 s | All at once | 56, 42, 2, 0 | | No tail |
| 48 + 12 chassis | Open | 15.3, 14.3, 14.3 s | 3.4 s | 14.3, 14.3, 14.3 | 31, 4, 3, 62 | | No tail |
| | Steady load | 125, 109, 146 M packets/s | 450 M | All at once | 28, 6, 3, 63 | 11, 12, 11 | No tail |
| | Add a card; 7.3 M copies | 6.8, 7.3, 17.6 s | 0.43 s | 5.1, 7.2, 7.3 | 28, 6, 3, 64 | 17, 13, 12 | 1.6, 0.7, 1.0 |
| | Crash; 7.5 M copies | 1.1, 1.2, 1.6 s | 0.02 s | 1.1, 1.3, 1.3 | 29, 6, 3, 62 | 23, 30, 25 | 1.5, 0.6, 1.1 |
| | Probe | 1.6, 1.5, 1.3 s | 0.42 s | All at once | 20, 9, 8, 63 | | No tail |

Embedded, the median request took 0.3 ms, and the slowest 1% 5.3, 2.2 and 9.6 ms. On the chassis they took 0.8 and 3.0 ms.

- The embedded layout is now 2.5 to 3.2 times from the limit, and the chassis 3 to 4 times. Embedded workers compute for 90% of their time and service cards for 75%, so both are busy.
- What stands in the way: [page walks](lookup-page-walks.md) in lookups, which are 37% of a saturated card; the [write's](short-write-path.md) and the [replica's](replication-speed.md) cache misses; and [steering](steering-speed.md).
- **An addition to the chassis has become slower:** 7 to 18 s, against 3 to 4 s before. Not analysed.
- Two embedded additions copied 1.8 times their share of 15 M. In one pair of runs on a starved host, an addition copied 15.5 M without load shifts and 16.2 M with them, which decides nothing.

## What followed from the runs up to e52a7305

- **The cards are busy, so each needs less to do.** Every card core is occupied, and only the embedded repair has a tail. Links and polling take a seventh to a fifth of the service cards' CPU time, and the disk none.
- **Removing the sequencer moved the bottleneck from the clients to the cards.** The workers computed for 90% of their time and now for half of it. The median rate is 1.4 to 1.5 times a8a21a4's.
- The chassis is 5 to 7 times from the limit, and the embedded layout 4.5 to 5 times. Embedded, 09ed483 is still 1.3 to 1.4 times as fast, with saturated service cards.
- **Opening is furthest from the limit** among the packet phases, at 5.5 to 7.7 times. All of its packets are writes.
- On the chassis a card waits for a CPU for 60% of the time, which sets the millisecond latency. With a core per card the median falls to a quarter.
- Hard cases found at the limit, none analysed yet: the embedded closed loop refuses connections; its slowest 1% takes 100 times the median; an addition took over 10 s and once copied
  1.6 times its share; and one chassis run had a delay of 73 ms without any event.
- A wrong guess: that this guest would repeat the 300 M packets/s that 09ed483 reached on an Intel guest. Its random lines cost three times as much with all cores busy,
  so the limit must be measured beside each run.

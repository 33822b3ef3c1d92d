# Verdicts per core within the latency limit

## Problem

T1 asks for 84 M packets/s on 16 + 12 dedicated cores, with a p99 of 50 µs or twice the echo's, and a p50 of 15 µs. These are the first
steps of one `bench/run.py T1-search --duration 3 --warm-up 3` at 97206e3, on 32 vCPUs. It was stopped before it converged.

| M packets/s | p50, µs | p99 | The echo's p99 | Limit |
|---|---|---|---|---|
| 84 | 15.6 | 68.6 | 62.9 | 126 |
| 168 | 23.8 | 160 | 20.1 | 50 |
| 119 | 17.9 | 73.7 | 25.8 | 52 |

The first step passed only because its echo was slow. Against the other echoes it is a **miss**. One echo can thus decide a search.

So each step is now judged again after every echo, against the median of all echoes of the search, of which there are at least three. With
`--duration 2 --warm-up 2 --connections 10M --capacity 24M`, a step takes 11 s. In a noisy hour the first six gave limits of 123, 105, 122, 105, 105
and 94 µs, which 5.2 M packets/s kept and 7.4 M missed. The p99.9 was 0.5 to 8 ms in every step. That run was stopped one or two steps before its end.

## Counts

For each card and second at 84 M packets/s and 50 M connections, from `perf stat`, `/proc/interrupts` and temporary timing probes around each
phase of the duty cycle. That run's p50 and p99 were 24 and 223 µs.

| | Service card | Interface card |
|---|---|---|
| Duty cycles | 292,000 | 396,000 |
| System calls | 11,100 | 10,100 |
| Polls of the epoll descriptor and of the UDP socket, about 1 µs each | 4,900 each | 4,900 each |
| Restarts of the watchdog's timer, 2 µs each | 1,000 | 0 |
| Background steps, and those over 10 µs | 2,270 and 5 | |
| Timer interrupts | 251 | 251 |
| Context switches | 6 | 6 |
| Phases over 40 µs: receive, handle, timers, transmit | 82, 253, 40, 38 | 58, 73, 96, 45 |
| The same for each second spent in the phase | 410, 480, 400, 370 | 290, 320, 290, 280 |

A packet passes five polling loops on three cores: the generator's and the interface card's twice, and its owner's. It needs no system
call or wake-up. The system calls take about 1% of a core, and background steps 0.6%.

## The limit

Long phases are about as frequent per unit of time in every phase, even in `transmit`, which only publishes messages. So they are
interruptions of the CPU, not work of the card. Their number is close to that of the timer interrupts, which are the likely cause.
300 to 400 stalls of over 40 µs take at least 1.2% of each core, and a packet depends on three. The p99 is therefore a stall plus the
usual latency, which is 14 µs above the echo's. A host with `nohz_full` cores was not available.

The profile is flat, and led by the transfer of messages between cores. `LinkPoller::read_messages` has 18 to 19% of both kinds of card,
publishing and notifying 10 to 12%, and the clock 7%. The table's probes and prefetches have 13% of a service card. `check_results`
has 9% of the generator.

## Options

Single runs at 84 M packets/s with 10 M connections, with the timing probes disabled.

| | p50, µs | p99 |
|---|---|---|
| Unchanged; the second under `perf` | 21.2, 20.0 | 102, 107 |
| Sockets polled every 2 ms, not 200 µs | 21.8 | 102 |
| Sweep steps of 128 slots, not 512 | 20.2 | 121 |
| No stall watchdog | 20.2 | 123 |
| Those three together | 18.4 | 95 |
| 100 request messages per round trip, not 3 | 19.5 | 148 |

None lowered the p99 by itself, so none was adopted. Wrong guess: that the card's own system calls and timers make the tail.

With embedded steering, 140 M packets/s (5 M per core) had a p50 of 19.2 µs and a p99 of 90 µs. That misses too.

## Against 09ed483

`T1-search --duration 1.5 --warm-up 1 --connections 5M --capacity 16M --rate 42M`, once for each build and layout, on an idle Zen 3 guest. The later build is e26a5139 with
[the changes to creations](first-packet-branches.md). The echoes' p99 was 13 to 25 µs, so the limit was 50. Cells are the p50 and the p99 in µs.

| M packets/s | Dedicated, 09ed483 | Later | Embedded, 09ed483 | Later |
|---|---|---|---|---|
| 42 | 18, 108 | 19, 102 | 9, 74 | 14, 84 |
| 21 | 12, 82 | 14, 76 | 7, 68 | 9, 86 |
| 10.5 | 8, 67 | 9, 66 | 4, 48 | 4, 52 |
| 5.2 | 7, 65 | 9, 71 | | 3, 41 |
| 2.6 | 5, 52 | 7, 57 | | |
| 1.3 | 5, 44 | 5, 47 | | |
| The highest rate within the limit | 2.0 | 1.9, stopped before its last step; 2.2 failed | 10.5 | 7.4 |

The p99 is so flat in the rate that 4 µs decide a factor of 1.4. Even at 1.3 M packets/s it is about 25 µs above the echo's, in both builds. [A later trace](latency-tail.md) attributes that part to the packets that a timer tick delays, on another host.

On a noisier guest, whose echoes had 115 to 168 µs, a6862fa0 had a p50 of 40 and 58 µs at 84 M packets/s against 34 and 42, and a p99 of 1.0 and 1.1 ms against 2.9 and 1.1.
So the median is usually 5 to 55% higher than in 09ed483. A likely cause is the fixed part of a duty cycle: polling the background tasks, reports, held requests and fences has 13% of a service card's samples,
and about 8% in 09ed483. Running those less often was not tried.

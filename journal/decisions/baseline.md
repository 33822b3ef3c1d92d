# Comparison with the baseline

The tag `baseline` is `005856d91eec9d5fca7b1dac4b67c647a6221e6e`. The candidate is
`55a07d96850264c0d2581a1611ab650470f9369c`. The candidate's packet rate is 1.50 times the baseline's
on the chassis and 1.43 times on the dedicated layout. No gain is shown for first packets or over UDP.

## Method

Otherwise idle guests with 32 virtual CPUs (AMD EPYC, family 25, model 1) and Linux 6.18, on a host
with other tenants: one guest for T2 (126 GiB), and a second for the other targets. Figures in other
journal entries come from other guests and are not comparable with these. Each commit was built with
`scripts/build.sh` and ran its own generator. The commits alternated, baseline first, for three
rounds with no warm-up round. No run is omitted.

```sh
settings='--set suspicion_timeout_ms=250 lease_duration_ms=200'
bench/run.py T2 --duration 60 --seed 1 --up-arguments="$settings"

settings="$settings max_load_shift_percent=0"
bench/run.py T5 --duration 6 --connections 10M --seed 1 --up-arguments="$settings"
bench/run.py T1 --rate max --duration 6 --seed 1 --up-arguments="$settings"
bench/run.py T4 --seed 1 --up-arguments="$settings"
```

The baseline needs the longer timeout. In three earlier runs with the default of 25 ms it had 359 to
415 wrong suspicions while it opened connections ([chassis-stalls.md](chassis-stalls.md)). Both
commits have the same arguments, so these runs do not test the candidate's default timeout.

## Results

| Target | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| T2, M packets/s | baseline | 45.16 | 55.51, invalid | 64.76, invalid | 55.51 |
| | candidate | 78.05 | 83.38 | 95.00 | 83.38 |
| T1 in a closed loop, M packets/s | baseline | 88.39 | 105.49 | 112.91 | 105.49 |
| | candidate | 151.16 | 158.97 | 149.26 | 151.16 |
| T4, k first packets/s per card core | baseline | 262.5 | 366.2 | 383.8 | 366.2 |
| | candidate | 293.9 | 403.1 | 406.7 | 403.1 |
| T5, M verdicts/s per core | baseline | 2.228 | 2.702 | 2.818 | 2.702 |
| | candidate | 2.544 | 2.384 | 2.701 | 2.544 |

In the two invalid runs, 327 and 10,033 packets timed out. The median includes them, which favours
the baseline. The other 22 runs are valid.

| Target | Ratio of medians | Difference of medians | Baseline's maximum − minimum | Gain exceeds the baseline's range |
|---|---|---|---|---|
| T2 | 1.50 | +27.87 M | 19.60 M | Yes, and the ranges do not overlap |
| T1 | 1.43 | +45.67 M | 24.52 M | Yes, and the ranges do not overlap |
| T4 | 1.10 | +36.9 k | 121.3 k | No, although the median is above the baseline's maximum |
| T5 | 0.94 | −0.158 M | 0.590 M | No: the median is lower, and inside the range |

Latency of saved packets in runs 1, 2 and 3, in ms. The loops are closed, so it includes queueing.

| Target | Commit | p50 | p99 | Maximum |
|---|---|---|---|---|
| T2 | baseline | 0.75, 0.41, 0.27 | 7.9, 7.5, 10.6 | 186, 793, 573 |
| | candidate | 0.52, 0.33, 0.29 | 9.3, 9.3, 8.8 | 30, 20, 20 |
| T1 | baseline | 0.13, 0.12, 0.15 | 5.96, 0.78, 1.65 | 26, 21, 20 |
| | candidate | 0.12, 0.11, 0.13 | 0.36, 0.27, 0.72 | 15, 13, 13 |
| T4 | baseline | 2.79, 0.31, 0.34 | 48, 133, 63 | 189, 190, 273 |
| | candidate | 2.75, 0.22, 0.18 | 57, 77, 106 | 250, 186, 174 |
| T5 | baseline | 1.15, 1.21, 1.23 | 6.9, 6.9, 5.2 | 9, 12, 9 |
| | candidate | 0.93, 0.88, 0.97 | 6.8, 8.0, 4.1 | 9, 10, 20 |

## 150 M connections for 60 s

With the longer timeout, the baseline held 150 M connections for 60 s with no wrong verdict and no
lost connection in all three runs (3.4, 4.0 and 4.6 G packets). Only run 1 confirmed all 150,000,000
in the final probe; runs 2 and 3 confirmed 149,999,673 and 149,989,967, fewer by their timeout
counts. The candidate confirmed all of them in each run, with no wrong verdict, refusal or timeout
(5.4, 5.7 and 6.4 G packets).

## Limits of the comparison

- On this CPU both commits miss T2 (300 M packets/s, and its minimum of 150 M) and T4 (2 M per card
  core). The candidate's T2 runs saved 0.52 to 0.63 M new connections a second, against 2 M.
- T2 and T5 are shorter than their definitions. T2 has no 130 s warm-up, and T5 has 10 M connections
  instead of 25 M.
- T2 compares whole commits, with their defaults and generators. The baseline used 28 cores for cards
  and 4 for the generator, and ended at ring versions 1,287 to 1,322. The candidate used 22 and 6,
  disables load shifts when cards share cores, and stayed at version 1. The median card CPU time per
  packet fell from 502 to 264 ns. T1 has the same cores and no load shifts in both commits; there it
  fell from 265 to 185 ns.
- T2 and T4 rose from round to round for both commits; the cause was not traced. The ratios within
  each round are 1.73, 1.50 and 1.47 for T2, and 1.12, 1.10 and 1.06 for T4.
- In the baseline's first T2 run, the virtual CPUs waited 247 s in total for the host's, against at
  most 4 s in every other run. The ratio of 1.73 is therefore likely too high.

## Second comparison: against version 0.1.0

"Old" is `2a43fa6`; each part names its "new" commit. Each part had its own idle guest with 32 virtual
CPUs (AMD EPYC, family 25, model 1), so compare figures only within a part. Each commit was built with
`scripts/build.sh` and ran its own driver and generator, with default settings and a new random seed
for each run. The commits alternated, old first, for three rounds with no warm-up round. Cells list
runs 1, 2 and 3, ratios are of medians, and no run is omitted. Latency is that of saved packets, and
memory is the service cards' resident memory after the load.

### T2 with 150 M connections

New is `eb2007b`. All six runs are valid, with no wrong verdict, lost connection, refusal or timeout.

```sh
bench/run.py T2 --warm-up 10 --duration 15
```

| | Old | New | Ratio |
|---|---|---|---|
| M packets/s | 88.36, 84.79, 112.44 | 167.27, 152.86, 182.77 | 1.89 |
| M new connections/s | 0.583, 0.560, 0.742 | 1.104, 1.009, 1.206 | 1.89 |
| p50, ms | 0.37, 0.41, 0.44 | 0.77, 0.78, 0.72 | 1.90 |
| p99, ms | 8.2, 9.7, 7.1 | 3.4, 3.6, 3.5 | 0.43 |
| Maximum, ms | 59.4, 23.2, 19.1 | 8.7, 10.0, 13.3 | 0.43 |
| Card CPU, ns per packet (22 and 26 cores) | 249, 260, 196 | 155, 169, 142 | 0.62 |
| Generator CPU, ns per packet (6 and 5 cores) | 67.9, 70.8, 53.4 | 29.9, 32.7, 27.4 | 0.44 |
| Opening the connections, s | 32.9, 28.5, 26.4 | 12.4, 12.5, 11.0 | 0.44 |
| Memory, GiB | 59.6, 59.7, 59.6 | 59.7, 59.7, 59.8 | 1.00 |

Every new run exceeds T2's minimum of 150 M packets/s, and misses its target of 300 M. The runs are
shorter than T2's definition (130 s of warm-up, 120 s of load), so expiry has not reached its steady
state.

### T1, T4 and T5

New is `ae8ae86`. All 36 runs are valid, with no wrong verdict, lost connection, refusal or timeout.
The old driver has no `--cold`, and always starts T4 without waiting for the tables to be resized.

```sh
bench/run.py T1 --rate max --connections 20M --capacity 48M --warm-up 6
bench/run.py T1 --rate 84M --connections 20M --capacity 48M --warm-up 6
bench/run.py T4 --connections 16M --capacity 112M       # New: with --cold, then without.
bench/run.py T4-tcp --connections 16M --capacity 112M   # Likewise.
bench/run.py T5 --duration 6
```

| | Old | New | Ratio |
|---|---|---|---|
| T1 in a closed loop, M packets/s | 111.56, 141.37, 132.97 | 195.12, 208.25, 217.59 | 1.57 |
| T1 at 84 M/s, p50 in µs | 40.4, 34.3, 36.4 | 25.1, 24.6, 21.0 | 0.68 |
| T1 at 84 M/s, p99 in µs | 1,491, 217, 195 | 148, 154, 129 | 0.68 |
| T4, M first packets/s per card core | 0.239, 0.323, 0.329 | 1.018, 1.024, 0.847 | 3.15 |
| T4 after resizing | | 0.831, 0.971, 1.048 | |
| T4-tcp, M connections/s | 2.94, 2.50, 2.33 | 5.23, 6.01, 6.54 | 2.40 |
| T4-tcp after resizing | | 5.38, 6.25, 6.17 | |
| T5, M verdicts/s per core | 2.234, 2.232, 2.311 | 2.555, 2.599, 2.868 | 1.16 |

The old and new ranges overlap in no row. Waiting for the resizing gains nothing on this guest. T4 has
a third of its defined size, and its new runs last only 1.1 to 1.4 s. T1's latency (15 and 50 µs) and
T4 (2 M and 10 M) still miss their targets.

| Load | Commit | p50, ms | p99, ms | Maximum, ms | Opening, s | Memory, GiB |
|---|---|---|---|---|---|---|
| T1 in a closed loop | old | 0.12, 0.10, 0.11 | 3.60, 0.28, 0.53 | 19, 30, 46 | 6.0, 3.3, 3.8 | 9.61, 9.92, 9.97 |
| | new | 0.25, 0.29, 0.19 | 1.87, 3.08, 3.21 | 26, 21, 27 | 2.1, 1.9, 1.9 | 9.90, 9.81, 10.29 |
| T1 at 84 M/s | old | above | above | 28, 17, 29 | 4.0, 3.3, 4.2 | 8.87, 8.90, 8.81 |
| | new | above | above | 7, 14, 17 | 2.2, 1.9, 1.7 | 9.74, 9.70, 9.75 |
| T4 | old | 3.70, 0.20, 0.24 | 65, 122, 134 | 186, 334, 204 | 2.9, 2.6, 3.2 | 19.93, 20.00, 19.95 |
| | new | 0.27, 0.28, 0.17 | 44, 34, 40 | 61, 76, 64 | 2.1, 2.3, 2.0 | 20.18, 20.17, 20.16 |
| | new, after resizing | 0.20, 0.28, 0.12 | 53, 47, 42 | 68, 65, 57 | 2.6, 2.4, 1.9 | 20.17, 20.21, 20.16 |
| T4-tcp | old | 0.24, 0.12, 0.13 | 72, 104, 72 | 160, 153, 529 | 3.2, 3.1, 3.6 | 20.01, 19.94, 19.93 |
| | new | 0.17, 0.25, 0.27 | 53, 36, 35 | 92, 70, 57 | 2.6, 2.4, 2.0 | 20.17, 20.17, 20.18 |
| | new, after resizing | 0.19, 0.29, 0.26 | 51, 35, 38 | 73, 58, 63 | 2.6, 2.4, 2.1 | 20.16, 20.20, 20.20 |
| T5 | old | 0.75, 0.76, 0.91 | 8.5, 7.4, 7.9 | 24, 14, 11 | 10.0, 9.2, 9.2 | 11.45, 11.44, 11.46 |
| | new | 0.75, 0.79, 0.78 | 6.2, 5.2, 4.0 | 9, 9, 9 | 5.7, 5.3, 4.9 | 11.67, 11.67, 11.67 |

Memory is 9.8% higher for T1 at 84 M/s, and within 2% in the other medians.

### Equal windows, and partly filled tables

The new generator's closed loop has a larger default window (1 ms of traffic, against 16,384 packets
per worker). It was suspected of causing the higher p50 and a part of the gain, so these runs give both
commits the old window. New is `48cb87e`. All 18 runs are valid.

```sh
window='--generate-arguments=--window=16384'
bench/run.py T2 --connections 40M --capacity 95M --warm-up 6 --duration 5 $window
bench/run.py T1 --rate max --connections 20M --capacity 48M --warm-up 6 --duration 5 $window
bench/run.py T1 --rate 1M --connections 5M --capacity 48M --warm-up 2 --duration 2
```

| Load | Figure | Old | New | Ratio |
|---|---|---|---|---|
| T2 | M packets/s | 80.52, 83.93, 75.27 | 135.48, 157.29, 143.70 | 1.78 |
| | p50, µs | 541, 250, 414 | 512, 434, 500 | 1.21 |
| | p99, µs | 6,488, 9,568, 8,061 | 2,064, 1,671, 1,688 | 0.21 |
| | Memory, GiB | 17.07, 17.10, 17.11 | 19.65, 19.60, 19.57 | 1.15 |
| T1 in a closed loop | M packets/s | 136.26, 146.62, 146.60 | 208.43, 232.82, 221.47 | 1.51 |
| | p50, µs | 114, 106, 110 | 266, 227, 215 | 2.07 |
| | p99, µs | 340, 360, 260 | 975, 631, 1,114 | 2.87 |
| | Memory, GiB | 9.21, 9.56, 9.33 | 9.78, 9.77, 10.28 | 1.05 |
| T1 at 1 M/s | p50, µs | 5.8, 5.4, 4.9 | 3.9, 3.6, 3.6 | 0.67 |
| | p99, µs | 70.7, 53.2, 53.8 | 48.1, 46.1, 44.5 | 0.86 |
| | Memory, GiB | 2.64, 2.62, 2.62 | 9.61, 9.62, 9.61 | 3.67 |

The gain in rate remains with equal windows. Two costs remain too:

- **Memory.** A card now takes the memory for its whole record limit once it holds 5% of that limit.
  With connections at a tenth of `--capacity`, that is 3.7 times the old memory.
- **Latency in a closed loop.** For T1 the window was a wrong guess. The likely cause, not verified, is
  that the bottleneck moved from the generator to the cards. By Little's law, four full windows mean an
  average latency of 447 µs at the old rate and 296 µs at the new one: the old generator did not fill
  its window, and the new one nearly does. At the fixed rates of 1 M and 84 M packets/s, p50 is a third
  lower than before.

### Cards that move between cores

All three layouts ran `185462f`, in turn. Explicit CPU lists pin the cards. The second layout separates
the gain of moving from that of four more cores. All nine runs are valid.

```sh
command='bench/run.py T2 --connections 50M --capacity 120M --warm-up 6 --duration 10'
$command --up-arguments '--service-cpus 0-15 --interface-cpus 16-21 --client-cpus 27-31'
$command --up-arguments '--service-cpus 0-19 --interface-cpus 20-25 --client-cpus 27-31'
$command
```

| Cards | M packets/s | p50, ms | p99, ms | Maximum, ms | Card CPU, ns per packet |
|---|---|---|---|---|---|
| Pinned to 22 cores | 113.02, 125.08, 137.37 | 0.65, 0.63, 0.39 | 4.6, 5.2, 7.3 | 13, 12, 13 | 195, 176, 160 |
| Pinned to 26 cores | 111.27, 126.62, 128.57 | 0.68, 0.60, 0.45 | 4.3, 5.4, 6.1 | 37, 11, 25 | 231, 205, 202 |
| Moving on 26 cores | 138.38, 156.65, 164.31 | 0.70, 0.74, 0.75 | 4.3, 4.0, 4.0 | 15, 12, 14 | 186, 165, 157 |

Moving gives 1.25 times the rate of 22 pinned cores (1.22, 1.25 and 1.20 within the rounds). Four more
pinned cores gain nothing: the fullest ones still have three service cards.

## bfbc8eb against f220460

The full chassis gave 211 M packets/s, against 239 M three hours earlier on the same guest, and its p99 at 80% rose from 0.5 to
2.9 ms. Four alternating runs with smaller tables on another guest show no loss of throughput. The tail was not compared.

| | bfbc8eb | f220460 |
|---|---|---|
| T2, 20 M connections, M packets/s | 137, 121, 166, 165 | 142, 151, 170, 161 |
| T5, 3 M connections, M per core | 1.83, 1.90, 2.00, 2.85 | 1.75, 2.08, 2.58, 2.23 |

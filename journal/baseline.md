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

# A five-minute comparison of two builds

## Problem

Between 09ed483 and a8a21a4 the embedded rate fell to a third and the write rate to a half, and no test noticed. The benchmarks that show it need
32 idle cores and minutes for each run, so nobody ran them for a bug fix. Identical runs differ by up to 1.8 times, so a stored figure cannot be the baseline either.

## Choices

| Question | Choice | Why |
|---|---|---|
| Baseline | Another build, alternating | The runs of one build below differ by up to 1.6 times |
| Cases | T14, T4 twice, and the frame API | Each lost its speed for another reason. The full T4 has four workers for 16 service cards; here the service cards get only 2/7 of the CPUs, to saturate them |
| The frame program | Each build's own `client_frames` | It can then follow a change of the API |
| A run with refusals | Listed, but not counted | A refusal is cheaper than an admission |

## What failed

- **Ten million connections for T4** took 30 s a run on 10 CPUs, most of it opening.
- **Opening only a fourteenth of the capacity** left the tables small. They then resized during the load, `Arena` led the profile, and 09ed483 gave
  1.4 to 2.8 M first packets/s. With a seventh, as in T4, it gives 4.9 to 7.4 M.
- **A compiler at `nice 10` on the same CPUs** took T14 from 88 M to 0.3 M packets/s, with timeouts. The cards had 1.2 of their 9 cores.

## First result

09ed483 and 0620d2c9 on 10 CPUs of an AMD EPYC guest whose other CPUs were busy. It took 305 s. Five of the six T4 runs of 0620d2c9 refused connections.

| M a second | 09ed483 | 0620d2c9 | Ratio of the runs that count |
|---|---|---|---|
| T14, packets | 98.6, 98.1, 70.6 | 68.3, 87.3, 65.4 | 0.70 |
| First packets | 6.7, 7.4, 4.9 | 2.7, 4.3, 3.7, all with refusals | |
| Short TCP connections | 1.27, 1.21, 1.15 | 0.76; 0.75 and 0.82 with refusals | 0.63 |
| Frames | 15.7, 22.0, 24.6 | 9.7, 14.5, 9.7 | 0.44 |

## As built in 0.4.0

### Cases and output

Run this for every change to the packet or write path, features included. It takes about five minutes.

```sh
taskset -c 20-29 bench/run.py compare ../baseline/build/release build/release 2> details.log
bench/run.py compare ../baseline/build/release build/release --only 'T14|frames' --repeats 5
bench/run.py compare build/release    # One run of each case, and one line for each.
```

Each build needs the targets `flowring` and `client_frames`. The two alternate, three times on each case, and a pair of runs shares its seed.
The sizes follow the CPUs of the affinity mask, from 4 to 32. Nothing else may run on them: a polling card yields its core even to a process of low priority.

| Case | Layout | Load |
|---|---|---|
| `T14` | Half of the CPUs for service cards, and 7/16 for embedded workers | 1 M connections and 62,500 new ones a second for each CPU, in a closed loop of 5 s |
| `T4-first`, `T4-tcp` | 2/7 of the CPUs for service cards, which saturates them. Below 7 CPUs, three cards share one | First packets, or six-packet TCP connections: 1.1 M for each CPU, or 3 s |
| `frames` | 3 + 2 cards, and a client on one CPU | 40 M frames of 16,384 UDP connections through the frame API, in bursts where the build has them |

The last lines list the rate of every run, and the candidate's median over the baseline's:

```
10 CPUs, seed 912701742: baseline | candidate | ratio of the medians
T14      M packets/s       98.63 98.07 70.60 | 68.32 87.34 65.38 | 0.70x
T4-first M first packets/s 6.74 7.39 4.90 | 2.68* 4.32* 3.66* | none
T4-tcp   M connections/s   1.27 1.21 1.15 | 0.75* 0.76 0.82* | 0.63x
frames   M frames/s        15.72 22.00 24.62 | 9.72 14.49 9.69 | 0.44x
not counted: * refusals or timeouts, ! a wrong verdict or another failure
```

Every verdict is checked. A run marked `*` had refusals or timeouts, or missed its rate of new connections. One marked `!` had a wrong verdict, a suspected card
or a program that failed. Neither counts towards a median, and the exit code is then 1. Options such as `--duration` and `--generate-arguments` apply to the generator's cases.

`bench/run.py T14` is the embedded case at its full size of 150 M connections. `--full` sustains it for 120 s after a warm-up of 130 s.

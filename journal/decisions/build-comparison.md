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

# The full chassis times out packets on a guest that stalls

Open.

**Found by** `bench/run.py T6-T7 --events 1 --rate 20M`, with 48 + 12 cards and `suspicion_timeout_ms=10`, on a guest with 32 cores that shares its host's CPUs and returns free memory to it.

**Symptom.** Healthy cards are suspected for an unanswered probe, and packets time out before the first fault. No verdict was wrong.

| Guest | Commit | Wrong suspicions | Failed packets | Remark |
|---|---|---|---|---|
| Shared | f54785a | 13 | 1,022,664 timeouts, 30,726 refusals | Ended early by a time limit |
| Shared | 3b3a56b | 1 | 0 | Ended early; 41 s of steal time in 106 s |
| Shared | f54785a | 5 | 713,672 timeouts | Ended early; 21 s of steal time in 106 s |
| Shared | d028a65 | 11 | 22 timeouts | |
| Shared | 09ed483 | 33 | 138 refusals | A compiler ran beside the events |
| Reserved CPUs and memory | 09ed483 | 1, 0, 0 | 0 | `--warm-up 20`; worst delay 23, 22, 22 ms |
| Reserved CPUs and memory | d028a65 | 0, 0, 0 | 0 | Alternating with the above; 25, 25, 24 ms |

**Wrong guess.** The first three runs looked like a regression after 3b3a56b. But no commit since then shortens a probe's deadline, 09ed483 has as many wrong suspicions on the shared guest, and neither has a failed packet on the reserved one. Six pauses of service cards during a fill of 12 M connections on 5 + 2 cards gave no timeout either.

**Cause.** Probably the guest's stalls: in every run on it, with either version, the fill's rate falls by a factor of 4 to 15 while the cards touch new memory. This was not proved, and the runs are too few to exclude that 0.3.0 fails more packets in such a stall than 0.2.0.

It is part of the known issue of wrong suspicions on a starved machine, and has no test of its own.

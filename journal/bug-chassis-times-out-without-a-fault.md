# The full chassis times out packets without a fault (open)

**Found by** `bench/run.py T6-T7 --events 1 --rate 20M`, with 48 + 12 cards and `suspicion_timeout_ms=10`, on an otherwise idle guest with 32 cores.

**Symptom.** Healthy cards are suspected for an unanswered probe, and packets time out before the first fault. No verdict was wrong. A time limit ended each run before its final check.

| Commit | Wrong suspicions | Timeouts | Steal time |
|---|---|---|---|
| f54785a | 13 | 1,022,664, and 30,726 refusals | Not recorded |
| 3b3a56b | 1 | 0 | 41 s in 106 s |
| f54785a | 5 | 713,672 | 21 s in 106 s |

Nearly all timeouts came in the warm-up, in which interface cards were suspected. Three runs of `T2` at f54785a, on a guest with almost no steal time, had no timeout.

**Cause.** Unknown. It is probably a regression after 3b3a56b. Candidates are the changed probe and cut rules (c01bb8a, 52f6481, 8edd248, 30bfff2), and the result log (af2ea64): a re-sent packet gets `timeout` if its result is gone, and a fill may overflow the log.

There is no fix and no test.

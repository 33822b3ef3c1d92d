# A rollback or a declared loss took about 5 s

**Found by** an independent test of double faults.

**How it showed.** Two of three cards were paused and the third was killed. After the two resumed, all packets timed out for about 5 s.

**Cause.** An incomplete owner reported only 4,096 partitions per two `suspicion_timeout_ms`, which is 300 ms on a small or shared machine.

**Fix.** In each such period it reports all of them, in parts of 4,096 that are 20 ms apart.

**Cost.** While no controller answers, a card repeats up to 16 reports in a period, in place of one.

**Test.** `partitions_without_a_copy_serve_again_within_a_second`.

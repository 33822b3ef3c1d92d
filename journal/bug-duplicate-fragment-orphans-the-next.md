# A duplicated fragment made the next one an orphan

**Found by** an independent test of the fragment fixes, which had caused it. No release has it in this form.

**Symptom.** One client got a datagram's first two fragments. Another got a duplicate of the second, and then the third, which was dropped in 100 of 100 datagrams.

**Cause.** A run took the verdict of the pending run before it. That was the duplicate, an orphan, although the third fragment's record held `accept`.

**Fix.** After an orphan, the next run reads its own record, without a second wait.

**Test.** `fragment_behind_an_orphaned_duplicate_reads_its_own_record`.

**Cost.** One more request for such a run.

**Open.** A duplicate and the next fragment that arrive within 2 ms form one run, and are dropped together, as in 0.2.0. `fragment_in_one_run_with_a_duplicate_reads_its_own_record` is expected to fail.

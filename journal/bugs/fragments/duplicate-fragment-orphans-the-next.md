# A duplicated fragment made the next one an orphan

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the fragment fixes, which had caused it. No release has it in this form.

**Symptom.** One client got a datagram's first two fragments. Another got a duplicate of the second, and then the third, which was dropped in 100 of 100 datagrams.

**Cause.** A run took the verdict of the pending run before it. That was the duplicate, an orphan, although the third fragment's record held `accept`.

**Fix.** After an orphan, the next run reads its own record, without a second wait.

**Test.** `fragment_behind_an_orphaned_duplicate_reads_its_own_record`.

**Cost.** One more request for such a run.

## In one run with the duplicate

**Symptom.** A duplicate and the next fragment that arrived within 2 ms were dropped together, as in 0.2.0. So was a fragment behind two duplicates.

**Cause.** They formed one run, which read only the record before the duplicate.

**Fix.** If a datagram still waits for a record after 20 ms, the waiting runs are split into single fragments, and each makes a non-blocking read.

**Test.** `fragment_in_one_run_with_a_duplicate_reads_its_own_record`, `fragment_behind_several_duplicates_passes_its_verdict_on`.

**Cost.** Such a fragment waits 20 ms. Each fragment of a split run has its own requests and record.

**Rejected.** A split without the delay would let the record of an older, incomplete datagram win against the first fragment of the
run's own: `run_ignores_an_older_datagrams_record_within_it`.

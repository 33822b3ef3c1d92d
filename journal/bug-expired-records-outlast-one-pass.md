# Expired records stayed for two passes of the sweep

**Found by.** An independent test of the core.

**How it showed.** After a timeout was lowered, 10 M expired records took 22 to 28 s to go, not 10 s.

**Cause.** The sweep must replicate a record's exact age before it deletes it, and left the deletion to the next pass. Dropping tombstones also moved a few entries behind the cursor.

**Fix.** The sweep queues the ids of the records that it marks, and deletes them once the marks are acknowledged. Meanwhile it may use 40% of a core, not 20%, and a step resumes at the start of the run of entries that the last one ended in. The queue alone left 159 records until 18 s, and resuming a fixed 64 slots earlier left 424. At 20%, the bulk took 12 s.

**Tests.** `sweep_deletes_in_one_pass_what_a_lowered_timeout_has_ended`.

**Cost.** A queue of up to 32,768 ids, and up to 40% of a core for some seconds after a timeout is lowered.

**What remains.** A later independent test left 46 to 6,650 of 10 M records for a second pass in 3 of 8 runs, until 17 to 19 s. No verdict is wrong. Three runs with counters did not repeat that, but showed two ways to miss a record:
the sweep dropped 80 queued ids in one run, and 2 to 4 steps in each were blocked within a table, after which the next step does not return to the start of its run of entries.
A table whose replica is silent for `suspicion_timeout_ms` is skipped too. All of these wait for the next pass; a fix would list such tables and sweep them again, and has not been built.
`sweep_that_was_blocked_leaves_no_record_for_the_next_pass` shows the last case, and is expected to fail.

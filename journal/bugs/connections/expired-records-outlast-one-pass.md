# Expired records stayed for two passes of the sweep

**Found by.** Two independent tests of the core.

**How it showed.** After a timeout was lowered, 10 M expired records took 22 to 28 s to go, not 10 s. After a first fix, 46 to 6,650 of them remained for a second pass in 3 of 8 runs.

**Cause.** The sweep must replicate a record's exact age before it deletes it, and left the deletion to the next pass. Dropping tombstones also moved a few entries behind the cursor.
The first fix queued the ids of such records. It dropped ids from a long queue, skipped a table whose replica was silent for `suspicion_timeout_ms`, and did not protect the cursor of a blocked step.

**Fix.** The sweep queues tables, not ids. It returns to each table in which it has left an expired record or was blocked, as soon as the replicas have acknowledged its writes. Meanwhile it may use 40% of a core, not 20%.
Every step resumes at the start of the run of entries that the last one ended in, and at the start of a table that has been resized.

**Failed attempts.** Resuming a fixed 64 slots earlier left 424 records. At 20% of a core, the bulk took 12 s.

**Tests.** `sweep_deletes_in_one_pass_what_a_lowered_timeout_has_ended`, `sweep_that_was_blocked_leaves_no_record_for_the_next_pass`.

**Cost.** Such tables are read twice, with up to 40% of a core for some seconds after a timeout is lowered. A card that gets less CPU time than that misses the 10 s.

# A controller's stop gave up its disk reserve

**Found by** an independent test of the operator's tools.

**How it showed.** A log kept the disk full. After `restart --rolling`, the new controller exited with "disk I/O error", and the next card crash was not failed over.

**Cause.** Closing SQLite deletes the write-ahead log, which has the reserve, and the other writer took the blocks.

**Fix.** With under 16 MiB free, the store keeps that file and its index, as a crash does.

**Test.** `test_controller_restarts_on_a_disk_that_another_program_keeps_full`.

**Regression.** An independent test restored a backup after a `down` on a full disk. SQLite applied the kept frames to it, so `up` failed or started with the newer policy.
The last connection now takes the exclusive lock, completes a checkpoint, and overwrites the log's header with zeros. SQLite's recovery ignores a log without its magic number, and the blocks stay allocated
(`test_backup_is_restored_after_a_stop_on_a_full_disk`, `test_last_commits_survive_stops_on_a_full_disk`).

**Cost.** Two syncs at a stop on a full disk. After a crash, or if that checkpoint cannot complete, the log has the only copy of its commits. It must then be deleted before a backup is restored, as the manual and the error of `up` say.

**Rejected.** Always keeping the log: SQLite would apply it to a `metadata.db` that is restored from a backup. Truncating it returns the blocks.
Discarding a log that does not seem to match its database: SQLite records no such pairing, and a wrong guess loses commits.

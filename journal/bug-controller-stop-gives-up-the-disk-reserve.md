# A controller's stop gave up its disk reserve

**Found by** an independent test of the operator's tools.

**How it showed.** A log kept the disk full. After `restart --rolling`, the new controller exited with "disk I/O error", and the next card crash was not failed over.

**Cause.** Closing SQLite deletes the write-ahead log, which has the reserve, and the other writer took the blocks.

**Fix.** With under 16 MiB free, the store keeps that file and its index, as a crash does.

**Test.** `test_controller_restarts_on_a_disk_that_another_program_keeps_full`.

**Cost (open).** As after a crash, `metadata.db-wal` and `-shm` must be deleted before a backup is restored, which an independent test showed (`test_backup_is_restored_after_a_stop_on_a_full_disk` is expected to fail). Invalidating the log after its last checkpoint was not tried.

**Rejected.** Always keeping the log: SQLite would apply it to a `metadata.db` that is restored from a backup.

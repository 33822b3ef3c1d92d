# A load can turn reset connections into open ones

**Open. Found by** an independent test of the changes to loaded records.

**Symptom.** A cluster with `tcp_closed_timeout_ms=30000` listed reset connections as `29 CLOSE`. They were loaded under the default of 10 s.
One late packet then gave each the established timeout.

**Cause.** `make_loaded_value` takes a replied `CLOSE` above the present close timeout for a connection that has survived a wrong RST.
By reading, a half-closed one of those also gets the established timeout.

**Why it is open.** An open connection that has survived a wrong RST, and has 29 s left, is listed with the same line. A higher threshold, which was not built,
would end such connections after 10 s. A fix needs a mark in the listing. Restoring the settings before the load avoids the bug.

**Test.** `RecordLifetimeTest.reset_connection_listed_under_a_longer_close_timeout_stays_closed` is expected to fail.

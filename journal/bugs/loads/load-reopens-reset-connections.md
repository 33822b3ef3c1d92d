# A load turned reset connections into open ones

**Found by** an independent test of the changes to loaded records.

**Symptom.** A cluster with `tcp_closed_timeout_ms=30000` listed reset connections as `29 CLOSE`. They were loaded under the default of 10 s.
One late packet then gave each the established timeout.

**Cause.** `make_loaded_value` took a replied `CLOSE` above the present close timeout for a connection that has survived a wrong RST. Such a connection with 29 s left had the same line.

**Fix.** The two lines now differ. Only an assured one counts as open, and while the close timeout exceeds 10 s, a closed record is listed without `[ASSURED]`. A new word was rejected, because Linux must still read `-o save`.

**Tests.** `reset_connection_listed_under_a_longer_close_timeout_stays_closed`, `listing_distinguishes_a_wrong_reset_under_a_longer_close_timeout`, `test_reset_connections_stay_closed_under_a_shorter_close_timeout`.

**Cost.** With that setting, `-u ASSURED` selects no reset connection. A listing of Linux or an earlier release cannot say which kind a line is, and still counts as open.

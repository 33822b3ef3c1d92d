# A server's SYN-ACK alone made a loaded `TIME_WAIT` record established

**Found by** an independent test of the changes to loaded records.

**Symptom.** After a load of `9 TIME_WAIT` lines, one SYN-ACK gave each record the established timeout, although the client sent nothing.

**Cause.** A SYN-ACK [restarts a listed closed record](packets-between-loads-keep-closed-record.md). A loaded record has no FIN flags,
so `LAST_ACK` and `TIME_WAIT` counted as open, and an open connection restarts in `ESTABLISHED`.

**Fix.** A record that is listed as closed restarts in `SYN_RECV`, so only its client confirms it.

**Test.** `only_the_client_confirms_the_successor_of_a_loaded_closed_record`.

**Cost.** That SYN-ACK now takes unconfirmed quota, as it does for a loaded `CLOSE`.

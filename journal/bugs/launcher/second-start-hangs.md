# A cluster with `--total-service-cards` did not start a second time

**Found by.** An independent test of the operator's tools.

**Symptom.** After a full stop, every `join` exited with a timeout, and `up` waited for their cards.

**Cause.** `join` took the previous generation's member list for a started cluster, and waited for a leader to raise the timeouts. The leader needed that host's cards.

**Fix.** `/v1/leader` reports `start_phase`, and `join` asks for it. If a started cluster has no leader, `join` also starts its cards first.

**Tests.** `test_whole_cluster_stops_and_starts`.

**Cost.** `join` waits until the controller has stopped listening, for up to 3 s.

**Rejected and failed.** This fix alone would have turned a leaderless cluster into an [empty table](repeated-up-empties-table.md).

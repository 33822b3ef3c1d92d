# `join --no-wait` kept short timeouts

**Found by.** An independent test of the operator's tools.

**Symptom.** A crowded host that joined before the cluster's start left `suspicion_timeout_ms` at 150 instead of 320.

**Cause.** Only a leader can raise the timeouts, and the command had returned before there was one.

**Fix.** The cards carry their host's timeouts in their join requests, and the entry that starts the cluster includes them.

**Tests.** `test_join_without_waiting_raises_the_timeouts`.

**Cost.** One field in the heartbeat, and one table in a card's file. The timeouts are still missed if the cluster starts in the milliseconds between the command's last request and the first heartbeat of its cards.

**Rejected.** A request that a controller keeps would be lost in its restart, or if another controller starts the cluster.

# With etcd, `join` raised the timeouts without the time for an election

**Found by** an independent test of the operator's tools.

**How it showed.** A crowded host raised `suspicion_timeout_ms`, but `max_hold_ms` stayed below the documented value.

**Cause.** Only `up` added the allowance.

**Fix.** `join` and `card add` add it too.

**Test.** `test_join_raises_the_timeouts_with_the_election_allowance`.

**Cost.** None.

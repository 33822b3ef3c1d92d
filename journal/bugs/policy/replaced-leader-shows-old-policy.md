# A replaced leader showed the old policy and settings

**Found by** an independent test of the operator's tools.

**How it showed.** The leader's host was cut off, and another host confirmed a `policy load` and a `settings set`. On the first host, both `show` commands printed the old values and exited with 0. Loading such a backup would undo the change.

**Cause.** A controller leads as long as it wrote the last entry that it knows, and the commands read its local state.

**Fix.** The commands ask for a read barrier: the leader answers only after a store request that started later has found no newer entry.

**Tests.** `tests/cluster/test_stale_reads.py` and `tests/unit/controller/read_barrier_test.cpp`.

**Cost.** One store read per command. The commands fail while the store cannot be read; the HTTP routes without `linearizable=true` still return a controller's own copy.

**Rejected.** Checking `store_problem` leaves over a second in which a replaced leader has not noticed its cut.

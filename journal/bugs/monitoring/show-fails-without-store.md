# `policy show` and `settings show` printed nothing without the store

**Found by** an independent test of the control plane's fixes.

**How it showed.** With etcd's quorum gone, both failed without output, although the running processes had the only copy.

**Cause.** They made only a linearizable read.

**Fix.** If that fails, they print any controller's value, call it unconfirmed, and still exit with 1.

**Test.** `tests/cluster/test_stale_reads.py`.

**Cost.** A script that ignores the exit status may read an outdated value.

# `status` said healthy with most hosts down, or without a controller or etcd member

**Found by** independent tests of the control plane and of the operator's tools.

**How it showed.** 20 s after two of three hosts lost power, every card was `active` and the cluster `healthy`. It was also healthy without one etcd member or controller, although the next host crash was then not failed over.

**Cause.** Health was derived from the log. A leader that may be cut off logs no suspicion, a dead member leaves the log after the retention, and etcd's members are not in it.

**Fix.** `status` always marks a card that has been silent for twice `heartbeat_timeout_ms`, and counts its partitions as degraded, with a blocked repair. It compares the configured controllers with the members, and warns of fewer than three service cards. Each controller reads through each etcd endpoint once a second. The read is linearizable, so a member that runs but is cut off fails it too.

**Test.** `tests/cluster/test_redundancy_health.py`.

**Cost.** One thread and one small read per second, for each controller and etcd member. A cluster whose controller host was removed for good keeps a warning until that host is replaced.

**Not covered.** A missing supervisor has [its own fix](dead-supervisor-is-not-reported.md). A layout that the operator chose, such as one SQLite controller, is not reported; `same_host_partition_count` shows copies that share a host.

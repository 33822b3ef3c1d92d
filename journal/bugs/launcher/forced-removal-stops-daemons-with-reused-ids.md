# The forced removal of a lost host stopped the local daemons

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** While `up` waited for a lost host, `card remove --force --host` was refused, or stopped the new processes of the host on which it ran.

**Cause.** The command matched the members of the earlier start with the local daemons by id alone, and a new start reuses the ids.

**Fix.** A daemon is a member only if its host and role match too.

**Test.** `test_forced_removal_before_a_start_spares_daemons_with_reused_ids`.

**A second lost host.** The removal of the first took effect, but exited with 1, because its last query needed a leader. Any controller now answers it (`test_hosts_are_removed_by_force_one_after_another_before_a_start`).

**Cost.** None.

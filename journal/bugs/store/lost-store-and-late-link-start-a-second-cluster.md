# A first host without its store and its link starts a second cluster

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** The first host rebooted without `metadata.db`, and its link was 6 s late. The rest of its directory was intact. `up` exited with 0 under `healthy`, and 3,000 of 3,000 saved connections got `drop unknown` on that host, in 4 of 4 runs.

**Cause.** `up` raises `start_generation`, so the record of the earlier start no longer applies, and the empty store lists no host to wait for.

**Fix.** That of [an empty disk](isolated-host-starts-a-second-cluster.md): the host rejoins once the link returns. In one rerun of this case, all 3,000 connections were accepted 6 s after `up`.

**Still open.** Until the link returns, the host serves an empty table. Its process files show that no `down` ran, so `up` could wait in this case. That was not tried.

**Test.** None deletes only the store. `test_isolated_host_with_an_empty_disk_rejoins` deletes the whole directory, and `test_isolated_host_with_an_empty_disk_serves_no_empty_table` is expected to fail.

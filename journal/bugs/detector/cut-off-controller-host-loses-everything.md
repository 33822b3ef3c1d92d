# A cut and a reboot of the controller's host lost every connection

What this entry leaves open is now a [documented limit](../../decisions/limits-after-two-failures.md).

**Found by** an independent test of the control plane's fixes.

**How it showed.** Two hosts had 2 + 1 and 2 + 2 cards. The first, with the controller, lost its link and was rebooted 4 s later. All 1,000 connections were lost. With equal hosts, every earlier release did the same.

**Cause.** Two hosts cannot tell a cut from a crash. The controller repaired every partition onto its own host, and the end of each repair dropped the healthy host's copy. There were two twins: a reboot before the repair had ended declared the loss although the retired copy was whole, and `up` started an empty table without waiting for cards that held only retired copies.

**A first fix** required a witness outside the controller's host before it failed over a larger host. That left equal hosts exposed, and [a larger host's crash without a failover](large-host-is-never-failed-over.md).

**Fix.** A step that leaves all live copies on one host keeps the last complete copy of another host as the partition's [backup](../../../docs/protocol.md#backups). When all newer copies are dead, `restore_copy` merges it in place of `declare_loss`. `up` waits for the cards of retired copies and backups. The witness is no longer required. The steps name the backup, so the entries of earlier releases apply as before.

**What is still lost.** The changes during the cut existed only on the rebooted host: its new connections are unknown, and those that it closed, deleted, or denied under a policy that has since been replaced, return. No controller can know whether there were any, so each restored partition counts in `lost_partition_count`. Avoiding that would mean refusing every change while one of two hosts is down.

**Still open: a cut-off host of two suspects the other.** After a cut and after the other host's crash, the controller receives exactly the same messages, namely none. So it cannot both fail over the crash and suspect nobody in the cut, and no fix is possible without a third party. The local evidence that was considered proves nothing either: a direct cable loses its carrier in both cases, a switch port that fails need not lose it, and clients on the controller's host are heard in both. A member on any third host already decides it. Surviving the crash has priority. `cut_off_host_of_two_suspects_no_card` is expected to fail.

**Cost.**

- After such a reboot the partitions wait for the other host, or for its forced removal, even if it has long been off.
- A returning card holds its backups until each partition is back, so its limit on copies paces that return. With 900,000 connections on a busy machine it took 9 s, against 3 s, in one run each; the first run's repair had not ended when the link returned.
- A cut-off host that has a copy of every partition now fails over the other of two hosts even if that is larger. Before, neither host served during such a cut.
- Two new steps and a snapshot field, which earlier releases cannot read.

**Tests.** `test_two_hosts.py` on real processes, `backup_copy_test.cpp` and `two_host_test.cpp`. The former test expected `lost_partition_count=0`, which would hide the undone changes; the new ones check the records.

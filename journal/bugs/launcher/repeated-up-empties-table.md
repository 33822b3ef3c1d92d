# A repeated `up` emptied the table of a running cluster

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by.** Independent tests of the control plane and of the operator's tools.

**Symptom.** `flowring.service` runs `up` at every boot. With SQLite, one reboot of the first host lost every connection, under `healthy` and 0 lost partitions. With etcd, the restarted controllers could never lead, and a later failure left no leader or emptied the table.

**Cause.** `up` always raised `start_generation`, which asserts that every earlier process has stopped. A controller with a generation above the log's never took over, and started a new table as soon as enough cards asked to join.

**Fix.** The controller decides (`StartGuard`). It continues the log's cluster when it hears a member, and records that beside the store. It starts a new table only with proof that every holder of a copy has exited (`ExitProber`). `up` starts its cards after that controller has listened, so that they can take their ids from the member list.

**Tests.** `tests/cluster/test_host_restarts.py`.

**Cost.** `up` listens for 1 s on loopback and 3 s elsewhere, unless it has just generated the key. After a full stop, it waits for hosts that are still off, or for their forced removal. Linux limits ICMP errors to about one a second per destination, so a host with many cards that does not run `join` takes about that long per card. Two limits remain. Some firewalls [look like an exit](../store/firewall-rejection-counts-as-exit.md). And a SQLite host with an empty disk that is also cut off, and has enough cards of its own, cannot tell its start from a first one, and [rejoins later](../store/isolated-host-starts-a-second-cluster.md).

**Rejected and failed.** Letting `up` decide needs the member list, which an etcd member cannot read without the other hosts. Never starting a new generation would make a plain second `up` ignore `--policy` and report every partition as lost. At first, a forced removal during the wait continued the old log. An independent test showed that this ignored `--policy`, and that the ids which `join` had just received collided with the log's. The removal now counts as proof of an exit. A timeout for silent cards is the same bug with a cut link. The first run of the new tests, eight clusters on four cores, failed because healthy cards were failed over as slow; they set `slow_delay_ms` to 10 s until [that bug](../detector/cpu-wait-counts-as-slowness.md) was fixed.

## Finds of an independent test of the fix

- A directory that moved to another host name and address waited for its own old cards. A clean `down` under the old name now counts as proof (`test_stopped_directory_starts_under_another_name_and_address`).
- More relays took the ports of old cards, which then stayed suspected. Those cards now return on other ports (`test_first_host_rejoins_with_more_relays`). `up` still takes the relay count from its own machine.
- If the network worked only after `up` had stopped listening, its ids could collide with the log's. They are now [provisional](../store/isolated-host-starts-a-second-cluster.md).

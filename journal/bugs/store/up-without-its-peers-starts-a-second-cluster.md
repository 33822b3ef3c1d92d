# `up` without `--controller-peers` starts a second cluster

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the launcher's fixes. 09ed483 has it too.

**Symptom.** The first host of three with `--controller-peers` gets an empty disk, and its `up` omits that option. It starts a SQLite cluster without any cut. A card that restarts on another host joins that one. The old table survives.

**Cause.** The host has no record of its peers, and hears no member while it listens, probably because they follow another leader. No fix was tried.

**Test.** `test_up_without_its_controller_peers_starts_no_second_cluster` is expected to fail.

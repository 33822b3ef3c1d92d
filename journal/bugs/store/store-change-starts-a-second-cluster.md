# A change of the store started a second cluster

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** After `down` on the first host, `up --metadata-store etcd` served an empty table under the example policy. The other hosts had no controller for good.

**Cause.** The new store lists no host to wait for. Its members take the relays' ports, so the controller did not hear the running cards either.

**Fix.** Before it changes the store, `up` listens at the earlier ports of the controller and the relays. If another host sends a datagram, or an etcd member of another host answers, it exits with 1.

**Tests.** `test_store_changes_only_after_a_full_stop` and `test_store_does_not_change_beside_running_peers`. Listening alone missed a cluster that has a leader, as an independent test showed.

**Cost.** Such an `up` takes 3 s longer. A host that is also cut off still starts a [second cluster](isolated-host-starts-a-second-cluster.md), as with an empty disk, and does not hear the first one later if the relays' ports have changed.

**Regression.** An independent test showed that a repetition of the changing `up` took its own waiting hosts for the old cluster. It now skips the check (`test_etcd_store_survives_a_start_with_sqlite_and_a_repeated_up`).

**Rejected.** Keeping the relays' ports. The original `up` would choose others on an empty disk, and the further controllers would have the ids of running cards.

**Without the later fixes.** `test_store_does_not_change_beside_running_peers` fails if `up` does not ask the etcd members. `test_etcd_store_survives_a_start_with_sqlite_and_a_repeated_up` fails if a repeated `up` checks again.

**Open.** An independent test restored the first host's disk from before a store change, while the others ran. `up` takes that for a change and exits with 1, because a datagram does not say which store its sender's cluster uses.
No record is lost, and the error names the remedy: an empty directory. No fix was tried. `test_disk_from_before_a_store_change_rejoins` is expected to fail.

# A controller peer kept the etcd data of an earlier member list

**Found by** an independent test of the operator's tools.

**How it showed.** After a full stop and a change of `--controller-peers`, a remaining peer's `join` timed out, or its member never worked and the next host crash was not failed over.

**Cause.** etcd keeps running after a cluster id mismatch, and only a member that exits was replaced.

**Fix.** `join` moves the member's data to `abandoned-store-TIME/` if `host.json` has another member list.

**Test.** `test_peer_gives_up_the_etcd_data_of_another_member_list`.

**Cost.** None.

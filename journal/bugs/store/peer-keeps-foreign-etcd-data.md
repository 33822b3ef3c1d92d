# A controller peer kept the etcd data of an earlier member list

**Found by** an independent test of the operator's tools.

**How it showed.** After a full stop and a change of `--controller-peers`, a remaining peer's `join` timed out, or its member never worked and the next host crash was not failed over.

**Cause.** etcd keeps running after a cluster id mismatch, and only a member that exits was replaced.

**Fix.** `join` moves the member's data to `abandoned-store-TIME/` if it has another member list.

**Regression.** At first the list came only from `host.json`, which a start with SQLite empties. An independent test showed that both peers then gave up valid data. The list is now in `etcd-N/member-list`
(`test_etcd_store_survives_a_start_with_sqlite_and_a_repeated_up`).

**Test.** `test_peer_gives_up_the_etcd_data_of_another_member_list`.

**Cost.** None.

**Without the regression's fix.** `test_etcd_store_survives_a_start_with_sqlite_and_a_repeated_up` fails: a peer moves its valid data away, and its `join` times out.

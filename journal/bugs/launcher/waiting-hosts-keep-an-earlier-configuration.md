# Waiting hosts entered a start with the configuration of an unfinished `up`

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** After `up` was repeated with a higher `--capacity`, a waiting host kept the lower record limit, and the table was full early under `healthy`.
After `up` returned from `--controller-peers` to SQLite, the waiting peers' etcd controllers joined that cluster. When the first host was cut off, each store got its own history.

**Cause.** `join` copies the configuration once. The check of a store change compared only with the last start that had finished.

**Fix.** `up` refuses a higher record limit, or another store, transport or MTU, while it hears a host that waits since an unfinished `up`.
If a peer was cut off during that check, its supervisor stops its controller and etcd member within about a second of hearing the leader.
It does neither that nor a renumbering if its controller belongs to another running cluster, whose leader does not list it.

**Tests.** `test_waiting_host_does_not_keep_a_lower_capacity`, `test_sqlite_does_not_start_beside_waiting_peers` and `test_peers_that_missed_a_start_with_sqlite_stop_their_controllers`.

**Cost.** Such an `up` listens for 3 s, and the waiting hosts must repeat `join`.

**Open.** A waiting host that is cut off during the check keeps its record limit. With `--no-restart`, a cut-off peer [keeps its controller](restart-crashed-fails-on-a-stray-peer.md).

**Failed attempt.** At first only the controller's own answer counted. If the supervisor had just given it a provisional host's new id, it knew no cluster, and stayed. A local card among the leader's members now suffices.

**Rejected.** Restarting the waiting cards with the new configuration: the start can come in between, and they would then hold records.

**Regression.** An independent test of that rule let one crashed card join a mistaken second cluster. Its supervisor then removed the controller and etcd member of the live one.
A controller that answers for another started cluster now always stays. `test_card_that_joins_a_second_cluster_stops_no_live_controller` failed without that.

# A cut-off first host started a second cluster, or chose ids that were in use

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** independent tests of the fix for [a repeated `up`](../launcher/repeated-up-empties-table.md).

**How it showed.** With an empty disk and no link, `up` started an empty cluster. After the link returned, its controller dropped the old cards' messages as foreign, so
they never had a controller again, and `status` said `healthy`. With an intact disk, a late link and another card count, the controller had a card's id, and nothing led.

**Cause.** `up` decided once, after 3 s of silence. No later evidence could change the decision.

**Fix.** The decision stays provisional (`start_conflict.cpp`).

- Cards that start before the cluster runs have provisional ids. Once it runs, `up`, `join` or the supervisor replaces the daemons whose ids belong to another host or role, and removes the host's stale members.
- A controller notes the service cards of another cluster that seek it, reports `second_cluster`, and starts no table beside them. If its own cluster is stopped, or is empty and has no other host,
  the host moves its store aside and restarts. The old cards then restore the store, as after any loss of it.
- A disk from before the other hosts joined, or a firewall that imitates exits, starts the second cluster in the same log. Control messages therefore carry the start generation. Each start's entry lists the earlier starts, with their last versions and the cards whose exit it presumed (`EarlierStart`).
  A controller treats an earlier generation as another cluster if the log lacks it, or if a card of it has later entries or was presumed to have exited. Before, it told them to exit, or stalled behind their log.

**Tests.** `test_isolated_host_with_a_disk_that_lists_no_other_host_rejoins`, `test_isolated_host_with_an_empty_disk_rejoins`, `test_second_cluster_with_connections_is_reported_and_rejoins_on_request`, `test_first_host_rejoins_late_with_another_card_count` and `test_hosts_that_joined_meanwhile_rejoin_late`.

**Cost.** Up to 7 bytes per control message, and about 12 per earlier start and 8 per presumed exit in a snapshot. A process that is left from an earlier start is told to exit 2 s later. A host name in the heartbeats of a service card without a leader. Off loopback, the supervisor of a host with all controllers calls `/v1/leader` once a second.
An independent test showed that connections which the second cluster saved just before that call were lost. The host now stops its interface cards first, and then asks every service card
(`test_connection_that_is_saved_after_the_decision_keeps_the_second_cluster`). That cannot stop an embedded client, so one of those leaves the decision to the operator.

**What cannot be fixed.** With no disk and no link, the host has the same inputs as at a first start, which must succeed. So the second cluster starts, and its own clients find no old record until the link returns (`test_isolated_host_with_an_empty_disk_serves_no_empty_table` is expected to fail).

**Regression.** At first, any card of an earlier generation with records counted. An independent test showed that a host which had been failed over long before then replaced a correct start with its stale log and policy
(`test_host_that_was_failed_over_does_not_replace_a_new_start`). The evidence was then kept by the process that made the start, and only while no other host had service cards.
After a controller restart, a second `up` or a `join`, the old cards were told to exit, and their connections were lost without a report. It is now in the log
(`test_old_table_survives_a_controller_restart_behind_a_rejecting_firewall`, `test_old_table_survives_a_second_cluster_of_several_hosts`).

**Failed attempt.** At first, an embedded client of the second cluster restored the emptied store with the abandoned log, and the host abandoned it again and again. The controller now ignores that generation
(`test_embedded_client_does_not_restore_the_second_cluster`). To undo an abandonment, delete `abandoned-generation` when you restore the store.

**Rejected.** Abandoning the second cluster whatever it holds: one forgotten host of a cluster that was replaced on purpose would then end every connection of its successor. The operator decides that case.

A new cluster id for each start: an old store would then take the running cards of a later start for another cluster.

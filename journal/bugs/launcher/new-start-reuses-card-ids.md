# A new start gave away the ids of waiting or crashed cards

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** After a repeated `up`, two hosts had the same ids and the cluster never started. After a power loss of all hosts, `restart --crashed` started no card and exited with 0, or collided with another host's `join`.

**Cause.** Each `up` allocated ids from the beginning. `restart --crashed` kept those of the earlier start, and took an id on another host for a removal.

**Fix.** The allocation continues after a start that never happened. `restart --crashed` gives new ids to the cards of an earlier start. A card whose provisional id turns out to be another's is replaced.
A controller that has recorded its start, but cannot read the log yet, allocates no ids.

**Tests.** `test_repeated_up_allocates_no_id_of_a_waiting_host` and `test_crashed_cards_get_new_ids_in_a_new_start`.

**Failed attempt.** At first, the supervisor started the cards with their old ids while `restart --crashed` waited for the controller. The command then stopped two serving cards, and partitions were lost.
It now suspends the supervisor's card restarts, and stops no running card (`test_restart_of_crashed_cards_runs_beside_up_and_join`).
An independent test then interrupted the command, and the supervisor used the old ids. It now renumbers too while the controller waits (`test_supervisor_gives_new_ids_after_an_interrupted_restart`).
That caused a regression, which an independent test found: while a controller could not hear the running cluster, one crashed card got a running card's id and replaced that process, which lost connections.
A host with a running member now keeps its ids, a new id is never that of another local daemon, and no start replaces a running process (`test_crashed_card_keeps_its_id_while_its_cluster_runs`).

**A repeated `up` with more cards** still took a waiting host's ids, because the first host's ids always began at 1. `allocated-card-ids` now has the lowest id too. The controllers keep their ids,
and cards that do not fit below those get allocated ones (`test_repeated_up_with_more_cards_takes_no_id_of_a_waiting_host`). If the first host also loses its disk during the wait, the waiting host needs `down` and `join`.

**After the new start,** the supervisor took a card whose id another host had for a removed one. An independent test of the operator's tools found a host that had been cut off during the start and stayed without cards;
a killed `restart --crashed` had the same result. The supervisor now renumbers then too, except for the cards whose removal it has seen
(`test_supervisor_renumbers_only_the_unremoved_cards_of_an_earlier_start`, `test_supervisor_finishes_a_killed_restart_after_the_new_start`).

**Removed cards returned,** as an independent test showed, if their supervisor restarted after their ids were reused, or if their host was cut off during the removal. The log forgot a removed id when any card took it.
It now also keeps the id with its host, until that host uses the id again (`test_removed_cards_stay_stopped_after_a_new_start_and_a_supervisor_crash`, `test_cards_that_were_removed_during_a_cut_stay_stopped_after_a_new_start`).
A marker file would have covered only the first case. Each removed card adds its host's name to the snapshot. A removal that only an earlier release's snapshot or another store has is not in that list.

**A controller peer kept its old id** if it was cut off during a start with another card count, as the same test showed. It could then take the place of the first host's controller, whose next `up` timed out.
Only cards were renumbered after a missed start. The supervisor and `restart --crashed` now also give the controller its id of that start (`test_returning_peer_gets_the_controller_id_of_the_new_start`).
That costs a peer's supervisor up to one call of `/v1/leader` per controller and second. With `--no-restart`, run `restart --crashed` on the peer.

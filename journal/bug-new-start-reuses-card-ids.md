# A new start gave away the ids of waiting or crashed cards

**Found by** an independent test of the operator's tools.

**How it showed.** After a repeated `up`, two hosts had the same ids and the cluster never started. After a power loss of all hosts, `restart --crashed` started no card and exited with 0, or collided with another host's `join`.

**Cause.** Each `up` allocated ids from the beginning. `restart --crashed` kept those of the earlier start, and took an id on another host for a removal.

**Fix.** The allocation continues after a start that never happened. `restart --crashed` gives new ids to the cards of an earlier start. A card whose provisional id turns out to be another's is replaced.
A controller that has recorded its start, but cannot read the log yet, allocates no ids.

**Tests.** `test_repeated_up_allocates_no_id_of_a_waiting_host` and `test_crashed_cards_get_new_ids_in_a_new_start`.

**Cost.** `restart --crashed` also starts a card that another host had removed in the earlier start, if its id has been reused since. The log no longer tells that from a crash.

**Failed attempt.** At first, the supervisor started the cards with their old ids while `restart --crashed` waited for the controller. The command then stopped two serving cards, and partitions were lost.
It now suspends the supervisor's card restarts, and stops no running card (`test_restart_of_crashed_cards_runs_beside_up_and_join`).
An independent test then interrupted the command, and the supervisor used the old ids. It now renumbers too while the controller waits (`test_supervisor_gives_new_ids_after_an_interrupted_restart`).
That caused a regression, which an independent test found: while a controller could not hear the running cluster, one crashed card got a running card's id and replaced that process, which lost connections.
A host with a running member now keeps its ids, a new id is never that of another local daemon, and no start replaces a running process (`test_crashed_card_keeps_its_id_while_its_cluster_runs`).

**Limit.** A repeated `up` that names more cards than before takes the ids of a waiting host. If too few cards then remain for the start, that host needs `down` and `join` (`test_repeated_up_with_more_cards_takes_no_id_of_a_waiting_host` is expected to fail).

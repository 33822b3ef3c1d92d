# A waiting card with a removed card's id was not restarted

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** While `up` waited for other hosts, a new card crashed. It never restarted, so the cluster never had enough cards to start.

**Cause.** The log was still that of the earlier start, in which an operator had removed that id.

**Fix.** Until the start, the log's removals do not apply to a host whose cards all come from the waiting `up` or `join`. The marker `provisional-ids` is empty in that case.

**Test.** `test_waiting_card_with_the_id_of_a_removed_one_restarts`.

**Cost.** None.

# Card ids repeated after a controller restart

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** independent tests of the operator's tools and of the control plane.

**How it showed.** After a removal and a controller restart, `card add` got the removed cards' ids. Their old host started them again, and when the new service cards paused, the old interface cards took their ids: 2,126 partitions were lost. A controller restart before the start gave two hosts the same ids, so the cluster never started.

**Cause.** The next id was a variable of the controller process, restored only from the current members. And `Membership::can_replace` took any joiner with the same id as proof that a silent card was dead.

**Fix.** The cluster state has the highest id that was ever a member or allocated, and an allocation is a command that commits before it returns. Before the start there is no log, so the first controller writes the id to a file, and sends it in its heartbeats to whichever controller starts the cluster. As a second defence, a joiner of another role is always refused, and one of another host is refused until the member is confirmed dead.

**Tests.** `tests/cluster/test_card_ids.py` and `tests/unit/controller/card_id_test.cpp`.

**Cost.** One commit per `join` and `card add`. A card with a hand-written configuration can move to another host only after its exit was observed or it was removed.

**Rejected.** Consulting the waiting joiners before the start misses a host that has its ids but has not started its cards, or is not heard yet.

**Limit.** An id can still be allocated twice if the first controller loses its disk before the start, or is cut off between an allocation and the start. Once the cluster runs, the second card with that id is refused.

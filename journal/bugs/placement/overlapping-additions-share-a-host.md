# Overlapping card additions put both copies on one host

**Found by** an independent test of the control plane.

**Symptom.** On three equal hosts, a second `card add` began 0.5 s after the first. The crash of one host then lost 3,818 to 10,238 of 2 M connections.

**Cause.** The second addition changed the target of a partition that had three copies. `select_surplus_replica` kept the target replica, although the ring
separates that only from the target owner, and it shared a host with the present one.

**Fix.** The copy on another host stays, unless the two that remain are exactly the target. Removal of a replica is the only planned step that reduces the copies.

**Test.** `overlapping_additions_keep_complete_copies_on_two_hosts` checks every partition in each simulated millisecond of twelve overlapping additions.

**Cost.** One more backfill for a partition whose target changes in mid-move.

# Copies shared a host although the 15% bound allowed two

**Found by** an independent comparison of the manual with the promises.

**Symptom.** With 5 + 4 cards, or 5 + 5 after a crash, partitions had both copies on the larger host. Separation needs only 12.5% above the mean.

**Cause.** The planner and the choice of a failed card's substitutes each gave up separation at 10%. Neither reconsidered the other
partitions, so a partition with both copies on small hosts could use capacity that another one needed.

**Fix.** `replica_correction.cpp` runs on every placement, also with cards down. It moves a same-host replica to any other host with capacity,
and frees capacity by moving to the large host the replicas of partitions that have no copy there. The limit is 13%, or what complete separation
needs, up to 14.9%. Where complete separation is impossible, the last 2% are left for the variance of records per partition.

**Tests.** `HostSizeTest` and `HostHistoryTest`, which failed before. Two older assertions described the old rule. `plan_and_check` expected
`2s - 1` same-host partitions within 0.06, and now expects the new fraction within 0.001. `check_placement` now lets a surviving replica move, but only to a host without a copy.

**Cost.** Cards beside a host with most of the weight hold 13% above the mean instead of about 2%. A failure in such a cluster can move a few
replicas of other cards. No format changes.

**Failed attempt.** A planner target of 13% for the small hosts left a card of 3 + 2 with 17.7% more owned partitions after a failure, because the search spreads replicas
only roughly. The target is now lower in small clusters, and the correction adds the rest where a failure promotes the least.

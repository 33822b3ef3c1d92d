# Host separation exceeded the record limit and the 15% bound

**Found by** an independent test of the changes to placement.

**Symptoms.** With 9 + 8 cards and one card of the smaller host down, every new connection was refused from about 99% of `--capacity` on.
With 9 + 7 cards and 100,000 connections, a card held 15.1 to 16.0% more records than the mean.

**Cause.** [An earlier fix](copies-share-a-host-needlessly.md) let placement give a card 13% more partitions than its share, or 14.9% for complete separation.
The record limit still allowed for 12%, in an unrelated constant. And 14.9% left nothing for the variance of the records per partition.

**Fix.** Placement has one limit, `kMaxHeldOverload` of 13%, from which `kRecordLimitHeadroom` is derived: 14%, to allow for whole partitions.

**Test.** `HostSizeTest` and `HostHistoryTest` compare every placement, also with a card down, with the headroom and with 13.5%.
They and `plan_and_check` now expect complete separation up to 13%.

**Cost.** Record limits and full tables are 1.8% larger. A hand-written `record_limit` stands for 1.8% less capacity and quota.
A host with 55.8 to 56.4% of the weight has both copies of up to 1.6% of the partitions: 1.1% with 9 + 7 cards. 5 + 4 stay separated.

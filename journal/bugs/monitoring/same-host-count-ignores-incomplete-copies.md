# `same_host_partition_count` was 0 while one host had the only complete copies

**Found by** an independent test of the control plane.

**Symptom.** A second host joined over a slow link. The first crashed once `status` showed no degraded and no same-host partition, and about 1% of the connections were lost.

**Cause.** `count_same_host_partitions` counted a replica whose backfill had not ended.

**Fix.** It counts the partitions without complete, reachable copies on two hosts. Those under repair are therefore included.

**Test.** `incomplete_copy_on_another_host_separates_nothing`.

**Cost.** None.

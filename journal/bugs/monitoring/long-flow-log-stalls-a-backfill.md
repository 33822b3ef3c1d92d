# A long flow log stalled its card during a backfill

**Found by** the simulator: `--flow-log` seed 640071015 did not converge within 20 s after its faults had ended.

**Cause.** The exporters kept restarting, so one of four partitions had 88 kB of unexported records. A backfill or merge sent a partition's logs in one step, for which that seed charges 46 ms of CPU time.
The owner was suspected, the repair copied the logs again, and so did each rejoin. On real CPUs a step was far shorter, but it could put 2 MiB for each exporter into a stream at once, ahead of the writes that verdicts await.

**Fix.** The logs are sent in steps, like the entries, and still before them. The cursor is a position, so acknowledgements and new records between two steps do not disturb it.
A step sends at least one item of up to 4 KiB.

**Tests.** `backfill_decides_packets_between_the_parts_of_a_log` delayed a packet by over 40 ms before the change, and is the test of the mutation `flow_log_steps`. The other cases of `LongFlowLogTest` count the records after a backfill and a merge.

**Cost.** Each step scans the log up to its cursor. The packet and write paths are unchanged.

**What remains.** The write results of the last `max_hold_ms` (rule 18) still go in one step.

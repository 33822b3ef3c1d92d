# An orphan fragment got timeout instead of drop

`test_fragment_does_not_pass_from_a_denied_device[socket]` failed once on 393c0cb5, among the other cluster tests. It waits for the bridge to count a lone last fragment as `dropped`.

Repeated 44 at a time on 32 CPUs, its steps failed in 3 of 240 runs of that commit, and in 17 of 240 of 8ba53fc8. The bridge had counted the fragment as `timeout`, about when the drop was due. At 24 at a time, 96 runs passed.

**A wrong guess.** The fragment is the bridge's first IP packet, so its request seemed to be marked as re-sent while the session or the device path was set up.

**Cause.** A traced build failed in 1 of 160 runs. The owner already held the first attempt. Then the interface card got no CPU for 173 ms, and the bridge abandoned its session and sent the request again.
The owner gave every re-sent orphan `timeout`, because its first attempt might have completed a datagram whose other fragments were accepted.
An orphan waits for seven eighths of `max_hold_ms`, 5.25 s in this test, so any stall in that time was enough.

**Fix.** A fragment is accepted only after its result is logged. So a re-sent orphan is dropped if the log has no gap, and no result for the datagram's key, since its first attempt.
An evicted one still gets `timeout`, since a refusal promises that the datagram had no effect. Only re-sent packets run new code: one lookup in a hash table.

| Option | Outcome |
|---|---|
| A second attempt that replaces a held first one counts as that | Covers the trace, but not a first attempt that never arrives, or a failover of the owner |
| Drop every orphan | After a lost result, one datagram has `accept` and `drop`. It is the mutation `fragment_lost_result` |
| **Consult the result log** | The three `orphan_is_dropped_*` scenarios failed before, and pass |

The first version dropped the last fragment of an accepted datagram after a declared loss, which left no gap in the result log. 5,000 seeds missed that, and `fragment_is_no_orphan_after_a_declared_loss` shows it.
Adding a gap, as a merge does, timed out ordinary packets that had been decided before, and all four cases of `test_double_crash_loses_only_the_declared_partitions` failed.
Each card now notes when `lost_partition_count` last changed, and only fragments consult that time.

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

## The fix dropped a fragment of a decided datagram

A review found that the premise was too weak. A datagram changes its record when the first fragment's client decides it, which is before any result is logged.
If that client paused before `kPublish`, and the partition moved or failed over, the other client's re-sent fragment got `drop` as an orphan. It had got `timeout` before.
`fragment_is_no_orphan_after_a_move` and `fragment_is_no_orphan_after_a_failover` reproduce this. The seeds' checker accepts any `drop` after the orphan timeout, so only these scenarios detect it.

**Fix.** The owner logs a result without a request when a datagram completes, and asks for the decision once the replica has it. So the log shows every datagram that may have been decided.

| Option | Outcome |
|---|---|
| `drop` only at a card that has been the owner since the first attempt | No write, but a true orphan gets `timeout` after a failover, against `orphan_is_dropped_after_a_failover_of_its_owner`. Not built |
| **Log the completion** | Keeps both promises. Its removal is the mutation `fragment_completion` |

**Cost.** One more replicated write and one more round trip to the replica for each datagram that completes at its owner. Other packets run no new code.
In the simulator, 200 datagrams of a saved connection took a mean of 3.93 ms from their last submission to both verdicts, against 3.74 ms without the write. Real processes were not timed.

**A wrong guess.** The review also expected `drop` for the paused client's first fragment. The owner does give its late `kPublish` that reply, and counts an orphan.
But the client turns the reply into `timeout` if the datagram was accepted, and otherwise keeps the datagram's verdict. Both scenarios showed `timeout` there before the fix.

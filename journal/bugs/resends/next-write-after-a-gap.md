# A packet whose result was lost was dropped by the record of its next write

## Problem

`--embedded` seed 112009905 gave a re-sent ACK `drop invalid`, which no order of the packets explains.

1. The ACK takes its connection from `LAST_ACK` to `TIME_WAIT`. That is a write with a result.
2. A SYN of another ingress reuses the tuple. The ACK's own ingress then sends a SYN-ACK and the final ACK of that handshake.
3. Two failovers and a merge leave an owner that has the last three results, but a gap in the place of the first.

After a gap, a segment is decided only if it is `established` and changes no state, because a lost write of it had that verdict too.
The owner checked this on the **present** record, which was established. But the ACK had a next write, the SYN-ACK, so its verdict came from the record that this write found:
`SYN_SENT`, in which a client's data is invalid. The check and the verdict were about different records.

## Decision

After a gap, a packet without a result gets the verdict that passed the check, or `timeout`. A lookup never writes, so it is exempt.
`revise_decision()` applies this to a held packet too, which used to bypass it with its assigned verdict.

| Option | Why not |
|---|---|
| Check only the record of the next write | It answers a few more packets, but the check for datagrams reads a change time, and a logged record has that on the clock of the card that wrote it |
| `timeout` for every packet with a gap and a next write | A flood that overflows the log would then fail the segments before any FIN under a single failure |

Only re-sent packets pay for it, and a held one searches the index once more.

`last_ack_whose_result_is_gone_is_not_dropped_before_its_next_write` reproduces it with an overflow of the log and one failure. The mutation is `next_write_after_a_gap`.

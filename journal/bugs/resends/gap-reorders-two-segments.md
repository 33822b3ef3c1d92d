# After a gap in the result log, two segments can swap their order

Superseded by [order-dependent-writes.md](../../decisions/order-dependent-writes.md), which fixes it.

Open. `--embedded` seed 124000345 failed on a branch of a3c7868d, as the only one of 6,000. The steps below are read from its trace of verdicts and log entries; no directed scenario confirms them.

1. A connection is in `SYN_SENT`. One ingress submits the client's ACK, P, and then a stray ACK of the server, W. P is dropped as invalid. W is accepted, and marks the record as replied.
2. Another ingress's RST is therefore `established` and not `new`. Its SYN-ACK follows.
3. A cut loses the verdicts of P and W. The partition moves, its new owner crashes, and the old one is suspected. The next owner merges the retired copy, which brings no results.
4. P and W are sent again. Both are `established` and change nothing, so [rule 18](../../../docs/protocol.md#clients) accepts them.

No order explains that: P is accepted only after the SYN-ACK, W acted before the RST, and P precedes W. The effect is that of P being delayed on the wire until after the handshake.
The rule's premise, that missing writes cannot matter for such a segment, is wrong if the record's state has changed since its first attempt.

| Option | Cost |
|---|---|
| Time out every re-sent segment after a gap | A flood overflows the log, so one failure during a flood would fail the pending segments of all saved connections |
| Keep the time of the last change, as datagrams do | Both acknowledgement numbers fill a TCP record's 16 bytes |
| A bit for "a segment changed the handshake's state" | No bit is free in `ESTABLISHED`, and it covers only this pair of packets |
| Let a merge bring results that can only cause timeouts | Covers merges, which is this seed, but not an overflow |

None was built, and the checker is unchanged.

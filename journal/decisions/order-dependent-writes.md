# After a gap, a payload is accepted only if no order-dependent write has followed its first attempt

## Problem

Rule 18 accepted a re-sent TCP or SCTP payload after a gap in the result log if the present record accepts it unchanged. [One seed](../bugs/resends/gap-reorders-two-segments.md) showed that this can
contradict the order of an ingress. `SegmentOrderTest` now shows it in six ways, and the linearizability checker reported a wrong verdict in each: after a merge, an overflow on the owner, one on the replica,
a backfill, on an incomplete owner, and on the tuple's next connection. A first version of four of these tests passed without a fix, because the second attempt cleared the flag that the RST had left, and so timed out.

## What the kind is

Let P be accepted after a gap. If no later packet of its ingress has written, P can take effect now. If a later one, W, has written, one of three things holds:

- W's result is in the log. P is then checked against the record that W found.
- W is no payload. It gets `timeout`, which has no order.
- W is a payload, and is accepted after the gap like P. Its first attempt fixes its position, and P must fit before it.

Only the last case is open, so only the writes of payloads matter. A SYN flood makes none. Of those, the common ones are harmless. They find a record that accepts payloads in both directions, and a payload directly
before them leads to the same state: the ACK that ends a handshake, and those that follow a FIN. P can be placed directly before such a W, wherever it really ran, and nobody sees another state.
`is_order_dependent_write()` is true for all others: a pickup and its first reply, a server's ACK in `SYN_SENT` or one that clears a flag in `SYN_RECV`, the end of a restart, the challenge ACK in `LAST_ACK`, anything on a record with an
authentication header, and every change by an SCTP payload. A test checks the claim for the harmless ones on 500,000 records with random flags.

## The rule

Each copy keeps the time of its partition's last order-dependent write. After a gap, a payload is accepted only if that time precedes its first attempt. The owner sends the time as a stream item of 16 bytes
ahead of such a write, of a backfill and of a merge. An incomplete copy that has not got it from a copy with the whole history assumes a recent write.

A lookup before a harmless W would find W's record. So a lookup that misses a TCP record after a gap now gets `timeout` too. Its ICMP error was dropped before, and still is not forwarded.

| Option | Why not |
|---|---|
| Time out every payload after a gap | One failure during a flood fails the pending segments of all saved connections |
| A change time, a flag or a further state in the record | No room for a time. A flag ends with its record, and the bug also occurs on the tuple's next connection |
| The ingress marks packets that have a pending successor | Every busy connection has those, so the owner still needs the above |
| A hashed time of the last state change by any payload | At 2 M connections a second, each of 65,536 partitions has one about every 15 ms. A finer table must be copied by backfills and merges, and still fills during a long pause of a client |
| A merge brings results | Covers no overflow |
| A flag in the `WriteResult`, instead of an item | Adds a test to every write on both cards |

## What remains

- Two effects of a harmless W's first attempt are no change of state: its acknowledgement number, and the restart of the idle timer. They can precede P's, as if W had been duplicated on the wire. That is the exception that
  [rule 18 already has](resent-packets.md) for segments that only read; removing it takes a write for each ACK. Likewise, P is judged by the present policy, which was active while P was pending.
- If a gap and an order-dependent write of the same partition coincide, that partition's pending payloads time out. While pickup admits many connections, this holds for most partitions. It still takes a gap and a failure.

## Cost

Instructions of `service_card_benchmark` under callgrind, for 500,000 packets and the opening of 20,000 connections, on a shared machine. The steady path is unchanged, and the `TransitionCache` memoizes the test.

| `--profile` | Before | After | For each packet |
|---|---|---|---|
| `first-packets` | 1,864.9 M | 1,869.3 M | +8.7 |
| `short-tcp` | 1,422.2 M | 1,423.1 M | +1.7 |
| `mobile` | 589.3 M | 589.7 M | +0.8 |

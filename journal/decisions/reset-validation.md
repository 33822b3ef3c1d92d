# RST validation across a change of owner

Superseded in part by [A stale RST after a failover, and the two limits of RST validation](reset-limits.md), which replaces "Why the last cases remain", and what closes in the 120 s after a failover.

## Problem

An RST is compared with its receiver's highest acknowledgement number, `max_ack`. Only the owner had it, so a new
owner trusted every RST until it saw an ACK. After a rolling restart, RSTs 500,000 behind or 10^9 ahead ended 20,000 of
20,000 idle connections, and none without the restart. Three more ways to end a live connection needed no move:

- An inexact RST that its receiver challenged (RFC 5961). Only data from the RST's sender undid the close.
- Any RST after a repeated SYN, or after a FIN. Linux checks neither.
- After a failover, one forged ACK of any value, then a matching RST.

## Options

| Option | Outcome |
|---|---|
| Replicate every advance | Every TCP packet would wait for the replica. |
| Replicate the first advance after each write, so that the replica knows whether its number is current | First rejected for its cost, and [built later](#saved-numbers) for two kinds of write. |
| Carry nothing, and let no RST close until an ACK | A stale RST would pass, which Linux drops, and no idle connection could be reset. |
| Carry the numbers in every write, and trust them | Wrong. After 2 GiB the comparison wraps, and the new owner drops the right RST. After 1 GiB it ignores all real ACKs. |
| **Carry them as lower bounds that cannot wrap** | Below. |

## Design

- Every stream entry has `max_ack` and the TCP flags: 8 more bytes. A release already repeated each record that had a
  packet since the backfill, so a planned move is exact with no further entry.
- A promotion clears the flags that say "current". An RST behind the lower bound is still invalid. One that equals it
  at first closed provisionally; now it ends nothing, like any other.
- A number that enters another 512 MiB range is a write: 2.3 a second for a connection of 10 Gbit/s. The sweep could
  not guarantee this, because such a connection wraps in 3.4 s. Within a range the update is an unsigned maximum, so the
  steady path needs no window test any more: 25 instructions with the range check, and 30 before.
- The sweep writes a connection once when it has been idle for 10 s. At the mobile workload's full rate a cold
  connection has a packet every 1.25 s, so that almost never happens there (computed).
- A provisional close is undone by the next segment of either side. A descriptor cannot tell a challenge ACK from an ACK
  that crossed a right RST, but the RST's sender answers the latter with an exact RST.

## Where Linux closes without a check

The first version tracked FINs after such an RST, and returned some records to `ESTABLISHED`. That changed the `ct state`
of 3 in 37,957 random packets (`generate_tcp_flags`, 4,000 flows), where the release had none. Now the record stays in `CLOSE` with Linux's
verdicts, and only keeps the longer timeout: 0 differences. Lossy tuple reuse has 35 in 79,867, and the release 34.
The cost: such a connection leaves the steady path, and if it had no FIN before the RST, only an exact RST or the
timeout ends it.

## Saved numbers

After a crash, an RST that equalled the lower bound closed provisionally, although the failed owner would have dropped it. That
number is no blind guess: it was often the initial sequence number plus 1. `kAcksSaved` now says that the replica's numbers are
current, and the first advance is an awaited write that clears it.

| Writes that set the flag | Writes of a TCP connection | A right RST after a crash closes by its number alone |
|---|---|---|
| None | 6 | Never before the next ACK |
| The sweep's | 6, and 1 more per idle period | If the connection was idle for 10 s and a sweep |
| **Those and the handshake's last** | 7, and 1 more per idle period | Also if no data has been acknowledged yet |
| Every write | One per advance | Always |

The third row costs a sixth more writes per TCP connection, and one replica round trip for its first acknowledgement of data. It
was chosen because the second loses a right RST that the previous version honoured. **The generator never advances a number, so no
benchmark shows this cost.** An advance by zero, such as a keepalive, stays on the steady path; `kExactAgeFlag` would have made it a write.
A FIN clears the flag in its own write, so the ACK of a FIN costs none.

The steady path compares the changed bits with a table entry that the flags select. That added 2 instructions to its 52. The same
entry can replace the test of the steady and dirty flags, which saves 4, and the next section saves 3.

A rollback must clear the flag, because the last reachable card advances numbers without writes.

## An RST after unacknowledged data

An RST up to 65,535 ahead, directly after its sender's segment, closed provisionally. Wrong guess: that Linux also shortens the timeout to
10 s on any RST. Linux 7.3 keeps such a connection for 300 s, so 10 s of silence after a wrong RST was a wrong verdict.

| Option | Outcome |
|---|---|
| End nothing | Every abort with data in flight holds its record for 7,440 s. With lossy tuple reuse, 1,223 of 600,683 packets differ from the kernel |
| A timeout of 300 s | Not built: it still ends a live connection, and a right RST still does not close |
| Keep the segment end in the record | No room, and every request would grow by 4 bytes |
| One bit for "has payload", since silence after unacknowledged data proves the close | Not built: it needs a second steady kind, and trusts any number in the window |
| **The parser keeps recent segment ends, and gives a matching RST its own kind** | 188 differences; 292 before |

The cache costs 6 ns per TCP frame (parser alone, 1 M flows, alternating: 6.4, 7.0, 6.8 ns without and 12.2, 12.9, 14.0 with), and 1 MiB
per client. At 5 M frames/s, an RST 100 us after its data misses 0.4% of the time, and after 1 ms 4% (computed). Programs that submit descriptors
get the first row unless they set the kind. None of the 71 TCP connections of the conformance captures needs the rule.

- The first version kept the last segment's end. A retransmission then made a stale RST look right, so it keeps the highest.
- It first stored the end XOR the hash in 4 bytes. One in 256 colliding entries then looked like a later segment. A handshake packet
  always overwrites, because a FIN before it gave 4 differences in 284,766 packets.
- It first also required the record's last packet to be in the RST's direction, as Linux does. A failover lost that flag, and caused 133 of
  210 differing flows. Without the flag it causes none, and a right RST closes within 64 KiB of a lower bound too.
- Linux 7.3 keeps `SYN_RECV` on a server's RST that is not at the end of its SYN-ACK. That gave 197 differences in 284,766 packets with random
  flags, and the same cache removes them all.
- A later guest with Linux 7.3.0 closed on that RST again, as the first one had, and 19 of 4,000 flows differed, all by it. Staying in `SYN_RECV` was kept, because a
  wrong RST then ends nothing. The random flows now give such an RST its right number, so the comparison holds on both kernels.

## The remaining differences

30,000 flows with lossy tuple reuse, by each flow's first difference. All their RSTs are right.

| Flows | Cause |
|---|---|
| 109 | The RST closes here and not in Linux, so the next SYN is `new` and not `established`. In about 75, its receiver acknowledged data that the generator lost before the firewall; in the others the RST follows an older or opposite segment |
| 16 | Linux drops the RST, because a lost handshake left it with the previous connection's numbers. Here it passes |
| 3 | The same, after an earlier RST that closed only here |

Before an RST at the segment end was exempt from the test for staleness, the 16 were dropped here too, and so were 4 that Linux passes: a late ACK of
the previous connection had raised `max_ack`.

## What cannot be verified later

Remembering an unverified RST until an ACK confirms its number gains nothing. After a right RST the receiver is silent, or its crossing ACK draws
an exact RST. An equal ACK can also be the challenge of a live connection whose data arrived after the RST. Any shorter timeout ends some idle connection.

## Why the last cases remain

- **A late duplicate after a failover.** The new owner sees an ACK of number D, then an RST of number D. Either D is current and the RST is right, or the failed owner
  saw a later ACK. The two histories differ only in a packet that no second card knows of, so only a write for each advance separates them. Distrusting every ACK for a
  segment lifetime after a failover would leave each right RST of those two minutes unverified, to avoid one wrong number in 2^32. A blind RST has that chance without a failover too.
- **A forged ACK.** Linux ignores an ACK of data that it has not seen, because it has both numbers of each segment and a window per direction. That needs 4 more bytes per
  request and 8 or more per record, and a slot of 32 bytes is full. A limit on each advance does not help: the forger then sends more ACKs. In Linux the same sender needs three packets (FIN, RST, SYN).
  So this case is inherent in a descriptor with one number, but not in a replicated table. It is a trade-off of cost, and closing it would cost a forger only one more packet.

## A deletion that is sent again

Its first attempt may have deleted the record, so it always reported one. A replica erases an entry when the tombstone arrives, so no tombstone is
left to ask. Keeping one with a nonce for twice `max_hold_ms` on both copies would still fail when the tuple is reused meanwhile, and no caller
needs it: `conntrack -D` counts what it has listed. The verdict now says only what is known: (accept, unknown) if that attempt found no record.

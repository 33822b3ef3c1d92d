# RST validation across a change of owner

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
| Replicate the first advance after each write, so that the replica knows whether its number is current | Not built: one more awaited write per connection and per idle period. It only tells an RST with exactly an old number from a right one, and guessing either takes 32 bits. |
| Carry nothing, and let no RST close until an ACK | A stale RST would pass, which Linux drops, and no idle connection could be reset. |
| Carry the numbers in every write, and trust them | Wrong. After 2 GiB the comparison wraps, and the new owner drops the right RST. After 1 GiB it ignores all real ACKs. |
| **Carry them as lower bounds that cannot wrap** | Below. |

## Design

- Every stream entry has `max_ack` and the TCP flags: 8 more bytes. A release already repeated each record that had a
  packet since the backfill, so a planned move is exact with no further entry.
- A promotion clears the flags that say "current". An RST behind the lower bound is still invalid. One that equals it
  closes provisionally, and any other is forwarded and ends nothing.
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

## What remains

- If the owner crashes and a right RST arrives before the next ACK, its number is unknown to every surviving card. The
  record stays until another RST or its timeout.
- Linux closes on an inexact RST only if it is at the end of its sender's last segment, which a descriptor does not have.
  With a third of all RSTs 3,000 ahead and no data, 142 of 44,000 packets differ (184 in the release).
- After a crash, an RST that equals the replicated lower bound closes provisionally, even if the failed owner had a higher
  number and would have dropped it. If neither side sends before the closed record expires, the connection is lost. This
  and the first item violate issue 14, which requires that an unverifiable RST ends nothing and that a right one closes.
  The second option above would separate a current number from an old one.
- In the randomized comparison with the kernel, 40 of 190,000 TCP packets differ after failovers, and up to 312 of 400,000
  with lossy tuple reuse.

# A stale RST after a failover, and the two limits of RST validation

## Problem

Three cases were open after [reset-validation-is-inexact.md](../bugs/connections/reset-validation-is-inexact.md). One ended a live connection without a forger,
and is fixed. The other two were said to be unfixable or no worse than Linux, and someone who had not written those arguments checked them.

## A stale RST after a late duplicate: fixed

The new owner trusted a number once an ACK had confirmed it, but that ACK can be a duplicate. A stale RST was sent before the ACK that made it stale, and so before
the failover. It therefore arrives within TCP's maximum segment lifetime. **For 120 s after a failover that may have lost a number, no RST is verified.**

| Choice | Why |
|---|---|
| A flag in the record, not only a time in the partition | Connections that open after the failover, and those with saved numbers, are unaffected |
| The flag ends 120 s after the card became the owner | A record has no room for a time. A move can restart the 120 s, which is safe. Each reader clears the flag, so it costs no write |
| An RST at the segment end is not verified either | A client that has seen only a retransmission has an old end. Trusting it would leave the same bug by a longer path |
| No flag in a handshake | No number advances there. A first version set it, so one failover could have cost a connection its saved numbers |
| An ACK is still needed afterwards | The lower bound is often the initial number plus 1, which is no blind guess |

The price is that more right RSTs close nothing. Of 160,124 packets of 8,000 lossy flows, each with a failover at a random point, 100 differ from Linux;
69 did before, and 43 do without a failover. Nearly all further ones pass as `established`, where Linux has a new connection or none.
If one of 48 cards fails and a fifth of its 3 M connections end by RST in that time, 600,000 records stay for up to two hours (computed).
The packet path gains one flag test for packets that are not steady.

## A right RST after a failover closes nothing: the argument holds

Take two histories in which the replica has the number 1,000. In one the failed owner's last ACK was 2,000, and in the other 3,000. The successor then gets
an RST with 2,000, and nothing else differs. Linux closes in the first and drops the RST in the second, so the successor must err in one. Ways out that were checked:

| Way out | Why not |
|---|---|
| Write each advance | Built twice, and each time it failed saved packets under overload |
| Ask the client for its segment ends | It may have restarted or evicted them, and a program that submits descriptors has none |
| Wait for the receiver | It is silent after a right RST, and after a stale one |
| Give such a record a short timeout | After a stale RST that ends a live idle connection |

The error that is left keeps a record that the policy admitted, for at most its idle timeout. The RST passes, and the tuple can be reused at once.
`right_reset_after_a_failover_passes_and_leaves_the_record_until_its_timeout` and `tuple_is_reusable_after_a_right_reset_that_closed_nothing` test that.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### TCP

- States are those of Linux, with simultaneous open. A SYN in `TIME_WAIT` or after the client's RST
  starts a new connection and gets a new policy check.
- Any other SYN from the client passes as `established`. After the handshake, one with other devices than the record's
  must also pass the policy as `ct state new`, and gives the record its devices; an open
  connection takes them only at the end of the new handshake. If the server answers it with a SYN-ACK,
  the record learns the sequence numbers again. It restarts in `ESTABLISHED` if it was established or
  half-closed, and otherwise in `SYN_RECV`.
- A closed connection accepts late packets until it expires. One that is reset before any reply
  accepts none. A SYN or SYN-ACK that a closed record ignores does not restart its timer.
- Windows are not checked.

#### Resets

An RST on an established connection is compared with the highest acknowledgement number from its receiver:

| Sequence number of the RST | `ct state` | Connection |
|---|---|---|
| Equal | established | Closes |
| Up to 65,535 ahead, and its sender's **segment end** | established | Closes |
| Otherwise ahead, or the segment end | established | Stays open, with its timeout |
| Otherwise behind | invalid | Stays open |

The segment end is the number after all that the sender has sent, as in an abort with data in flight. The bridge,
`replay` and each client that submits frames keep it for their recent segments, in 131,072 entries. A program that submits
descriptors marks such an RST itself.

After a FIN or a repeated SYN every RST passes and the state becomes `CLOSE`, as in Linux. The record keeps its longer timeout
unless the RST closes by this table. One that answers the SYN, or is up to 65,535 ahead after its sender's FIN, gives the
timeout of a closed connection until the next segment of either side. In `SYN_RECV`, a server's RST that this table does
not verify ends nothing if the handshake continues.

A planned move changes none of this. Neither does a failover, if no acknowledgement number has advanced since the handshake,
or since the connection was idle for 10 s and one expiry sweep. Otherwise the new owner has only a lower bound that is up to
512 MiB old, and the next ACK may be a late duplicate. So **for 120 s, TCP's maximum segment lifetime, no RST closes that
connection**. It passes unless it is behind the bound. A further change of owner can restart that time, and a new handshake ends it.
Afterwards an equal number closes once the receiver has sent an ACK to the new owner.

#### Limits of RST validation

Exact validation would need both sequence numbers of every segment on two cards before its verdict. Two cases remain:

| Case | Result | Bound |
|---|---|---|
| A right RST that nothing verifies: after a failover as above, after a second failure during its repair, or after unacknowledged data whose segment end is evicted or not marked | It passes, and the record stays | Until a verified RST, a new handshake or the idle timeout |
| A forged ACK, then an RST with its number from the other side | It closes | The sender knows the tuple, and so has the first case below too |

Linux does the same in these cases, so they are not differences:

- A sender who knows the tuple ends a connection with a FIN or a repeated SYN, any RST and a SYN, or with a FIN in each direction.
- A forged segment in the window, and an RST at its end, close a connection. Here the window is always 64 KiB.
- In a handshake, any RST of the client closes, and so does any before the first reply.
- An SCTP INIT needs no valid tag. A stray one with a new tag makes the opposite direction's data invalid until that
  direction's next heartbeat exchange.

## A forged ACK and an RST: the conclusion holds, one argument does not

Linux 7.3, with an established connection and a sender who knows the tuple. Its numbers are 10^9 off unless stated.

| Forged packets | `be_liberal=1`, the reference | `be_liberal=0` |
|---|---|---|
| ACK; RST with its number | Established, 300 s | Both dropped |
| Data; ACK of it; RST | Established, 300 s | All dropped |
| Data in the window; RST at its end | `CLOSE`, 10 s | `CLOSE`, 10 s |
| FIN or SYN; any RST, both as the client | `CLOSE`, 10 s | Established |
| Those two and a SYN | **The next real segment is dropped** | Established |
| SYN; RST as the server that acknowledges it | `CLOSE`, 10 s | `CLOSE`, 10 s |

"The forger first sends a segment that raises the end" is wrong for Linux, which ignores a segment outside the window. It is right only for a record
with segment ends and no windows. But the reference falls to two blind packets from one side, while the forged ACK needs two from opposite sides. Even strict window
tracking falls to such a pair. So 8 more bytes per record would take nothing from a forger.

The same forged ACK makes a right RST `invalid`, unless it is at its sender's segment end. That too needs the tuple.
`test_blind_sender_ends_a_connection_in_the_kernel_too` and `forged_acknowledgement_verifies_only_a_reset_of_the_other_side_with_its_number` test the bound.

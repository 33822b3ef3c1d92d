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

# Another ingress's earlier write counted as a later packet

**Found by** an independent test of [rule 18](bug-resent-packet-changes-its-result.md), which caused it.

**Symptom.** One client got `accept` for a SYN-ACK or a query. Another submitted the ACK or the reply, and its interface card was killed. Of 1,024 re-sent packets, 4 to 6 were dropped.

**Cause.** A write counted as that of a later packet if its number was less than 2^24 ahead, which holds for one in 256 pairs of ingresses. It could also be up to 4 ms older than the
submission, or much older if a backfill had copied it. The packet was then decided on the state before that write. The simulator's few ingresses have numbers that lie far apart.

**Fix.** That distance counts only for a write that certainly followed the submission, so that the earlier state is a valid one for the packet. Otherwise the distance must be below 1,024.

**Cost.** One in four million pairs of ingresses still has that distance. Only an identity of the ingress would be exact, at 4 more bytes for each request and 8 for each write. That was not built.

**Test.** `earlier_write_of_another_ingress_is_no_later_packet`.

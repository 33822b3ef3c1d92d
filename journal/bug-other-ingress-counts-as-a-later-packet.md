# Another ingress's earlier write counted as a later packet

**Found by** an independent test of [rule 18](bug-resent-packet-changes-its-result.md), which caused it.

**Symptom.** One client got `accept` for a SYN-ACK or a query. Another submitted the ACK or the reply, and its interface card was killed. Of 1,024 re-sent packets, 4 to 6 were dropped.

**Cause.** A write counted as that of a later packet if its number was less than 2^24 ahead, which holds for one in 256 pairs of ingresses. It could also be up to 4 ms older than the
submission, or much older if a backfill had copied it. The packet was then decided on the state before that write. The simulator's few ingresses have numbers that lie far apart.

**Fix.** The distance must be below 1,024, which is 16 batches.

**Failed attempt.** Allowing the old distance for a write that followed the submission still dropped 6 of 1,024 replies in 2 of 5 runs, probably because
[the wait can be overestimated](bug-packet-is-dated-before-its-submission.md).

**What is left.** A datagram that wrote nothing is decided anew after an opposite one that its ingress sent over 16 batches later:
`later_write_of_a_busy_ingress_is_recognized` is expected to fail.

**Cost.** One in four million pairs of ingresses still has that distance. Only an identity of the ingress would be exact, at 4 more bytes for each request and 8 for each write. That was not built.

**Test.** `earlier_write_of_another_ingress_is_no_later_packet`.

**Without the fix.** `earlier_write_of_another_ingress_is_no_later_packet` fails with the distance of 2^24, and with the failed attempt's rule.

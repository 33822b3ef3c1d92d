# Another ingress's earlier write counted as a later packet

**Found by** an independent test of [rule 18](resent-packet-changes-its-result.md), which caused it.

**Symptom.** One client got `accept` for a SYN-ACK or a query. Another submitted the ACK or the reply, and its interface card was killed. Of 1,024 re-sent packets, 4 to 6 were dropped.

**Cause.** A write counted as that of a later packet if its number was less than 2^24 ahead, which holds for one in 256 pairs of ingresses. It could also be up to 4 ms older than the
submission, or much older if a backfill had copied it. The packet was then decided on the state before that write. The simulator's few ingresses have numbers that lie far apart.

**First fix.** The distance had to be below 1,024, which is 16 batches. One in four million pairs of ingresses still had that distance, and a datagram that wrote nothing was decided anew after an opposite one that its ingress had sent over 16 batches later.
An independent test showed that with one paused service card: 25% of the flows got `new`, `established`, `established` for two queries and a reply. It gets none now.

**Failed attempt.** Allowing the old distance for a write that followed the submission still dropped 6 of 1,024 replies in 2 of 5 runs, probably because
[the wait can be overestimated](../connections/packet-is-dated-before-its-submission.md).

**Fix.** Numbers have 64 bits, and the distance may be up to 2^32. The ingresses of one client are further apart. Those of two clients are not with a probability of 2^-32, which is also that of equal flow tags.

**Cost.** 4 more bytes for each request and result, and 8 for each client batch. The wire protocol changes. With [the policy's version](three-seeds-give-a-wrong-udp-verdict.md), a logged result takes 42 bytes instead of 29, so a log of the same size holds a third fewer.

**Tests.** `earlier_write_of_another_ingress_is_no_later_packet`, and `later_write_of_a_busy_ingress_is_recognized`, which was an expected failure.

**Without the first fix.** `earlier_write_of_another_ingress_is_no_later_packet` failed with the distance of 2^24, and with the failed attempt's rule.

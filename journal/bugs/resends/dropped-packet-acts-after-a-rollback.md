# A dropped packet acted after a rollback

**Found by** the simulator, in 2 of about 90,000 seeds: `--flow-log` 611000172 and `--embedded` 630014358, on cbc78b2b.

1. The owner A applies a SYN and its SYN-ACK. Its replica B gets neither write.
2. A is suspected, and B is the last reachable card. Both packets are re-sent to it.
3. The SYN gets `timeout`. The SYN-ACK finds no record and gets `drop/unknown`.
4. B dies, and the rollback brings back the copy of A. The client's next segment is `established`, although no SYN-ACK was forwarded.

**Cause.** With a replica, a re-sent packet that finds nothing writes a tombstone, which overrides its first attempt (rule 6). The last card writes nothing, but still gave that verdict.
Promise 2 excepts a partition with one copy. But the last card is meant to give only the verdicts that the suspected copy would confirm.

**Fix.** The last card drops no re-sent packet that can write. It answers `timeout`, which says that the effect is indeterminate. Neither verdict forwards the packet.
Limiting that to a card that has just become the owner was rejected: after two repairs in a row, the owner is unchanged and an earlier owner's copy still has the attempt.

**What remains.** Re-sent data that the last card accepts may have changed the suspected copy too, if it followed a change that timed out. Its verdict stays, because one host's failure must not fail saved packets. So the promise keeps its exception.

**Test.** `packet_that_may_have_acted_on_the_suspected_owner_is_not_dropped` failed its assertion and the history check. The mutation is `last_card_resent_drop`.

**Cost.** None while a partition has a replica.

# The wait behind a payload counted as idle time

Superseded by [One expiry predicate, on the owner's clock](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Found by** an independent test of [the earlier fix](record-expires-while-packet-waits.md).

**Symptom.** 100 ms before half-open records expired, a card paused, and a client submitted an invalid ACK and then the SYN-ACK of each. 40 to 53 of 100 SYN-ACKs got `drop unknown`.

**Cause.** A packet that had waited behind a payload was dated by its release, because the payload was assumed to have just restarted the timer. An invalid or ignored one restarts none, and a verdict can stay unread for longer than the timeout.

**Fix.** Every packet keeps its submission time. The first case now has 100 of 100 accepted.

**Tests.** `record_does_not_expire_while_its_packet_waits_behind_an_invalid_one`, `record_does_not_expire_while_its_packet_awaits_a_poll_behind_a_payload`.

**Cost.** Released packets share a batch only if they were submitted within 1 ms, so the client sorts those of one poll by submission.

**Failed attempt.** Without the sorting, a saturated cluster had so many small batches that `short_slowdowns_in_a_saturated_cluster_fail_over_no_host` failed in 6 of 6 seeds.

# A packet that was submitted in time was dropped as unknown

Superseded by [one expiry predicate](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Found by** an independent test of [the earlier fix](record-expires-while-packet-waits.md), and by an independent check of client histories.

**Symptoms.**

- A client submitted 100 SYNs with their SYN-ACKs, polled once, and then not for 6 s. Every SYN-ACK got `drop unknown`.
- 400 packets were submitted 60 ms before their expiry while an interface card was paused. Another client's packets followed just after the expiry. Half of the first packets got `drop unknown`.

**Cause.** The record was deleted while the packet waited: by the sweep, which allows only for `max_hold_ms`, or by the later packet. The owner then took the miss for proof that the connection was unknown at the submission.

**Fix.** Each partition keeps the latest expiry time of the records that its owner has deleted, and when that owner took over (`ExpiryHistory`). The last four records that packets have deleted count only for their own flows. A packet that has waited for `suspicion_timeout_ms`, finds no record, and was submitted before that expiry time or over `max_hold_ms` before the takeover,
is refused instead of dropped. It had no effect, so the record has rightly expired, and no verdict is wrong. Both cases now give `refused`, or `timeout` for a re-sent packet.

**Tests.** `record_does_not_expire_while_its_packet_awaits_a_poll`, `waiting_packet_is_not_dropped_after_a_later_one_has_deleted_its_record`, and two tests of a new owner in `RecordExpiryTest`.
`unknown_packet_is_dropped_after_a_polling_gap_without_an_expiry` is the control.

**Cost.** 40 to 120 bytes for each partition. After a wait of over `max_hold_ms`, a packet that deserves `drop` is refused if the sweep has deleted another record of its partition: 2 of 100 in the first case, and most after a gap of seconds on a busy cluster. SYNs and INITs are exempt.

**Failed attempt.** With one expiry time for all flows, a failover timed out a lookup of another flow (seed 11013).

**What remains.** The connection still ends, so the first test's expectation of `accept` is expected to fail. No fix exists for that. A client without a thread sends nothing between two polls,
so for the owner this run equals one without the packet, in which the record must go within 10 s. The later packet likewise needs its verdict while nothing can tell of the earlier one.

- A packet that the policy admits without the record, such as a datagram of the original direction, opens a new connection with `accept new`. Refusing it would keep a rarely polling client from opening any on a busy cluster.
- A packet that has waited for less than `suspicion_timeout_ms` is still dropped if a later one overtakes it. Without that condition, 3 of 4,000 simulator seeds had a refusal without any fault, because two packets at the expiry were dated a few milliseconds apart.
- A new owner does not know of a deletion by a later packet in the last `max_hold_ms`. Allowing for that would refuse every denied packet that waits for a failover.

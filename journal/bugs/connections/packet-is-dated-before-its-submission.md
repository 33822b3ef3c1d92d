# A packet could keep a record that expired just before its submission

Superseded by [one expiry predicate](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Found by** the simulator, whose seed 4680 failed before the fixes of re-sent packets changed the schedules.

**Symptom.** A client with a pending packet had not polled for 20 ms, and submitted a packet 8 ms after its record's expiry. The packet was accepted.

**Cause.** `submit` read no clock. A packet had the time of the client's last tick, and the next tick added up to `suspicion_timeout_ms` to [its wait](record-expires-while-packet-waits.md).

**Fix.** `submit` reads the clock, and a batch takes only packets of one millisecond. The wait is now real time everywhere, also in an embedded card that is not polled.

**Cost.** One clock reading for each call of `submit`, and 4 bytes for each batch.

**Test.** `time_before_its_submission_is_no_wait_of_a_packet` was an expected failure.

## An unread message

**Found by** an independent test of this fix. Without any fault, a reply that was submitted 400 ms after the expiry was accepted.

**Cause.** A standalone client converts the time to its card's clock with a lower bound on that clock. The bound is too low if a message stayed unread: by 1% of the gap, or by all of it after 10 s without another reading.
An interface card, embedded or not, dates its batches to a service card in the same way.

**Fix.** `PeerClock` also keeps an upper bound: a message has been unread at most since the previous poll. A submission is dated by the upper bound. Deadlines and the search for an earlier attempt's result still use the lower one.
A gap of up to 4 ms is not counted, because a process that sleeps between its ticks is woken by the message. The first case now gives `drop policy`.

**Tests.** `unread_message_dates_no_packet_before_its_submission` was an expected failure. `rarely_polling_client_dates_its_packets_within_5_ms`, `unread_reply_dates_no_request_before_its_submission` and `PeerClockTest`.

**Cost.** 2 bytes for each batch. If a message was in fact recent after a long gap, up to that gap of the next batch's time in transit counts as idle time. The wait in the client never does.
A poll that leaves old messages for the next one also leaves the upper bound too low until a recent one is read.

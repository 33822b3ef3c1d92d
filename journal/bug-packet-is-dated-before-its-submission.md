# A packet could keep a record that expired just before its submission

**Found by** the simulator, whose seed 4680 failed before the fixes of re-sent packets changed the schedules.

**Symptom.** A client with a pending packet had not polled for 20 ms, and submitted a packet 8 ms after its record's expiry. The packet was accepted.

**Cause.** `submit` read no clock. A packet had the time of the client's last tick, and the next tick added up to `suspicion_timeout_ms` to [its wait](bug-record-expires-while-packet-waits.md).

**Fix.** `submit` reads the clock, and a batch takes only packets of one millisecond. The wait is now real time everywhere, also in an embedded card that is not polled.

**Cost.** One clock reading for each call of `submit`, and 4 bytes for each batch.

**Test.** `time_before_its_submission_is_no_wait_of_a_packet` was an expected failure.

**Still open.** An independent test of this fix found a second cause. A standalone client converts the time to its card's clock with a reading that is too low
if its message stayed unread: by 1% of the gap, or by all of it after 10 s without another reading. A reply that was submitted 400 ms after the expiry was accepted.
No fix was tried. `unread_message_dates_no_packet_before_its_submission` is expected to fail.

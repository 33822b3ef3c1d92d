# A packet can keep a record that expired just before its submission

**Open. Found by** the simulator, whose seed 4680 failed before the fixes of re-sent packets changed the schedules.

**Symptom.** A client with a pending packet had not polled for 20 ms, and submitted a packet 8 ms after its record's expiry. The packet was accepted.

**Cause.** `submit` reads no clock. A packet has the time of the client's last tick, and the next tick adds up to `suspicion_timeout_ms` to [its wait](bug-record-expires-while-packet-waits.md). The simulator's model is right.

**Why it is open.** Dating the packet at the next poll would end records early. An exact time needs a clock reading for each `submit`, and a new batch for each millisecond. That was not built.

**Test.** `time_before_its_submission_is_no_wait_of_a_packet` is expected to fail.

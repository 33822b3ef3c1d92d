# A client that polled once a second was always refused after an idle period

**Found by** an independent test of the clients.

**Symptom.** After 10 s without packets, a client whose polling interval was at least `max_hold_ms` got
`refused unavailable` for every packet, until it polled faster once.

**Cause.** `PeerClock` forgets its reading after 10 s. A new one is dated by the poll that reads it, so it is a polling
interval too low. A batch's deadline was at most `max_hold_ms` after it, and the card rejected every batch as late.

**Fix.** A poll that reads a rejection after a gap of over half `max_hold_ms` sends one message again, and lasts until its answer, for at most `suspicion_timeout_ms`.
That reading is recent, and the other batches follow with deadlines from it.

**First fix, replaced.** The client added the gap to its deadlines, and to its fences. If the reading was in fact recent, an attempt that timed out could then act up to one polling interval after the promised twice `max_hold_ms`.
Reading the code found that. It also still refused 10,000 of 20,000 packets of a UDP client that submitted 5,000 every 1.2 s, which has none refused now.

**Rejected.**

- Keeping the old reading postpones the refusals by only 100 s, because the allowance for drift is 1%.
- Dating a reading by its arrival needs receive time stamps from every transport, and those of UDP are wall-clock times.

**Tests.** `rarely_polling_client_meets_its_deadline_after_an_idle_period` and `fence_outlasts_the_deadline_of_a_rarely_polling_client` were expected failures.
`poll_after_a_long_gap_awaits_one_answer_for_at_most_a_suspicion_timeout`.

**Cost.** Such a poll takes a round trip: at most 3.1 ms on one busy machine.

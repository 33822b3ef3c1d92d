# A client that polled once a second was always refused after an idle period

**Found by** an independent test of the clients.

**Symptom.** After 10 s without packets, a client whose polling interval was at least `max_hold_ms` got
`refused unavailable` for every packet, until it polled faster once.

**Cause.** `PeerClock` forgets its reading after 10 s. A new one is dated by the poll that reads it, so it is a polling
interval too low. A batch's deadline was at most `max_hold_ms` after it, and the card rejected every batch as late.

**Fix.** The client knows that bound on the error: the gap before the poll. After a rejection that it reads late, it adds the gap to its
deadlines, until it reads a message promptly. The fence of that session lasts longer by as much, so rule 15 holds.

**Rejected.**

- Keeping the old reading postpones the refusals by only 100 s, because the allowance for drift is 1%.
- Dating a reading by its arrival needs receive time stamps from every transport, and those of UDP are wall-clock times.

**Tests.** `rarely_polling_client_meets_its_deadline_after_an_idle_period` was an expected failure.
`fence_outlasts_the_deadline_of_a_rarely_polling_client` covers the fence.

**Cost.** If the reading was in fact recent, an attempt that timed out can act up to one polling interval after the promised twice `max_hold_ms`.
That takes two batches that are each delayed that long. It is an open bug, and the last expectation of the second test is expected to fail.

# A client that polls once a second is always refused after an idle period (open)

**Found by** an independent test of the clients.

**Symptom.** After 10 s without packets, a client whose polling interval is at least `max_hold_ms` gets
`refused unavailable` for every packet, until it polls faster once.

**Cause.** `PeerClock` forgets its reading after 10 s. A new one is dated by the poll that reads it, so it is a polling
interval too low. A batch's deadline is at most `max_hold_ms` after it, and the card rejects every batch as late.

**Options, none built.**

- Keeping the old reading postpones the refusals by only 100 s, because the allowance for drift is 1%.
- A longer deadline would outlast the fence of rule 15.
- Dating a reading by its arrival would fix it. That needs receive time stamps from every transport.

**Test.** `rarely_polling_client_meets_its_deadline_after_an_idle_period` is expected to fail.

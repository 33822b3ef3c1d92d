# Clock drift dates a packet before its record's expiry

Superseded by [one expiry predicate](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Open. Found by** simulator seed 4034 at 5c49562.

**Symptom.** Without a fault, a reply that was submitted 31 ms after its record's expiry was accepted as `established`.

**Cause.** A service card dates a request from the interface card's last reading of its clock. That reading was 4.5 s old, and the clocks' drift made the packet count as 34 ms older. The error is at most 100 ms, at the assumed drift of 1%.
The checker allows only for the age of the client's reading, so it reports the seed.

**Test.** `drift_on_an_idle_link_dates_no_request_before_its_submission` is expected to fail. No estimate from that one reading meets both its expectations, so a fix needs a recent reading or the clocks' rates.

**No fix was built.**

- Adding the drift margin would date waiting packets late instead, and so expire their records early, also with equal clocks.
- Accepting only recent readings costs a round trip after each idle period, which a rarely polling embedded client would never complete.
- Probing idle links would bound the error, at the cost of steady messages between every interface card and every service card.

The error is proportional to the drift: 1 ms at 100 ppm.

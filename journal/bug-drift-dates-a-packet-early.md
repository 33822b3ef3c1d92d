# Clock drift dates a packet before its record's expiry

**Open. Found by** simulator seed 4034 at 5c49562.

**Symptom.** Without a fault, a reply that was submitted 31 ms after its record's expiry was accepted as `established`.

**Cause.** A service card dates a request from the interface card's last reading of its clock. That reading was 4.5 s old, and the clocks' drift made the packet count as 34 ms older. The error is at most 100 ms, at the assumed drift of 1%.
The checker allows only for the age of the client's reading, so it reports the seed.

**No fix was tried.** Adding the drift margin would date waiting packets late instead, and so expire their records early.

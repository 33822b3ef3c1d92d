# A plain `up` started an expired pickup again

**Found by.** An independent test of the operator's tools.

**Symptom.** After `down` during a mid-stream pickup, any later `up` admitted bare ACKs for the whole duration again.

**Cause.** The start kept the stored `tcp_pickup_duration_ms`, which each process times from when it sees it.

**Fix.** A later start clears it, unless `up --set` names it.

**Tests.** `test_up_does_not_resume_a_pickup`.

**Cost.** None.

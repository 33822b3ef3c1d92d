# A repeated fragment renewed its verdict without limit

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the clients and connectors.

**Symptom.** 40 of 40 copies of a middle fragment passed 4 to 12 s after a policy that drops everything was loaded.

**Cause.** Each duplicate inherited the verdict, wrote its record again and was remembered anew.

**Fix.** It also inherits an expiry time, twice `max_hold_ms` after the first fragment.

**Test.** `repeated_fragment_does_not_renew_its_verdict` in `fragment_tracker_test.cpp`.

**Cost.** None.

# A failed request leaked a datagram's verdict, or hid its effect

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of earlier leads.

**Symptom.** After a client was cut off between its read and its deletion, 100 of 100 denied datagrams' fragments took the
previous `accept`. A first fragment that had created a record was `refused`.

**Cause.** The deletion's result was ignored, and a duplicate's refusal replaced the original's verdict.

**Fix.** The deletion is repeated every 50 ms for twice `max_hold_ms`, the default lifetime of the record, and the fragment then
gets `timeout`. A failure never replaces a verdict or a timeout.

**Test.** `failed_deletion_leaves_no_verdict_for_the_next_datagram` and
`refused_duplicate_keeps_the_verdict_of_the_first_fragment` in `fragment_tracker_test.cpp`.

**Cost.** In an outage, such a fragment's result can take four times `max_hold_ms`.

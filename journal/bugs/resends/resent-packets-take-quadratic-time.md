# The re-sent datagrams of one flow took quadratic time

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** an independent test of [rule 18](resent-packet-changes-its-result.md), which caused it.

**Symptom.** An interface card was killed with 60,000 packets of one saved UDP flow pending. The last verdict took 420 to 780 ms, instead of 50 to 60.

**Cause.** Until the replica has the fence, each re-sent packet is a write (rule 15). Each logged a result, and each later one searched them all.

**Fix.** A write that changes nothing logs a result only for a packet that is in flight alone.

**Cost.** After a second failure, a merge can leave such a packet with an indeterminate result, and so with `timeout`.

**Test.** `resent_datagrams_of_a_saved_flow_log_no_results`.

**Without the fix.** The test fails.

# The manual disagreed with itself on second attempts

**Found by** a comparison of the promises in the manual and the headers.

**Symptom.** `client.md` and rule 15 said that no attempt acts after its verdict, whereas `guarantees.md` excepted partitions with fewer than two copies. `client.h` promised
submission order without exception, whereas `guarantees.md` excepted re-sent packets and later fragments.

**Cause.** Each page was written with a different fix.

**Fix.** All name the exceptions for fewer than two copies and for later fragments. That for the order of re-sent packets is gone, because of [rule 18](../resends/resent-packet-changes-its-result.md).

**Test.** None checks the text. The simulator's history check requires a re-sent packet to act in order.

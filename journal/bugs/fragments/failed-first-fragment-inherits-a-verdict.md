# A first fragment that timed out was reported as accepted

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent check of recorded client histories.

**Symptom.** A datagram was spread over two clients, and a policy load then denied it. The next datagram with its identifier arrived in reverse
order while the interface card was paused, and its first fragment got `accept new`.

**Cause.** It counted as a duplicate of the older first fragment, and a duplicate's failure kept the original's verdict.

**Fix.** That holds only while the original has no result.

**Test.** `failed_first_fragment_inherits_no_verdict_that_was_returned`.

**Cost.** If a late duplicate of a first fragment fails, the fragments that follow it can get that failure.

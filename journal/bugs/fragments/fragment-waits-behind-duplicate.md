# A fragment waited behind a duplicate until its datagram was lost

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the fragment fixes, which had caused it. No release has it.

**Symptom.** One client got fragments 0, 1 and 3. Another got a duplicate of 1, and then 2, which waited 476 ms. Fragment 3 was dropped in 100 of 100 datagrams.

**Cause.** A run read its own record only after the preceding run's read had timed out. The next fragment's wait had ended by then.

**Fix.** Behind a run that still waits for its record, a run makes one non-blocking read, and follows only if that finds no verdict.

**Test.** `fragment_does_not_wait_behind_a_duplicate`.

**Cost.** One more request for such a run.

A fragment behind several duplicates is [the case of one run](duplicate-fragment-orphans-the-next.md#in-one-run-with-the-duplicate).

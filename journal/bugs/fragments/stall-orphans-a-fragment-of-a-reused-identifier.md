# A stall orphaned a fragment of a reused identifier

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent check of client histories.

**Symptom.** A datagram was spread over two clients, and passed. A second later the next one with its identifier reached the first client whole, last fragment first.
That client did not poll from 200 to 600 ms, or its only interface card paused. 50 of 50 last fragments got `drop unknown`, and their first ones `accept`.

**Cause.** The last fragment joined the remembered datagram and waited for a record. The new first fragment writes that only after `kMaxReuseDelay`, which the stall pushed past the fragment timeout.

**Fix.** A read that times out is repeated while the next datagram has yet to write its record, if that datagram began within the reuse delay of the read. An older orphan does not wait for it, since it would take the next datagram's verdict.

**Tests.** `reordered_fragment_of_a_reused_identifier_survives_a_stall`, and `old_orphan_does_not_wait_for_the_next_datagram` for the limit.

**Cost.** 8 bytes for each run and each datagram.

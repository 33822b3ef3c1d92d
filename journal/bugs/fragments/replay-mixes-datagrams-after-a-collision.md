# `replay` mixed datagrams after a hash collision

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the clients.

**Symptom.** Two address pairs sent interleaved datagrams with a constant identifier. About half of 12,000 fragments got another datagram's verdict or none, and denied ones were accepted.

**Cause.** `PacketScheduler` kept one datagram in each of 65,536 buckets. After a collision, the replaced datagram's next fragment counted as early, and was attached to the next datagram with its key.

**Fix.** A map has one entry for each exact key. An entry stays while one of its fragments has no verdict, and for 65,536 packets after the latest fragment of an incomplete datagram.

**Tests.** `interleaved_datagrams_of_many_hosts_keep_their_order` failed without the fix. `memory_for_datagrams_does_not_grow_with_the_capture` checks the bound.
The finder's capture has no wrong verdict any more.

**Cost.** One allocation for each fragmented datagram, and about 100 bytes for each entry.

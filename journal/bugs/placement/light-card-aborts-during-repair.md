# A card of low weight exited in every repair

**Found by** an independent test.

**Symptom.** Two cards of weight 1 and one of weight 0.01 held 17 M IPv6 connections. When a large card stopped, the small one exited with
`bad_alloc`, and again after each restart.

**Cause.** The arena reserved 1 GiB and 16 slots per record of the card's limit. As the only possible replica, the card received about 100 times its share.

**Fix.** An allocation that does not fit in the arena comes from the heap. A larger reservation was rejected, because no factor suffices for all
weights and failures. Refusing the copies would leave the records with one.

**Test.** `ArenaTest.allocations_beyond_the_reserved_size_succeed`.

**Cost.** Those tables are not faulted in ahead, and may lack huge pages. The card's host must have the memory for them.

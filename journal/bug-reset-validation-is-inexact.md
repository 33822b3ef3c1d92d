# RST validation was weaker than Linux's

**Found by** an independent audit, and comparisons with the kernel. [reset-validation.md](reset-validation.md) has the earlier designs.

## After a failover: fixed

**Symptom.** A right RST closed nothing until its receiver's next ACK. After a late duplicate of an ACK, a stale RST with that number closed the connection.

**Cause.** Most advances of an acknowledgement number were not replicated, so the new owner had only a lower bound.

**Fix.** Each advance is a write, and its verdict waits for the replica. That replaces the 512 MiB ranges, the saved numbers and the sweep's writes of them.
Nothing cheaper is exact: if an accepted ACK is on one card only, the new owner gets the same packets whether the next RST is right or stale.

**Tests.** `right_reset_closes_after_a_failover`, `right_reset_closes_directly_after_a_crash`, `stale_reset_after_a_failover_and_a_late_duplicate_ends_nothing`.
The simulator's model and `test_tcp_has_the_kernel_verdicts_across_an_owner_change` no longer permit a failover to change a verdict.

**Cost.** An advancing ACK leaves the steady path, sends 48 bytes to the replica and waits for a round trip. One client sent data on 50,000 connections through four service cards, with an advance in every third packet.
In four alternating pairs of runs it reached 7.7, 6.5, 7.6 and 8.5 M packets/s before, and 1.9, 1.7, 1.3 and 11.5 after. The machine was overloaded, and runs without advances varied from 2.2 to 16.6 M, so these show only that the cost can be large.
With an advance in every packet, neither a pause nor a crash of a card failed one. **The generator never advances a number, so no benchmark shows this cost.**

## A forged ACK: open

**Symptom.** A forged ACK of data that was never sent, and an RST with its number, close a connection. Linux ignores that ACK.

**Cause.** A descriptor has the acknowledgement number of a segment, but neither its sequence number nor its length.

**Why no fix is possible with these descriptors.** Take two connections whose clients send 20 segments each, of 60,000 bytes and of 1 byte. Each then sees an ACK of 1,200,000 bytes and an RST with that number.
Their descriptors are equal. The first RST is right and must close; the second follows a forged ACK. A bound on the advance for each segment does not separate them.

**For clients that submit frames,** two designs were examined and not built:

- The client's cache of segment ends could mark an RST beyond its sender's data. If that data passed another client, the cache is stale and a right RST closes nothing, with no fault or forgery. A forger can also evict the entry.
- The record could keep both segment ends. A slot would have 40 bytes, which is 53 per record at 75% load against the promised 48, and each segment with data would be a write.

Either leaves a sender who knows the tuple the FIN, RST and SYN that end the connection in Linux too.

**Test.** `acknowledgement_of_unsent_data_verifies_no_reset` is expected to fail.

# RST validation is weaker than Linux's

Superseded by [reset-limits.md](../../decisions/reset-limits.md), which fixes the stale RST and bounds the other two cases.

**Found by** an independent audit, and comparisons with the kernel. [reset-validation.md](../../decisions/reset-validation.md) has the earlier designs.

## After a failover: open

**Symptom.** A right RST closes nothing until its receiver's next ACK. After a late duplicate of an ACK, a stale RST with that number closes the connection.

**Cause.** Most advances of an acknowledgement number are not replicated, so the new owner has only a lower bound.

**Failed attempt** ([patch](../../experiments/write-for-each-advance.patch)). Each advance was a write, and its verdict waited for the replica. Nothing cheaper is exact: if an accepted ACK is on one card only, the new owner gets the same packets whether the next RST is right or stale.
It removed both symptoms, and a failover changed no verdict in the comparison with the kernel. It was undone, because an independent test with [advancing ACKs](../../experiments/advancing_acks.cpp) in every third packet found two outages:

| Trigger | Saved packets that failed | Before |
|---|---|---|
| A SYN flood congests the links | Over 99%, also after the flood | 8% |
| The path between two service hosts is policed | A third, with no failover | None |

On a quiet machine the attempt's own cost was smaller: one client reached 14, 20 and 21 M packets/s without advances, and 16, 17 and 17 with one in every third packet.

**Second attempt** ([patch](../../experiments/write-advances-until-overload.patch)), after floods got [back-pressure](../admission/flood-delays-writes-of-saved-connections.md) and a narrow path a failover. Each advance was a write until the card was overloaded or its replica 25 ms behind. The record then fell back to a lower bound.
Neither outage returned. But falling back takes one more write of every active record, just when the stream is behind. With the policed path, 799, 0 and 0 saved packets failed in three runs on a busy machine, and two had waits of about 1 s. Without the patch none failed, and none waited over 340 ms.
That backlog grows with the table, which had only 20,000 connections. The patch also leaves the bug after each overload, and was not applied. A further attempt should let one stream item revoke the saved numbers of a whole partition.

**Test.** `right_reset_closes_after_a_failover` and `late_duplicate_after_a_failover_verifies_no_stale_reset` are expected to fail.

## A forged ACK: open

**Symptom.** A forged ACK of data that was never sent, and an RST with its number, close a connection. Linux ignores that ACK.

**Cause.** A descriptor has the acknowledgement number of a segment, but neither its sequence number nor its length.

**Why no fix is possible with these descriptors.** Take two connections whose clients send 20 segments each, of 60,000 bytes and of 1 byte. Each then sees an ACK of 1,200,000 bytes and an RST with that number.
Their descriptors are equal. The first RST is right and must close; the second follows a forged ACK. A bound on the advance for each segment does not separate them.

**For clients that submit frames,** two designs were examined and not built:

- The client's cache of segment ends could mark an RST beyond its sender's data. If that data passed another client, the cache is stale and a right RST closes nothing, with no fault or forgery. A forger can also evict the entry.
- The record could keep both segment ends. A slot would have 40 bytes, which is 53 per record at 75% load against the promised 48, and each segment with data would be a write.

A second review found no gap in this argument. Either leaves a sender who knows the tuple the FIN, RST and SYN that end the connection in Linux too.

**Test.** `acknowledgement_of_unsent_data_verifies_no_reset` is expected to fail.

**In the tests of multiple faults.** `test_repeated_wrong_suspicions_lose_nothing` once kept an established record after a right RST, on a starved machine; 36 further runs did not, nor 36 of the previous build.
The connection's partition had probably failed over again during its repair, which forgets the saved numbers, and the RST's receiver had been silent since. Those tests now report exactly that case as an expected failure.

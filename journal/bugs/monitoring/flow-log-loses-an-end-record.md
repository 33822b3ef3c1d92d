# Failovers in a row lost an end record

Open. The sequence below is fixed, but `simulator --flow-log --seed 730013236` still loses an end record on 4f2e0957 and 1fb01039, as 1 of about 50,000 such seeds. Its deletion times out during four failovers within 70 ms of a partition that was still recovering from a fifth. No card died. The cause is not analysed.

`simulator --flow-log` lost one end record in 1 of 8,000 seeds on df420dc4 (513004638), and in 1 of 14,000 on 393c0cb5 (523009253). No card died. Both traces have these steps:

1. A partition has three copies during a move. Its owner A deletes a connection. The tombstone and the end record reach B, but not C.
2. B is complete, so it erases the entry. It becomes the owner, with the new replica D.
3. The deletion is re-sent and finds nothing, so B writes a tombstone (rule 6), which reaches D ahead of the backfill.
4. B is failed over too. D merges the copy of C, is complete, and asks no other card. Its tombstone overrides the connection of C, whose end record was only on A and B.

A write that precedes the backfill took its flow's records along only if the entry was **unsaved**. That condition assumed that every copy which D could merge has the records of a saved entry.
An empty slot counts as saved, and so does any entry that a replica has received, although a third copy may lack it. The first guess, that a merge took a tombstone without the log, was wrong: a merge sends the log first.

The condition is gone. During a repair, the first write of each key takes the flow's records along, until the backfill has been sent.

The cost applies only with a registered exporter, and only between a repair and its backfill: one decryption and one scan of the partition's unexported records for each written key. Other writes test one condition fewer. It was not measured.

`record_precedes_an_entry_that_overrides_the_merged_copy` failed for an empty slot and for a reused tuple.

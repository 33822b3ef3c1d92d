# One connection's first fragments filled the table

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the clients and connectors.

**Symptom.** 50,000 first fragments a second, on a table at 85% of its capacity, got 41% of other sources' SYNs refused.

**Cause.** The fragment records of saved connections had no limit.

**Fix.** In a nearly full table, a source may create fragment records for an eighth of the remaining room in each record timeout.
That was [too little](full-table-fails-saved-fragments.md), and is now two thirds of the room.

**Test.** `fragment_records_of_one_saved_connection_do_not_fill_the_table`.

**Cost.** Beyond that, the source's spaced fragments get `timeout`. Datagrams that are complete within 2 ms need no record.

**Rejected and remaining.** One quota for all sources would let the flood take it from other saved connections. The sample of
sources renews too slowly for records of 2 s.

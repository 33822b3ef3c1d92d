# A full table failed a saved connection's fragments

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of [the limit on fragment records](first-fragments-fill-table.md), which caused it.

**Symptom.** At the capacity with one card down, a saved connection with 2,500 spaced datagrams a second lost 55% of its fragments, while every new connection was admitted.

**Cause.** A source got an eighth of the room in each record timeout, even if nobody needed the rest.

**Fix.** It gets two thirds. With only that change, a flood of first fragments on such a table got up to 4 of 1,200 other SYNs refused, because its
count restarted while its records remained. The counts are now halved instead, and none was refused in five runs.

**Test.** `fragment_records_of_one_saved_connection_do_not_fill_the_table` bounds the share from both sides.

**Cost.** A flood of first fragments leaves the others about a fifth of a nearly full table's room.

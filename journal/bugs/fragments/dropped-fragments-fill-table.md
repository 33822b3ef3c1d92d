# Dropped fragments made the table nearly full

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the clients and connectors.

**Symptom.** 50,000 denied first fragments a second got 45% of a NAT gateway's new connections `refused table_full`, in a table that was a quarter full.

**Cause.** The records of dropped datagrams were admitted until the table was nearly full. They held it there, where sources with many records are refused.

**Fix.** A card counts those records, and admits them up to an eighth of the room that remains below that point.

**Test.** `dropped_fragments_do_not_make_the_table_nearly_full`.

**Cost.** During such a flood, a spaced fragment of a dropped datagram waits as an orphan, and its reason is `unknown`.

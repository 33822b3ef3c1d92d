# A spoofed flood of fragmented SYNs filled the table

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the clients and connectors.

**Symptom.** 5,000 sources repeated a SYN as a first fragment, 100,000 times a second in all. A fifth of the other SYNs were refused, and
so were a sixth of saved connections' spaced fragments.

**Cause.** The record of an accepted datagram was limited only for its source, and only in a nearly full table.

**Fix.** The records of accepted datagrams that are not `established` are counted by source, by destination and in total, against the room
that remains until the table is nearly full.

**Test.** `fragments_of_a_spoofed_flood_leave_room_for_all_others`.

**Cost.** Beyond its share, a spaced fragment of a new or unanswered connection gets `timeout`. During a flood that includes those to the
flood's destination, and with no heavy address, those of all such connections. In a nearly full table the share is a sixteenth of the capacity.

**Failed attempt.** A source and a destination first had the same limit. An independent test showed that one source then used up its
destination's share, and failed two thirds of the other sources' fragments to it.

## Rewritten and established records

**Found by.** An independent test of this fix. Earlier versions have both.

**Symptom.** One source that repeated its identifiers, or sent first fragments on established connections, still got 97% of a NAT gateway's SYNs refused.

**Cause.** A write to an existing record restarted its timer and was not counted, so the counts decayed while the records stayed. The records of
established connections rightly take the room of new ones, but they also made the gateway a source with too many connections.

**Fix.** A rewrite is counted, and never refused: the record would keep the older verdict. The limit on a source's connections ignores fragment records.

**Test.** `rewritten_fragment_records_keep_counting_for_their_source`, `fragment_records_make_no_source_of_connections_heavy`.

**Cost.** One more count for each partition. A source that reuses identifiers quickly reaches its limit with fewer records.

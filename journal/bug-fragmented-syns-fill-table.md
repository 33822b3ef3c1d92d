# A spoofed flood of fragmented SYNs filled the table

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

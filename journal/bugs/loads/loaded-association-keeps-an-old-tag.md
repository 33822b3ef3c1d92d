# A loaded SCTP record kept the tag of an earlier association

**Found by** an independent comparison of cutovers with the kernel: 9 of 400 loaded flows with a second association had a `drop invalid` that Linux accepts.

**Cause.** Heartbeats replace the tags if a HEARTBEAT and its HEARTBEAT ACK both differ from the record. If the record had learned only one direction's tag
since its load, the other heartbeat could not differ, so the old tag stayed.

**Fix.** A heartbeat that supplies the second tag of a loaded record counts as one that may differ.

**Test.** `heartbeats_replace_the_only_tag_that_a_loaded_record_has_learned`. The first comparison left no script, and was not repeated.

**Cost.** None. A forger still needs a packet in each direction, as in Linux.

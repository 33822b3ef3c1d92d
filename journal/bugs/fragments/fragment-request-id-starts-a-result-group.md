# The bridge lost a verdict, and blocked its flow for ever

**Found by.** An independent test of the clients and connectors. A fix for re-sent packets had caused it; no release has it.

**Symptom.** With fragments and no fault, one flow stopped passing, and SIGTERM did not end the bridge.

**Cause.** A batch stored a fragment request's id like a packet id. If the next packet's id followed it, that packet's `ResultGroup` started with
the request's id. The bridge finds a group's frames by that first id, so it gave the verdict to other frames.

**Fix.** A batch with a fragment request lists its ids, so each of its packets has its own group.

**Test.** `group_never_starts_with_the_id_of_a_fragment_request`.

**Cost.** None in practice: those ids were consecutive only by chance.

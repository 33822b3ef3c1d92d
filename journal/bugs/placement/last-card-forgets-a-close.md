# The last reachable card forgot a close, and then refused it

Superseded by [no write without a replica](../../decisions/no-write-without-a-replica.md): the last card no longer stores changes.

**Found by** a comparison of the manual's exceptions with the promises. An independent review found the refusal.

**Symptom.** While a partition had one copy, a FIN or RST was accepted and a newly denied connection was dropped, but the record stayed. The connection was open again once the other cards returned, or the next policy permitted it.

**Cause.** By design, `answer_without_replica` stored no change, and the policy sweep skipped such a partition.

**First fix.** The policy sweep marks a denied record as expired, which no later policy undoes. The card refused each packet that would change a record's state.
But one host's crash can leave a single card, so a single failure changed the verdicts of saved connections: their FINs and RSTs were refused, and so were the SYN-ACK or first reply of a connection that was saved just before, and the fragments that need a record.

**Fix.** The card accepts these packets and stores the change on its own copy. It refuses only a packet that may open a connection which two cards have not saved.

Only that card's death undoes such a change. The step that adds a replica is a repair, which sends it each changed record before the next verdict. If the card is suspected during that repair, its copy is the newest source of the merge, and the older copy is never read.
Its death is a second failure, after which the rollback counts as a loss. A closed connection is then open until its idle timeout, and a completed handshake is half-open again.

A record's dirty flag is cleared lazily, so it does not say whether a young record is saved. Each partition now keeps the first write number that its replicas had not acknowledged at the end of a term.
The first version compared it with the record's last write. An independent test of it found the ACKs of 523 of 1,000 saved connections refused, whose SYN-ACKs were in flight. It is now compared with the write that opened the connection.

**Tests.** `last_card_accepts_the_fin_of_a_saved_connection`, `close_on_the_last_card_survives_its_suspicion_during_the_repair`, `owner_completes_the_handshake_of_a_saved_connection`, `connection_stays_saved_if_its_syn_ack_was_in_flight`, `unfinished_repair_saves_no_connection`, `last_card_passes_on_the_verdict_of_a_fragment`, `denial_on_the_last_reachable_card_outlasts_its_reversal`.

**Cost.** The manual no longer promises that this card changes no state. A policy load waits until its copy is complete.

**Other keys' openings.** Those write numbers were kept for 16,384 classes of keys, so a saved half-open record counted as unsaved if its class had an opening in flight at the failure.
An independent test measured 0.8% of the handshakes with 500 other SYNs in flight, and 7% with 4,000. The `OpeningLog` now has the flows of a card's last 65,536 openings, in 1 MB, so the answer is exact unless more are in flight
(`connection_stays_saved_if_another_key_of_its_class_was_in_flight`).

**What remains.** `close_on_the_last_card_survives_its_death` is expected to fail. No rule passes it and also accepts the close, because no second card can store that.
A SYN on a closing record, and a SYN-ACK after a SYN on an open one, can start another connection, so even a duplicate is refused. A [packet that timed out can act later](../resends/timed-out-packet-acts-later.md).

# The last reachable card accepted a close that it did not store

**Found by** a comparison of the manual's exceptions with the promises.

**Symptom.** While a partition had one copy, a FIN or RST was accepted and a newly denied connection was dropped, but the record stayed. The connection was open again once the other cards returned, or the next policy permitted it.

**Cause.** By design, `answer_without_replica` stored no change, and the policy sweep skipped such a partition.

**Fix.** The card refuses a closing packet that would change its record, and any packet that would change the state. Its policy sweep marks a denied record as expired, which no later policy undoes.
The simulator's checker and the fault tests no longer permit a forgotten close or denial.

**Rejected.** Storing the close on the one copy releases a verdict that a rollback can undo. Refusing every change also refuses all data after a duplicate SYN, because that data clears a flag.

**Tests.** `last_card_accepts_no_close_until_it_has_a_replica`, `denial_on_the_last_reachable_card_outlasts_its_reversal`, `last_reachable_card_answers_but_changes_nothing`.

**Cost.** No connection closes until a second card is back; its endpoints repeat the FIN, or draw another RST. A policy load waits until the last card's copy is complete.

**What remains.** If the last card dies too, the rollback, which counts as a loss, forgets its marks. A [packet that timed out can act later](bug-timed-out-packet-acts-later.md).

**Open: a refusal after a single failure.** An independent review noted that one host's crash can leave a single card. The FINs and RSTs of saved connections are then refused, against promise 1
(`last_card_accepts_the_fin_of_a_saved_connection`, expected to fail). [This patch](experiments/last-card-stores-closes.patch) accepts the close and stores it on the one copy, which only a rollback undoes.
It passed the simulation's scenarios and the last card's cluster tests. It was not applied, because it breaks the promise that this card changes no state, and had no independent test.

# A local card's join made a client send packets again

**Found by** an independent test of the clients.

**Symptom.** With `prefers_local_cards`, each join of the host's only interface card re-sent about 30 packets, and a
third of them got wrong verdicts.

**Cause.** The join reduces the client's view to the local card and four substitutes. `CardDirectory::replace_view`
abandoned the session of every card that had left the view, with its pending batches. Reading found a twin: in
`card remove`, another card's view without the drained card can overtake that card's last verdicts.

**Fix.** A session with batches outlives its entry in the view, as a draining one, unless its card is suspected or
disappeared without a drain. It is closed at the first tick without batches. Silence or an exit ends it like any other.

**Tests.** `join_of_a_local_card_sends_nothing_twice` and `removal_of_a_drained_card_does_not_overtake_its_verdicts`
failed before. `packets_of_a_removed_card_that_stays_silent_move_to_another` covers the end of the wait.

**Cost.** If a draining card on another host crashes, its packets move after `suspicion_timeout_ms`, even if the
cluster has confirmed the death sooner.

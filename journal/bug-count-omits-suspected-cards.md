# Open: `conntrack -C` is too low while cards are suspected

**Found by** an independent test of the operator's tools.

**Symptom.** With two of four service cards paused, it printed about 830 of 1,000 saved connections and exited with 0. All 1,000 returned with the cards.

**Cause.** It prints the sum of the records that the cards report as their own, and does not check that every partition has an answering, complete owner.

**Test.** `test_count_is_complete_or_fails_while_cards_are_suspected` is expected to fail. No fix was tried.

# `conntrack -C` was too low while cards were suspected

**Found by** an independent test of the operator's tools.

**Symptom.** With two of four service cards paused, it printed about 830 of 1,000 saved connections and exited with 0. All 1,000 returned with the cards.

**Cause.** It printed the sum of the records that the cards report as their own, and did not check that every partition has an answering, complete owner.
`-S` likewise printed zeros for a card that did not answer, because a heartbeat has no verdict counts.

**Fix.** `-C` is a scan, like a listing, in which each complete owner sends only its partitions' counts. So it is also exact during moves. `-S` omits and names a card that does not answer, and exits with 1.
`status` must answer at once, so it says how many partitions its count lacks (`uncounted_partition_count`). Listings and deletions already failed.

**Tests.** `test_count_is_complete_or_fails_while_cards_are_suspected` and `test_status_and_statistics_report_what_they_omit`. `test_count_is_exact_while_cards_join_leave_and_fail` guards the scan.

**Cost.** `-C` takes 30 to 110 ms on up to eight cards, and waits up to 30 s for an owner. It needs an interface card instead of a controller. The scan request has a new flag.

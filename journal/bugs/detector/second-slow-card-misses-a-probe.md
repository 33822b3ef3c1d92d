# The second of two slow cards was failed over for a late probe

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces its rules.

**Found by** `only_one_of_two_slow_cards_is_failed_over`, in 1 of 31 schedules, after results had become larger.

**Cause.** The second card keeps its load, so its packets wait for over `suspicion_timeout_ms`. Such a report leaves a card a quarter of that time to answer a probe, and its duty cycles were longer.

**Fix.** While a slow part is out, a card whose backlog has recurred for over a second gets the whole timeout.

**Cost.** If that card then stops, its failover starts up to three quarters of `suspicion_timeout_ms` later.

# A slow card of two small hosts sheds no load (open)

**Found by** a check of the load shifts on 28 layouts.

**How it shows.** With 4 + 4, 5 + 4 or 4 + 2 + 2 service cards, a card at half speed keeps all its records. It is failed over once packets keep waiting for it.

**Cause.** Every ring that `plan_load_shift` tries exceeds a bound on the records, or on the load after a failover. With 4 + 4 cards, a failed card's load goes to the four cards of the other host, which puts them 9% above the new mean before any shift.

**No fix was tried.** A shift beyond those bounds would break the promise of 15% after a failure.

**Test.** `slow_card_of_two_small_hosts_sheds_load` is expected to fail.

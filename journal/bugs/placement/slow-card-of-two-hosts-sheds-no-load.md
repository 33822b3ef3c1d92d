# A slow card of two small hosts shed no load

In a [new ring with even successors](../../decisions/failover-at-peak.md), each of the 5 + 4 cards sheds some load, and its test passes. Rings that have grown to 5 + 4 were not tried.

**Found by** a check of the load shifts on 28 layouts.

**How it showed.** With 4 + 4, 5 + 4 or 4 + 2 + 2 service cards, a card at half speed kept all its records. It was failed over once packets kept waiting for it.

**Cause.** Every ring that `plan_load_shift` tried exceeded a bound on the records, or on the load after a failover. With 4 + 4 cards, a failed card's load goes to the four cards of the other host, which puts them 9% above the new mean before any shift. Its smallest attempt used half of the allowed excess.

**Fix.** It also tries a quarter and an eighth. The slow card then sheds 6% of its partitions with 4 + 4, and about 11% with 4 + 2 + 2, within the same bounds. More would break the promise of 15% after a failure.

**Cost.** Up to two more rings are planned in the background.

**Still open.** With 5 + 4, host separation already makes the smaller host's cards hold 12.7% above the mean, and a shift may not raise that. Five of six cards that were tried shed nothing. `slow_card_of_two_unequal_hosts_sheds_load` is expected to fail.

**Tests.** `slow_card_of_two_small_hosts_sheds_load` and `slow_card_of_three_small_hosts_sheds_load`.

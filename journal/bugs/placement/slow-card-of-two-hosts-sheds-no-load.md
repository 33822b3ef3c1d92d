# A slow card of two small hosts shed no load

**Found by** a check of the load shifts on 28 layouts.

**How it showed.** With 4 + 4, 5 + 4 or 4 + 2 + 2 service cards, a card at half speed kept all its records. It was failed over once packets kept waiting for it.

**Cause.** Every ring that `plan_load_shift` tried exceeded a bound on the records, or on the load after a failover. With 4 + 4 cards, a failed card's load goes to the four cards of the other host, which puts them 9% above the new mean before any shift. Its smallest attempt used half of the allowed excess.

**Fix.** It also tries a quarter and an eighth. The slow card then sheds 6% of its partitions with 4 + 4, and about 11% with 4 + 2 + 2, within the same bounds. More would break the promise of 15% after a failure.

**Cost.** Up to two more rings are planned in the background.

**With 5 + 4 cards,** host separation already makes the smaller host's cards hold 12.5% above the mean, and a shift could not exceed the current ring's excess. A [new ring with even successors](../../decisions/failover-at-peak.md) passed anyway.
In a ring that had grown from one host, 8 of 9 cards shed nothing: the current ring had 12.60%, and the planned ones that met the other bounds 12.8 to 13.00%.

Where separation puts a card's target above the bound, the bound is now the planner's tolerance of 2% above that target, up to the placement's limit of 13%. The nine cards shed 5 to 27% of their partitions, and no two copies share a host.
A first version with exactly 13% helped only the larger host's cards, because the placement rounds its limit up to whole partitions, which gave 13.001%.

**Tests.** `slow_card_of_two_small_hosts_sheds_load` and `slow_card_of_three_small_hosts_sheds_load`; `slow_card_of_two_unequal_hosts_sheds_load` and `slow_card_of_a_ring_that_grew_to_two_unequal_hosts_sheds_load`.

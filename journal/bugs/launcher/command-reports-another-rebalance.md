# `card add` returned early, or printed another rebalance's figures

The card that was 16% above the mean has since been explained, in [card-above-the-mean.md](../placement/card-above-the-mean.md).

**Found by** code review, and a run on 48 loaded cards in which an addition reported 1.38 shares. That run was not repeated.

| Symptom | Cause | Fix | Test in `rebalance_order_test.cpp` |
|---|---|---|---|
| It reported 36% moved for a share of 17% | The figures began with the rebalance, which an earlier change had started | `RebalanceHistory` records the counters at each change of the plan | `addition_reports_no_moves_from_before_the_join` |
| It reported 9% for 20% | A later rebalance had replaced the figures | It keeps the last 1,024 intervals | `addition_reports_no_later_rebalance` |
| It returned while its card owned nothing | `move_end_version_` outlasted a suspicion of that card | It is reset | `command_awaits_a_card_that_is_suspected_just_after_its_last_move` |
| It returned before its card had all replicas | `has_only_failover_moves` checked only owners | It checks every copy | `command_awaits_all_copies_of_its_card` |

Each test failed without its fix. Moves that run at the same time as a command's own still count in its figures.

**Cost.** After suspicions, a command can return later. For an empty table, the fraction now counts transfers, as it does for records.

**Not reproduced.** One audit saw a card 16% above the mean in records, with idle timeouts of seconds. Placement bounds partitions, not
records. [The 38% during refills](../../decisions/scale-out.md#balance-while-cards-refill) is mostly a mean that counts the empty cards.

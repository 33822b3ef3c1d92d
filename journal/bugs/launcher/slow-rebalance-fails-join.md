# A slow rebalance failed `join`

**Found by** an independent test of the operator's tools.

**How it showed.** `join` exited with 1 after `--timeout`, while its cards served. `flowring.service` would kill them and repeat the same rebalance for ever.

**Cause.** The wait for the rebalance failed like the wait for the cards' admission.

**Fix.** Once the cards are members and `status` shows a rebalance, that timeout is a warning. At first any leader sufficed, and an independent test showed [a `join` that succeeded with only suspected cards](join-succeeds-although-its-cards-are-suspected.md).

**Tests.** `test_join_succeeds_if_only_the_rebalance_outlasts_its_timeout` and `test_join_fails_if_its_cards_reach_only_the_controller`.

**Cost.** `up` and `join` can return before the rebalance has ended.

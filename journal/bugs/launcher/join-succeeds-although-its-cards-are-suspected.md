# `join` succeeded although none of its cards served

**Found by** an independent test of [the fix for a slow rebalance](slow-rebalance-fails-join.md), which had caused it. No release has it.

**How it showed.** A host reached the controller, but not the host with the service cards. `join` warned of a slow rebalance, and exited with 0. Its three cards were suspected, and 1,000 of 1,000 saved packets through its interface card timed out.

**Cause.** `wait_for_rebalance` took every timeout for a slow rebalance, but that wait also lasts while the cards are suspected.

**Fix.** The timeout is a warning only if `status` shows a rebalance.

**Test.** `test_join_fails_if_its_cards_reach_only_the_controller`, which fails without the fix.

**Cost.** None.

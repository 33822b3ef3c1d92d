# `card remove --force` stopped the last copy, and skipped the removal checks

**Found by.** Independent tests of earlier leads and of the operator's tools.

**Symptom.** During a repair, or beside a second such command, it lost 1 to 6% of the connections and exited
with 0. It also ignored the room, counted drained cards as remaining, and with `--host` removed a host's
running replacement when repeated.

**Cause.** `check_forced_removal` was a second, weaker removal check in the command, which read only a member
list and was not serialized. `card restart` of a suspected card had no check at all.

**Fix.** That check is gone. The leader drains a reachable local card first, under its own checks. Before
either command stops a service card, `prepare_card_stop` waits until cards that are reachable and answer a
probe have a complete copy of all its partitions. `--host` stops no reachable card.

**Tests.** `test_concurrent_forced_removals_lose_nothing`,
`test_paused_cards_with_the_last_copies_are_not_stopped`, `test_forced_removal_needs_room`,
`test_forced_removal_does_not_count_drained_cards` and
`test_forced_removal_of_a_host_stops_no_reachable_card`. A dashboard test caused its loss by removing a paused
card with the last copy; it now kills that card first.

**Cost.** Removing a reachable card by force needs a leader and takes a drain's time. To give up the records
of a hung card, the operator kills it.

**Rejected.** Refusing while a partition is degraded: two commands on different hosts pass that check
together.

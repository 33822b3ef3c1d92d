# Fault tests were loosened

**Found by** a review of the tests' history. Each earlier form was run again on the present code.

| Commit | What it changed | The earlier form today | Now |
|---|---|---|---|
| a77e40d | `repairs_that_stall_the_cards_stop_causing_further_repairs`: stalls of 430 ms for 750, and "at most 12 suspicions" for "none after 3 s". Neither the commit nor the journal said so, and the reason is unknown | Passes | Restored. The later form also requires a recovery, and stays as `cluster_recovers_from_repairs_that_stall_the_cards` |
| 5647778 | The embedded `slow_service_card_loses_its_load` got 3 s for 2 | Passes | Restored |
| 3674d7a | Records are scaled only in the tests of copies, because `overload_of_the_network_makes_no_card_slow` failed 6 of 8 seeds | Passes 8 of 8 | That test runs with both scales. The other scenarios under load stay unscaled |
| 1d4b69a | `card_that_stays_slow_returns_after_doubling_delays` got longer delays and less load | Passes, with a worst delay near its limit | Both forms run |
| 1d4b69a | The overloaded network became slower, and suspicions for silence were allowed | Passes | Restored as `uninterrupted_overload_of_a_faster_network_fails_over_no_card` |
| 1d4b69a | Every scenario idles for a second after it has measured its peak | **Fails.** Without that second, a capped host went after 780 ms in 3 of 4 seeds, and packets waited over 1 s | `host_that_is_capped_just_after_an_overload_loses_its_load` is [expected to fail](bug-slow-host-fails-other-hosts-packets.md) |
| b5999ff | Rule 9's scenario and `delayed_expiry_empties_both_copies` use a lone SYN for an established connection; the first also a deletion for an expiry, and one verdict for two | Their setup is impossible: an owner no longer expires a record whose age its replica lacks | `unreplicated_expiry_test.cpp` has both with an established connection. The second keeps every assertion. The first has the earlier schedule and both verdicts, but asserts that the owner keeps the record, and no longer that the packet waits. An attempt to let a retired owner expire the record while the packet waits was dropped: that could outlast `max_hold_ms`, and its record count did not prove an expiry |
| b5999ff | The successor of a suspected owner awaits a backfill only if a replica is retired too | It asserted the wait that this commit removed | Unchanged. `suspected_owner_test.cpp` asserts the verdicts that the wait protected |
| d851f7e | A later fragment may wait once, and once more for each kind of move, in place of twice | Not rerun | Unchanged. It is stricter without a move, and looser only with both, where the wait does restart twice. The manual was changed to say so in the same commit |
| 9d11c1f | The bandwidth test waits until no card is slow | Not rerun | Unchanged. It adds an assertion and removes none, but tolerates a failover that follows the end of the limit |
| 56dfc94 | It narrowed the RSTs that e0db799 had excluded from the comparison with the kernel | Not rerun | Unchanged, because it tightened the test. Two kernel builds disagree on the rest, so no verdict could match both |

The restored storm is a weak bound: in 3 of 4 seeds it reaches 12 suspicions before it ends.

## Other seeds

The scenarios under load run one seed in CI. These are seeds from 1001 on, at dbb87dd.

| Scenario | Failed runs | Kind | Expected failure |
|---|---|---|---|
| `card_with_a_slow_cpu_loses_its_load` | 6 of 64 with a service card, 0 of 64 with an interface card | Packets still wait 69 to 233 ms, 1.5 s after the failover | `backlog_of_any_slow_card_ends_within_1500_ms_of_its_failover`, which forces it with 75% of the peak |
| `much_slower_host_loses_its_load_within_a_second` | 4 of 192, all beside a stalling host | 10 to 700 saved packets fail | `stalls_during_the_failover_of_a_capped_host_fail_no_saved_packet` |
| `two_cards_that_stay_slow_replace_each_other_only_once` | 3 of 64: 1006, 1010, 1046 | After the slow card's return, it or a healthy interface card is suspected for overdue links | None. Slowdowns of 8 to 30 times, of one or two cards, got no healthy card suspected in 48 runs |
| `growth_fails_over_no_card`, with data latency | 0 of 32 | | None: not reproduced |
| The other 53, on seven or eight seeds | 1 of 394 | A capped host goes after 1,145 ms, 3 s after an overload | `host_that_is_capped_just_after_an_overload_loses_its_load` has the same symptom |

Any change to the product gives each scenario another schedule, so one of these kinds can appear in CI's seed.

# What each exception of the old detector prevented

`experiments/old_detector_switches.patch` applies to 0620d2c9, and adds a switch for each rule or exception, which the variable `FLOWRING_OFF` names. Each was switched off alone, for
the related scenarios with their default seed, the controller's unit tests and 200 random seeds. The packets are those that the failed tests' assertions count, and one stands for 100.
One seed per scenario shows what an exception prevents, but not that it prevents nothing. The switches did not run on real processes.

## Slowness

| Switch | Without | Failed tests | Failed saved packets | Failed seeds | One of the tests |
|---|---|---|---|---|---|
| `s_after_stall` | No verdict just after a stall | 1 | 0 | 0 | `two_stalls_below_the_suspicion_timeout_fail_over_no_card` |
| `s_below_share` | A filling card needs a severe backlog | 1 | 0 | 0 | `slow_new_card_is_failed_over_without_its_host` |
| `s_client_link` | An embedded client's own link | 1 | 0 | 0 | `flapping_link_of_the_clients_fails_over_no_service_card` |
| `s_cpu_shortage` | Shared CPU shortage | 2 | 0 | 0 | `cards_that_get_half_of_a_cpu_are_not_suspected` |
| `s_displacement` | A later slow part replaces the earlier | 4 | 146,845 | 0 | `distant_host_replaces_a_part_that_is_out_for_its_rate` |
| `s_distant_reporter` | A distant reporter is ignored | 0 | 0 | 0 |  |
| `s_extended_overload` | Short backlogs prolong an overload | 1 | 0 | 0 | `overload_of_the_network_makes_no_card_slow` |
| `s_failing` | Rule: under 90% of the present rate | 1 | 0 | 0 | `card_that_falls_behind_gradually_is_failed_over_before_packets_fail` |
| `s_far_behind` | Rule: under 2/3 of the peak rate | 4 | 451 | 0 | `card_that_runs_a_twentieth_of_the_time_loses_its_load` |
| `s_filling_host` | A filling card goes alone | 1 | 0 | 0 | `slow_new_card_is_failed_over_without_its_host` |
| `s_follows_failover` | More evidence after a failover | 0 | 0 | 0 |  |
| `s_interface_majority` | Most interface cards are backlogged | 2 | 260 | 0 | `flood_on_closed_records_fails_no_write_of_a_saved_connection` |
| `s_kept_up` | An overload ends when all keep up | 1 | 0 | 0 | `host_that_is_capped_just_after_an_overload_loses_its_load` |
| `s_lease_end` | The wait for a silent card's lease | 1 | 0 | 0 | `wait_for_the_lease_of_a_silent_card_is_no_slowness` |
| `s_majority` | Most service cards are backlogged | 0 | 0 | 0 |  |
| `s_nearly_stopped` | Rule: under a quarter of the present rate | 3 | 0 | 0 | `host_that_is_capped_just_after_an_overload_loses_its_load` |
| `s_one_part` | At most one slow part | 2 | 0 | 0 | `only_one_of_two_slow_cards_is_failed_over` |
| `s_overload` | A quarter of the cards are backlogged | 2 | 0 | 0 | `cards_that_get_half_of_a_cpu_are_not_suspected` |
| `s_path` | Rule: a narrow path | 2 | 54 | 0 | `failover_ends_the_delays_and_refusals_while_the_path_stays_narrow` |
| `s_recent_rate` | The last 50 ms must be slow too | 1 | 0 | 0 | `two_stalls_below_the_suspicion_timeout_fail_over_no_card` |
| `s_recently_slow` | A recently slow card is not spared | 0 | 0 | 0 |  |
| `s_replica_filter` | Owners report only replicas with few packets | 6 | 779,436 | 0 | `card_that_stays_slow_returns_after_doubling_delays` |
| `s_reports_itself` | An interface card that waits for most cards reports itself | 5 | 661,116 | 0 | `much_slower_host_loses_its_load_within_a_second` |
| `s_rest_saturated` | More evidence beside a saturated card | 1 | 0 | 0 | `short_slowdowns_in_a_saturated_cluster_fail_over_no_host` |
| `s_second_slow_probe` | A second slow card has longer for a probe | 0 | 0 | 0 |  |
| `s_slow_explains_link` | A recently slow card explains its links | 0 | 0 | 0 |  |
| `s_sole_interface` | More evidence for a host's only interface card | 1 | 0 | 0 | `only_interface_card_of_a_host_is_failed_over_only_if_it_stays_slow` |
| `s_starting_beside` | More evidence while cards start on the host | 1 | 0 | 0 | `card_is_not_failed_over_while_new_cards_start_on_its_cores` |
| `s_unanswered_load_probe` | Rule: an unanswered load probe | 1 | 52,002 | 0 | `host_whose_inbound_link_nearly_stops_loses_its_load` |

Random seeds have no CPU costs, so none of them needs these rules. Seven of the 29 prevent failed packets, and [the new design](detector-redesign.md) keeps their effect. Most of the others prevent one
needless failover, in the test that was written for them. Six prevent nothing here. Five of those are gone; the one for a recently slow card stays, because real hosts [needed it](slow-parts.md#the-return-of-a-host-that-is-still-slow).

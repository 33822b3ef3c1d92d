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

## Silence and cuts

| Switch | Without | Failed tests | Failed saved packets | Failed seeds | One of the tests |
|---|---|---|---|---|---|
| `q_answering_hosts` | One of several other hosts must answer | 2 | 0 | 0 | `leader_whose_rack_is_cut_from_two_others_suspects_nobody` |
| `q_backoff` | The back-off after a wrong suspicion | 4 | 0 | 0 | `cluster_recovers_from_repairs_that_stall_the_cards` |
| `q_behind_cut` | Reports across a known cut delay no rejoin | 0 | 0 | 0 |  |
| `q_congested_reports` | Reports are withheld on a congested link | 0 | 0 | 0 |  |
| `q_cover_last_copy` | A cut spares a last copy | 2 | 0 | 0 | `cut_leaves_the_only_interface_card_while_its_peer_has_a_last_copy` |
| `q_cover_sole_holder` | A cut spares the side with both copies | 1 | 0 | 0 | `last_copy_does_not_switch_the_sides_of_the_only_two_service_hosts` |
| `q_cover_sole_interface` | A cut spares the only interface card | 1 | 0 | 0 | `cut_leaves_the_only_interface_card_while_its_peer_has_a_last_copy` |
| `q_cut_delays_links` | A cut-off host's failed links wait | 1 | 0 | 0 | `fails_over_no_other_host_and_fails_no_saved_packet` |
| `q_cut_voids_backlogs` | A cut-off host's backlog reports are ignored | 1 | 0 | 0 | `fails_over_no_other_host_and_fails_no_saved_packet` |
| `q_embedded_link` | An embedded card's link has longer | 2 | 0 | 0 | `briefly_starved_link_moves_no_packet_to_a_standalone_card` |
| `q_half_heard` | Half of the cards, to act on silence | 3 | 0 | 0 | `cut_off_host_without_every_partition_suspects_no_card` |
| `q_known_cut` | No back-off across a known cut | 2 | 0 | 0 | `cut_under_light_traffic_fails_no_saved_packet` |
| `q_late_reply_explains_link` | A late probe reply explains a link | 3 | 0 | 0 | `cards_that_wait_long_for_a_cpu_are_not_suspected` |
| `q_many_hosts` | A card that reports many hosts is distrusted | 1 | 0 | 0 | `card_that_reports_many_hosts_gets_no_briefly_stalled_card_suspected` |
| `q_one_way` | Rule: it does not hear the leader | 1 | 0 | 0 | `idle_card_that_cannot_receive_is_suspected` |
| `q_own_cut` | A cut-off leader needs a witness | 3 | 2 | 0 | `controller_that_hears_few_cards_repairs_nothing` |
| `q_own_stall_heartbeats` | The leader's stall restarts the heartbeat timeout | 1 | 0 | 0 | `stalled_controller_suspects_nobody` |
| `q_own_stall_probes` | The leader's stall extends probes | 0 | 0 | 0 |  |
| `q_probed_is_unheard` | A silent probed card counts as unheard | 1 | 0 | 0 | `controller_that_hears_few_cards_repairs_nothing` |
| `q_queueing_delay` | A probe allows for the queueing delay | 1 | 0 | 0 | `probe_deadline_includes_the_queueing_delay` |
| `q_recent_reply` | A recent reply lengthens the next probe | 1 | 0 | 0 | `recurring_stalls_stop_causing_suspicions_until_the_cluster_has_settled` |
| `q_runnable` | A runnable card has longer | 6 | 806 | 0 | `card_that_stops_being_runnable_gets_time_for_its_reply` |
| `q_siblings` | A host fails over in one entry | 2 | 0 | 0 | `crash_of_two_hosts_is_failed_over_at_the_probe_deadline` |
| `q_silent_reporter` | Rule: a reporter that does not answer | 0 | 0 | 0 |  |
| `q_sleeping` | A sleeping card has longer | 0 | 0 | 0 |  |
| `q_stalled_peer_degree` | A link to a stalled card is no evidence | 2 | 0 | 0 | `link_to_a_stalled_card_does_not_switch_the_sides` |
| `q_starved_limit` | A longer stall limit in a starved cluster | 1 | 0 | 0 | `cards_that_wait_long_for_a_cpu_are_not_suspected` |
| `q_third_heard` | A third of the cards, to act on reports | 1 | 0 | 0 | `controller_that_hears_few_cards_repairs_nothing` |

Here the expectation that most could go was wrong. All but five have a test that needs them, and each is only a few lines. The five stay too: the withheld reports and the two extensions
were added for real links and for a real chassis, which these scenarios model poorly, and without the other two a card would go or return later. Only the longer stall limit was replaced.

# Fault tests were loosened

**Found by** a review of the tests' history. Each earlier form was run again on the present code.

| Commit | What it changed | The earlier form today | Now |
|---|---|---|---|
| a77e40d | `repairs_that_stall_the_cards_stop_causing_further_repairs`: stalls of 430 ms for 750, and "at most 12 suspicions" for "none after 3 s". Neither the commit nor the journal said so, and the reason is unknown | Passes | Restored. The later form also requires a recovery, and stays as `cluster_recovers_from_repairs_that_stall_the_cards` |
| 5647778 | The embedded `slow_service_card_loses_its_load` got 3 s for 2 | Passes | Restored |
| 3674d7a | Records are scaled only in the tests of copies, because `overload_of_the_network_makes_no_card_slow` failed 6 of 8 seeds | Passes 8 of 8 | That test runs with both scales. The other scenarios under load stay unscaled |
| 1d4b69a | `card_that_stays_slow_returns_after_doubling_delays` got longer delays and less load | Passes, with a worst delay near its limit | Both forms run |
| 1d4b69a | The overloaded network became slower, and suspicions for silence were allowed | Passes | Restored as `uninterrupted_overload_of_a_faster_network_fails_over_no_card` |
| 1d4b69a | Every scenario idles for a second after it has measured its peak | **Fails.** Without that second, a capped host went after 780 ms in 3 of 4 seeds, and packets waited over 1 s | `host_that_is_capped_just_after_an_overload_loses_its_load` passes since [its fix](../detector/slow-host-fails-other-hosts-packets.md) |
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

## Independent check

A model that wrote none of the changes read every removed or altered line of `tests` from 09ed483, and from e6a34d2, to b3816b5. `bench/faults` did not change. A row rests on reading alone unless it gives a result.

### Weaker at b3816b5

The first two rows, and those of `test_multiple_faults.py`, `test_hosts.py` and `unit_hosts.py`, have been undone since. The others remain.

| File | Change | Judgment |
|---|---|---|
| `linearizability.cpp` | A re-sent FIN or RST may have no effect beside an unordered one of its direction, and may swap `new` and `established` beside any unordered packet | Two new excuses, each with an expected failure in `resend_test.cpp`. Such a packet must otherwise act once, which is stricter |
| `linearizability.cpp` | `may_mix_directions` also holds after `drop policy` | Weaker than at e6a34d2, but not than at 09ed483. No expected failure has this trigger |
| `linearizability.cpp`, `log_monitor.cpp` | A restored backup may undo changes | It needs two dead holders, or one after a declared loss. The monitor classifies the step with the product's `has_rollback_source` |
| `two_host_test.cpp` | `cut_off_smaller_host_suspects_no_card` passed, and is now the expected failure `cut_off_host_of_two_suspects_no_card`. The drain test got another layout | One promise was traded for another: the larger host's crash is now failed over |
| `planner_test.cpp` | Beside a dominant host, the held bound is 13.1%, not 5% | The earlier bound fails with 13.0%. Host separation needs it, the promised 15% holds, and the separation checks are stricter |
| `placement_test.cpp` | A surviving replica may move, to a host without a copy | The earlier form fails at seed 4. Host separation needs it, but this check does not bound the number of moves |
| `test_multiple_faults.py` | With a single card, `check_no_loss` tolerates refusals of a close during the outage | It no longer tolerates a lost close, so availability was traded for a right answer |
| `test_hosts.py` | A forced removal of a running host exits with 0, not 1. The replacement has another address | It still must remove nothing, and now must leave every process running |
| `test_stale_reads.py` | Without a store, `show` prints the unconfirmed value | It still exits with 1, and must say so |
| `test_bridge_environment.py` | The corrupt fragments arrive within 2 ms | A narrower workload. The other case is an expected failure |
| `test_host_restarts.py` | The isolated host with an empty disk must rejoin | The earlier demand stays as the expected failure `test_isolated_host_with_an_empty_disk_serves_no_empty_table` |
| `unit_hosts.py` | `slow_delay_ms` is 10 s | It was set after failures, and hides failovers of healthy cards. Without it, the 28 tests with traffic passed twice, two and three at a time on a busy machine. With 14 at a time and a load average near 80 on 20 CPUs, one of 51 failed, after healthy cards were failed over as slow. The setting stays until [that bug](../detector/cpu-contention-collapses-the-rate.md) is fixed |

### Restored

| File | What was lost | Now |
|---|---|---|
| `suspected_owner_test.cpp` | With the mutation `resent_packet_in_repair`, all 73 scenarios that were run still passed. Random seeds were not tried | `resent_packet_that_changes_nothing_waits_for_the_new_replica` fails with it |
| `cutover_test.cpp` | An RST after the FIN of an unconfirmed pickup | `one_sides_fin_and_reset_do_not_confirm_a_picked_up_connection`. The earlier 240 s lifetime is rightly gone, since that RST now closes |

### Not weaker

| Files | Judgment |
|---|---|
| `tests/audit`, `card_state.cpp`, `test_conformance.py`, `test_failover_sequences.py`, `test_conntrack_load.py`, `test_restart_marker.py`, `relay_test.cpp`, `relayed_stream_test.cpp`, `cluster_key_test.cpp`, `resend_test.cpp`, `embedded_card_test.cpp`, `slow_part_test.cpp`, `wrong_suspicion_test.cpp` | Stricter |
| `connection_model.cpp` | Stricter: a failover changes no state. Its rules for a challenge ACK and for FINs after a wrong RST follow fixes toward Linux, and were not compared with the kernel here. Its excuse for a re-sent duplicate of a challenge ACK has an expected failure, and is narrower than the repetition that 09ed483 allowed |
| `reset_validation_test.cpp`, `tcp_state_test.cpp`, `ready_replica_test.cpp`, `run_mutations.py` | Rightly changed, since each advance is now replicated. The nine removed mutations edited removed code. Seven scenarios detect the new `acknowledgement_write` |
| `unreplicated_expiry_test.cpp` | As strict, together with `protocol_rule_test.cpp`, which keeps the wait. The former detects the mutation `expiry_before_exact_age`, and the latter `dirty_after_repair` |
| `protocol_rule_test.cpp`, `handoff_test.cpp`, `short_request_test.cpp` | Rightly changed: a removed copy causes no re-send, and a client orders the two directions |
| `edge_case_test.cpp`, `unrecorded_change_test.cpp` | Rightly changed: the last card refuses a close that it cannot store |
| `uneven_host_test.cpp` | An expected failure got stalls 300 ms apart, not 500, which its commit does not mention. A run shows that the earlier timing fails too, so nothing is hidden |
| `admission_control_test.cpp` | Rightly changed twice. Inherited records are exempt until their deletion, not for 40 s. A saved connection's fragments may take two thirds of the room, not a quarter, since saved packets precede new connections |
| `record_lifetime_test.cpp`, `packet_parser_test.cpp`, `sizing_test.cpp`, `bridge_test.cpp`, `test_redundancy_health.py` | Rightly changed with their fixes. `bridge_test.cpp` lost the test of a removed class |
| `test_command_order.py`, `test_card_commands.py` | As strict: only the mocks changed, mainly their certificates |
| The other files that lost lines | As strict: removed markers of expected failures, moved fixtures, changed signatures and added cases |

## Second independent check

A model that wrote none of the changes read those to the simulator, its checker, `tests/support` and `bench/faults` from 3b3a56b to d028a65, and the changed tests of re-sent packets.

| Change | Judgment at d028a65 |
|---|---|
| `get_max_dating_error` lets a record outlast its timeout by up to 100 ms | **Weaker than the promise.** It is largest for a flow's first packet on an ingress, although any flow renews the clock reading. Without it, 1 of 4,000 seeds fails: 449, with embedded clients |
| `may_have_lost_result` lets data that has waited for `max_hold_ms` act twice or out of order | **Wider than the known issue,** which is a UDP flow's first datagram, but no weaker than before. Limited to UDP, it fails no further seed of those 4,000 |
| The same function excuses a declared loss or a rollback | Promise 2 excepts those |
| The audit waits up to 25 s until the count equals the listing | Longer than the promised sweep of 10 s. The earlier check was wrong, since a listing omits expired records |
| A restarted interface card closes its sessions | As the daemon does. A run without faults now permits no second attempt |
| The tests of the last reachable card accept closes | Rightly changed with [the fix](../placement/last-card-forgets-a-close.md). The undone close is an expected failure |
| The soak fails no host with over half of the service cards | Such a host is a single failure only up to 55.7% |
| `connection_model.cpp`, the other excuses for re-sent packets, `test_multiple_faults.py`, `unit_hosts.py` | Stricter |

The checker has an older gap: it accepts a record's expiry at any time until the verdict, so it cannot find a record that expires while its packet waits.

**Also weaker, by independent checks of the last changes.**

- `is_overtaken_by_expiry` excuses a refusal more widely than rule 6 needs: it takes the shortest timeout of any state and half of `suspicion_timeout`, accepts any concurrent packet that is not `established`, and includes SYNs. The checker used to accept `drop unknown` for those packets.
- `tables_of_the_default_capacity_fit_in_a_quarter_of_the_memory` has up to 81 MB of slack instead of 21, because it includes the memory check's new terms.
- The second case of `NarrowPathTest` only partly restores "no refusal", and does not reach the rejoin.

## Restored for 0.4.0

| Test | Now |
|---|---|
| The audit's wait for the sweep | The promised 10 s and one heartbeat interval, counted from when the audit stops expiry. It was 25 s from the end of the listing |
| `tables_of_the_default_capacity_fit_in_a_quarter_of_the_memory` | Each card count has its own allowance, with 4 to 9 MB of slack. A second assertion fails if the slack reaches 21 MB |
| The RST that `test_multiple_faults.py` excused after a merge | The excuse is deleted, so every RST must close. It applied to 0 of 1,109 RSTs in six runs, and 36 runs pass without it. Only a rollback still revokes saved numbers, and these tests forbid one |

## The simulator's checks in 0.4.0

| Check | State |
|---|---|
| `is_overtaken_by_expiry` | Deleted in bc9a62a4, since a record outlasts its timeout by `max_hold_ms`. Expiry excuses no refusal. `is_timely_miss` also closes the older gap: a packet that was submitted in time must not be dropped |
| `get_max_dating_error` | Deleted in the same commit. What remains is 0.5% for drift and 1 ms for truncation |
| The allowance for copies in transit | [Measured for each entry](../connections/stale-reset-accepted-after-failover.md), where it was the duration of a move or of a re-sent packet |
| `detect_split_domain` | It excuses only the packets that are pending between the split and the recovery |
| `NarrowPathTest` | "No refusal" cannot hold during the congestion, because [refusing the flood](../admission/flood-delays-writes-of-saved-connections.md) is what saves the other packets. It is asserted from 6 s after the fault, and after the path has recovered. `return_to_a_path_that_stays_narrow_fails_no_saved_packet` now covers the rejoin and the next failover. Its first form expected the same end to be failed over twice, but at 60 kB/s the ends alternate |

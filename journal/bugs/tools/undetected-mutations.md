# Five of 113 mutations went undetected

Open. All five are now detected, but 50 of the 163 were not run for 0.4.0, nearly all of them edits of headers. Every edit applies.

| Mutation | Cause | Now |
|---|---|---|
| `promotion_ahead_of_the_sweep`, `overload_guard` | The script skipped every suite with `Slow` or `Load` in its name | It runs them last, and both are detected |
| `saved_state_of_a_merge` | No test read a merged, unsaved change on the last reachable card | `merge_does_not_save_a_change_that_one_card_had` |
| `domain_is_one_failure` | No test made sure that the leader was in the larger site | `minority_elects_a_leader_after_the_power_loss_of_the_larger_site` |
| `limit_cache_settings` | The test's subscriber was exactly at its limit, so one deletion by the sweep could lift it, and its burst of 10 ms fits in the permitted excess. More partitions and continuous polls did not help | `lower_timeout_lifts_the_limit_before_the_sweep_deletes_the_records`, whose subscriber has 100 times its limit. It fails with the edit in 6 of 6 seeds |

The script now stops each mutation at its first failure. On six CPUs of a busy machine, a detected edit of a source file took about 20 s, an undetected one 2 to 4 minutes, and the first edits of headers 1 to 4 minutes.
That extrapolates to about two hours for all.

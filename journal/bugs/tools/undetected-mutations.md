# Five of 113 mutations went undetected

Open. One still is, and 50 of the 163 were not run for 0.4.0, nearly all of them edits of headers. Every edit applies.

| Mutation | Cause | Now |
|---|---|---|
| `promotion_ahead_of_the_sweep`, `overload_guard` | The script skipped every suite with `Slow` or `Load` in its name | It runs them last, and both are detected |
| `saved_state_of_a_merge` | No test read a merged, unsaved change on the last reachable card | `merge_does_not_save_a_change_that_one_card_had` |
| `domain_is_one_failure` | No test made sure that the leader was in the larger site | `minority_elects_a_leader_after_the_power_loss_of_the_larger_site` |
| `limit_cache_settings` | Unknown. The guess that the sweep deletes the records before the test counts them was not confirmed: a test with continuous polls and 8,192 partitions passed too | Undetected |

The script now stops each mutation at its first failure. On six CPUs of a busy machine, a detected edit of a source file took about 20 s, an undetected one 2 to 4 minutes, and the first edits of headers 1 to 4 minutes.
That extrapolates to about two hours for all.

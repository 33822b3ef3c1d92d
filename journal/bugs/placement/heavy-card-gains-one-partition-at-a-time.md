# A card with most of the weight gained one partition at a time

**Found by** independent tests of the operator's tools and of resource limits.

**Symptom.** `card add --weight 100` beside four cards timed out after 300 s and 50,000 log entries.

**Causes.** Both left only `allow_excess_if_blocked`, which frees one partition per entry.

1. The gain limits followed the weights. The light cards' targets exceed their shares, so they had two copies of slack.
2. When a gain limit refused a backfill, `MovePlanner` skipped the rest of that target run. Those partitions needed the heavy card first, which would have freed the light ones.

**Fix.** `compute_gain_limit` follows the target, and only a pacing limit skips a run.

**Test.** `card_with_most_of_the_weight_gains_many_partitions_per_entry`: 2,803 entries before, and at most 100 now.

**Cost.** The controller examines more runs per entry while a card is at its gain limit.

**Failed attempts.** The first fix alone left 1,154 entries. Adding the target replica before a blocked target owner changed nothing.

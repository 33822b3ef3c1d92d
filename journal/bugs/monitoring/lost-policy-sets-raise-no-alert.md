# `policy_sets_lost` raised no alert

**Found by** an independent test of the operator's tools, by reading.

**Symptom and cause.** `status` and the metrics showed this critical problem, but `examples/prometheus/alerts.yml` had no rule for it.

**Fix.** `FlowringPolicySetsLost`. This costs nothing.

**Test.** `test_each_problem_that_the_metrics_show_has_an_alert` compares the manual's problems with the rules, and failed without the fix. No test makes the alert fire.

The same reader noticed that the command `status` does not print the kinds `not_started` and `no_leader`. It names the cause in its error, as at 09ed483, and the manual now says so.

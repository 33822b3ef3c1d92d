# `join` failed if the cluster could not take its timeouts

**Found by** an independent test of the operator's tools.

**How it showed.** With `dns_timeout_ms=2000`, `join` on a crowded host exited with "must exceed max_hold_ms=2240", also after every reboot of a member.

**Cause.** `raise_timeouts` threw when the leader refused the raised values. A start already ignored the same conflict.

**Fix.** `join` and `card add` warn, and continue with the operator's settings.

**Test.** `test_join_succeeds_if_the_timeouts_cannot_be_raised`.

**Cost.** Such a host runs with short detection timeouts, as if `up --set` had named them.

**Without the fix.** The test fails with the reported error.

# A named `max_hold_ms` shortened the fragment timeout

Superseded by [one timeout for fragments](../../decisions/one-timeout-for-fragments.md): `fragment_timeout_ms` is obsolete.

**Found by.** An independent test of the bridge's fixes.

**Symptom.** With any `up --set max_hold_ms=N`, `fragment_timeout_ms` was 500, and a paused card cost 28 of 400 last fragments.

**Cause.** `up` discarded its chosen value, in case it did not fit.

**Fix.** It keeps the value, and lowers it only as far as `max_hold_ms` requires.

**Tests.** `test_named_hold_time_keeps_the_chosen_fragment_timeout`.

**Cost.** None.

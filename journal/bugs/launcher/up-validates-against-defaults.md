# A later `up --set` was checked against the defaults

**Found by.** An independent test of the operator's tools.

**Symptom.** `up` refused a value that fitted the stored settings, and named a `max_hold_ms` that the cluster did not have.

**Cause.** `plan_cluster` validated the options before the store was open.

**Fix.** After an earlier start, the controller validates them, and `up` prints its error.

**Tests.** `test_up_checks_its_options_against_the_stored_settings`.

**Cost.** In a used directory, an invalid value is reported only when the cluster would start.

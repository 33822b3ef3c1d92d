# A link's warning threw if the log was not writable

**Found by** reading, during an independent test of resource limits.

**Symptom.** With standard error on a full disk, a warning threw from the duty cycle of a client or relay.

**Cause.** `LinkContext::log_warning` used `fmt::print`, which throws when its write fails.

**Fix.** It uses `fputs`, and ignores the result.

**Test.** `warning_survives_a_full_disk`.

**Cost.** None.

# A long heartbeat interval hid the running cluster from `up`

**Found by** an independent test of the operator's tools.

**How it showed.** With `heartbeat_interval_ms=5000`, a first host with an empty disk started a second cluster, although its network worked.

**Cause.** It listens for 3 s, and cannot know the setting. A card looks for a new controller only with its third unanswered heartbeat.

**Fix.** Members send a heartbeat at least every 750 ms. Timeouts still follow the setting.

**Test.** `test_long_heartbeat_interval_starts_no_second_cluster`.

**Cost.** More heartbeats than such a setting asks for. `up` never chooses over 400 ms.

**Failed attempt.** A shorter interval only after an unanswered heartbeat still left 10 s of silence.

# A flood discards the results of pending packets

Open.

**Found by** reading the code, and reproduced in the simulation.

**Symptom.** If a card logs more writes than its log holds, at least 360,000, while a packet awaits its second attempt, a control packet or a payload of a flow that has just changed gets `timeout`. No verdict is wrong.

**Cause.** The log is bounded, and a card does not know which verdicts have reached their clients.

**No fix was tried.** Clients would have to confirm their verdicts to both copies, or the log would need memory for the greatest rate of writes over `max_hold_ms`.

**Test.** `reset_keeps_its_verdict_through_a_flood_and_one_failure` is expected to fail.

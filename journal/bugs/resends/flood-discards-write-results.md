# A flood discards the results of pending packets

Open.

**Found by** reading the code, and reproduced in the simulation.

**Symptom.** If a card logs more writes than its log holds, at least 360,000, while a packet awaits its second attempt, a control packet or a payload of a flow that has just changed gets `timeout`. No verdict is wrong.

**Cause.** The log is bounded, and a card does not know which verdicts have reached their clients.

**Attempt.** With `unbounded_log` of [`known_issue_attempts.patch`](../../experiments/known_issue_attempts.patch), only its retention bounds the log. In the test the log grows from its limit of 360,000 results to 600,004, or 25 MB, and the RST keeps its verdict.
Three other scenarios get `established` in place of `timeout`. It was not kept, because a flood would then choose the card's memory use. By calculation, each million writes a second takes 84 MB on both copies, and `up` budgets 70 MB per card
plus 3.5 bytes per record for this log. A card that runs out of memory loses more than these packets.

Refusing new connections while the log is full would bound both, but would limit the smallest card to 360,000 writes a second. It was not built. A fix without either cost needs clients that confirm their verdicts to both copies.

**Test.** `reset_keeps_its_verdict_through_a_flood_and_one_failure` is expected to fail.

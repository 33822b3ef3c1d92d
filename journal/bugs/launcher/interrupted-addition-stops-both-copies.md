# An interrupted `card add` stopped both copies

**Found by.** An independent test of the operator's tools.

**Symptom.** `card add --count 4` was interrupted while one card had not joined. 10 to 14% of the connections
were lost.

**Cause.** `~Launch` stopped all its cards at once unless every one had joined, although the others had long
received partitions. A failed or interrupted `join` or `up` took the same path.

**Fix.** `Launch::roll_back` drains its cards as `down` does. If that fails, it keeps every process, and
starts the supervisor if the host has none yet.

**Tests.** `test_interrupted_addition_drains_the_cards_that_have_joined`.

**Cost.** An interrupted command returns only after the drain.

**Rejected.** Keeping the cards that have joined would leave half a host after a failed `join`, which could
then not be repeated.

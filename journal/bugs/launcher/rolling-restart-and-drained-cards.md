# `restart --rolling` mishandled drained cards

**Found by.** An independent test of the operator's tools, and a reading of the code.

**Symptom.** An interrupted rolling restart left a card drained, and each repetition was refused because no
other card could be spared. A rolling restart also returned a drained host to service.

**Cause.** `restart_host` went in id order, and the log does not say whether a restart or the operator drained
a card.

**Fix.** A restart marks the card that it drains with `processes/NAME.restarting`. Marked cards go first.
Other drained cards are drained again as soon as they have rejoined.

**Tests.** `test_interrupted_restart_is_finished_by_a_rolling_restart` and
`test_rolling_restart_leaves_a_drained_host_drained`.

**Cost.** A drained card is active for a moment after its restart.

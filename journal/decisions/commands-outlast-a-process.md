# A drain, resume or removal applies to the card, not to its process

**Problem.** The log kept a drain with one incarnation, and each new incarnation joined as active. `restart --rolling` read the card's state before it stopped the process, and restored that state afterwards. Reading the code showed that a command between those two moments was overridden. A test holds that window open: the card's log file is a FIFO, so the start of the new process blocks until the test opens it. With 0.3.0, all three commands succeeded from another host and were then undone. A drained card also served between its admission and the repeated drain.

| Option | Outcome |
|---|---|
| Read the state once more, just before the start | The earlier fix. It only narrows the window |
| Refuse commands for a card that is being replaced | An interrupted restart would block them without limit |
| The leader copies the operator's commands from the predecessor when it admits an incarnation, as it already did for the weight | Chosen. The log orders the command and the admission, so there is no window |

`card drain` and `card resume` now also mark a dead member. A drain of a dead card must therefore leave enough other cards, like any drain.

A removal needs one more bit, because an operator may add a removed id again, for example by starting its systemd unit. A process that the launcher starts in place of another says so in its join request. The leader refuses it if the card was removed. If the removal is still running, the leader admits it as leaving, which confirms the predecessor's exit. If any other process takes the id during a removal, the command now fails instead of reporting success.

**Deleted.** The `.restarting` marker files, the repeated drain, and three queries per card.

**Changed behaviour.** A drained card stays drained after a crash and after `card restart`. A card that is dead for longer than `dead_member_retention_ms` is forgotten, together with its drain.

**Tests.** `test_command_during_the_replacement_of_its_card_is_kept` and `test_drain_outlasts_a_crash`.

# A rolling restart undid a later drain, resume or removal

Superseded by [commands-outlast-a-process.md](../../decisions/commands-outlast-a-process.md).

**Found by** an independent test of the core. The removal was found beside it.

**How it showed.** `card drain` or `card resume` succeeded while `restart --rolling` was at an earlier card. The card ended in its old state. A card that another host had removed meanwhile returned.

**Cause.** The command read the state of all cards once, at its start.

**Fix.** It reads each card's state at that card's turn, and again after its drain.

**Test.** `test_rolling_restart_keeps_a_command_that_began_later`.

**`card restart` during a removal** started the card again, as the same test showed, and the removal then killed it. The restart is now refused (`test_card_that_another_host_removes_is_not_restarted`).

**Cost.** Up to three more queries per card. A command for the very card whose process is being replaced can still be overridden.

**Regression.** An independent test of that refusal edited a card's `host`. `card restart` drained the card, refused, and left it drained. It now also checks before the drain (`test_refused_restart_drains_no_card`, which failed without that).

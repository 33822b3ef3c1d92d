# A stale restart marker made `restart --rolling` end a drain

Superseded by [commands-outlast-a-process.md](../../decisions/commands-outlast-a-process.md).

**Found by** an independent test of the control plane's fixes.

**How it showed.** After an interrupted `card restart`, `card resume` and `card drain`, a rolling restart left the card active.

**Cause.** The file `NAME.restarting` outlived the drain that it described.

**Fix.** The log records that `card drain` has named a member (`is_drained_by_operator`), and the marker counts only without that. A rolling restart gives the field to the new incarnation; an independent test found that it was lost at first.

**Test.** `tests/cluster/test_restart_marker.py`.

**Cost.** One field of a member.

**Failed attempt.** `card resume` and `card drain` removed the markers of their local cards. That missed commands on another host and the HTTP API.

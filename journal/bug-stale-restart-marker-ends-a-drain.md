# A stale restart marker made `restart --rolling` end a drain

**Found by** an independent test of the control plane's fixes.

**How it showed.** After an interrupted `card restart`, `card resume` and `card drain`, a rolling restart left the card active.

**Cause.** The file `NAME.restarting` outlived the drain that it described.

**Fix.** `card resume` and `card drain` remove the markers of their local cards.

**Test.** `tests/cluster/test_restart_marker.py`.

**Cost.** None.

**Still open.** If both commands run on another host, or through the HTTP API, the marker stays. `test_rolling_restart_keeps_a_later_remote_drain` is an expected failure. A fix must record the drain's origin in the log.

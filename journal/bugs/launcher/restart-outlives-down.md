# `restart --rolling` started a relay after `down`

**Found by** an independent test of the operator's tools.

**How it showed.** After an overlapping `down`, a relay ran, and `up` was refused. At other delays the restart waited for 300 s.

**Cause.** Commands list the processes first, and take the lock for each later.

**Fix.** Every start and wait of a `Launch` fails once `down` has stopped its host. That also covers `restart --crashed` and `card add`.

**Test.** `test_rolling_restart_starts_nothing_after_down`.

**Cost.** None.

# A stalled `down` took its own requests for progress

**Found by** an independent test of the control plane's fixes.

**How it showed.** With two of three hosts switched off, `down` on the third exited after 602 s instead of 15 s.

**Cause.** `down` repeats its request, each request appends an entry, and any new version reset the timer. Other periodic commands did too.

**Fix.** Only a changed assignment is progress, in a host's drain and in the wait before a card stops.

**Test.** `tests/cluster/test_stalled_drain.py`.

**Cost.** The command compares the assignments once per attempt.

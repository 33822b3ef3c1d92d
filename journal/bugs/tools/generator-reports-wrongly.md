# `generate` exited with 0 on a stopped cluster, and reported losses after its own pause

**Found by** an independent test of the clients.

**Cause.** The segments of the `misses` profile have the step of a first packet, whose refusal is permitted. And a worker that was paused for 12 s continued handshakes and closes whose records had rightly expired after 10 s.

**Fix.** A segment of no connection that is refused as `unavailable` counts as a refused later packet. Under overload it may still be refused, like any flood. A worker that finds a gap of 5 s in its own clock abandons the handshakes and closes that span it. Open connections are checked as before.
An independent test of that fix found a twin: a pause of over 15 s counted as a stall of the cluster. The stall timeout now restarts after it (`OwnPauseIsNoStallOfTheCluster`).

**Tests.** `RefusedSegmentOfNoConnectionFailsTheRun`, `OwnPauseLosesNoConnection`; `OwnPauseExcusesNoLossOfAnOpenConnection` guards the checker's strictness.

**Cost.** One comparison for each control packet.

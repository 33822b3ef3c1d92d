# The bridge aborted if it could not write its log

**Found by.** An independent test of resource limits.

**Symptom.** On a full disk, a link flap or an unreachable controller ended the bridge.

**Cause.** `fmt::print` throws on a failed write. A closed pipe raised SIGPIPE.

**Fix.** The bridge logs with `std::fprintf` and ignores SIGPIPE.

**Test.** `test_bridge_forwards_with_an_unwritable_log` in `test_bridge_environment.py`.

**Cost.** None.

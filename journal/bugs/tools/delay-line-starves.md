# The test of a distant host failed on a busy machine

**Found by** CI at a load average near 100, once.

**How it showed.** `test_distant_host_is_failed_over_until_its_delay_ends` found the host failed over, but for "it has not heard the leader for 1503 ms", not for slowness.

**Cause.** By the log, the host's cards were heard but got no timely reply for 1.5 s, so the failover was right. All their traffic passes `delay_line.py`, which shared one scheduling group with every test worker and load generator; the generator then reached 300 of 6,000 packets/s. The same log has two [wrong suspicions](../detector/cpu-wait-counts-as-slowness.md) before the fault, which were the product's.

**Fix.** The delay line runs in its own session, at the highest priority that it may take. The test is unchanged.

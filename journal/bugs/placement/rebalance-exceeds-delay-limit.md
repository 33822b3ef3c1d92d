# Rebalancing delays saved packets by over 50 ms

Superseded by [joining-card-speed.md](../../decisions/joining-card-speed.md#a-removal-on-loaded-links), which has the cause.

**Found by** the audits: in 15 of 15 rebalances across hosts, and 31 of 95 on one host. Those machines also had long delays without any event.

The simulator has no such noise. At 70% of the peak rate:

| What limits the peak | Worst delay without an event | During the removal of a card |
|---|---|---|
| The CPUs, on one host | Under 3 ms | Within 50 ms in seven seeds, as is an addition |
| Six hosts' links of 1.6 Gbit/s | 6 ms | 92 to 121 ms in six runs, with no suspicion or failed packet |
| Links of 0.8 Gbit/s | Not measured | 241 ms in one run |

**So the product misses the limit where the network is the bottleneck.** The misses on one host were not reproduced.

**Cause.** Not traced. Copies and log entries share the links with packets, and `NetworkCopyPacer` has a minimum rate. The simulator scales neither that rate nor the log's bytes, so it overstates both.

**Test.** `removal_on_loaded_links_delays_saved_packets_by_at_most_50_ms` passes, but at 60% of the peak in place of its first 70%. At 70% the removal delays packets by 27 to 48 ms in four seeds, and the test fails: three of them exceed its limit of 25 ms before the removal, with 49 to 58 ms. [A window for copies](../../decisions/replica-window.md) did not shorten the delay.

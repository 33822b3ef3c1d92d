# Without a leader, `down` counted the copies of a dead host

**Found by** an independent test of the operator's tools.

**How it showed.** The controller's host of two lost power. `down` on the other warned that it left one copy, exited with 0, and all 3,000 connections were lost.

**Cause.** `list_remaining_nodes` took the copies from the log, which records no failure without a leader.

**Fix.** Only cards that answer a probe count. That alone would make the last `down` of a full stop fail, because a host that stopped without a drain looks like a dead one.
So such a `down` announces its stop to the remaining service cards, which repeat it to their own host's `down`.

**Tests.** `test_down_does_not_count_the_copies_of_a_crashed_host`. `test_hosts_stop_in_turn_after_the_only_controller` covers the announcement.

**Cost.** One field in probes and their replies. After `down --no-wait` on the other hosts, the last one needs `--no-wait` too.

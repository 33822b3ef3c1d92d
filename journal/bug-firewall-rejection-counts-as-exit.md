# A firewall's rejection counted as a card's exit (partly open)

**Found by** a review of the fix for [a repeated `up`](bug-repeated-up-empties-table.md), then reproduced with nftables.

**How it showed.** The first host rebooted while a firewall rejected its traffic. `up` started an empty table, and the running cards were later told to exit.

**Cause.** `ExitProber` took any ICMP "port unreachable" as proof. Nothing else in the product infers an exit from ICMP.

**Fix.** The error must come from the member's own address, which excludes a firewall on the path or on the controller's host. That address must then answer a TCP SYN to the same port,
which excludes a host firewall that rejects everything.

**Test.** `test_firewall_rejection_is_no_exit`.

**Cost.** Where TCP to the cards' ports is blocked, or a NAT rewrites the error's source, `up` waits for the other hosts' `join` or forced removal.

**Open.** A firewall on the card's host that rejects UDP alone, while the cards' heartbeats are blocked too, sends the same bytes as a host whose cards have exited. No probe can tell them apart, so that case of the test is expected to fail. The old table survives: the new one counts as a [second cluster](bug-isolated-host-starts-a-second-cluster.md).

**Rejected.** Without ICMP, a host that has stopped after the first one leaves no proof. `up` followed by `join`, one after another, would then hang after every full stop.

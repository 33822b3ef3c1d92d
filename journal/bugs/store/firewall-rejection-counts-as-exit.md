# A firewall's rejection counted as a card's exit

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** a review of the fix for [a repeated `up`](../launcher/repeated-up-empties-table.md), then reproduced with nftables.

**How it showed.** The first host rebooted while a firewall rejected its traffic. `up` started an empty table, and the running cards were later told to exit.

**Cause.** `ExitProber` took any ICMP "port unreachable" as proof. Nothing else in the product infers an exit from ICMP.

**Fix.** The error must come from the member's own address, which excludes a firewall on the path or on the controller's host. That address must then reset a TCP SYN to the same port.
A running service card listens on that port, and the kernel answers for a paused one, so a firewall that passes, drops or ICMP-rejects TCP imitates no exit.

**Test.** `test_firewall_rejection_is_no_exit`.

**Cost.** One TCP socket per service card, which is never read. Where TCP to the cards' ports is blocked, or a NAT rewrites the error's source, `up` waits for the other hosts' `join` or forced removal.

**Failed attempt.** At first, cards did not listen, and any answer to the SYN counted. A firewall that rejected only UDP passed for an exit.

**Regression.** An independent test showed that an added card then took the TCP port of a crashed etcd member. Those ports are now reserved (`test_added_card_takes_no_port_of_a_crashed_etcd_member`).

**What cannot be fixed.** A firewall on every other host that rejects UDP with ICMP and TCP with an RST, while the cards' heartbeats are blocked too, sends the same bytes as hosts that have run `down`.
If the first host stopped before them, no record of their stop exists either. That case of the test is expected to fail. The old table survives: the new one counts as a [second cluster](isolated-host-starts-a-second-cluster.md).

**Rejected.** Accepting only a statement of the host's own `join`. `up` followed by `join`, one after another, would then hang after every full stop, which needs no fault.

# No failover ended while the leader's large packets were lost

Open. It is fixed except with etcd.

**Found by** an independent test of network faults.

**How it showed.** Three hosts had 2 + 1 cards, and a filter silently dropped packets of over 1,200 bytes. Any other host with that fault was failed over within 1.2 s. If it was the leader's, half of the other hosts' packets failed until the end of the run.

**Cause.** The failover's log entries need full datagrams, and a link retransmitted a segment at its first size for ever.

**Fix.** A link whose first unacknowledged segment is lost four times, while later frames arrive but no segment of its size, sends packets of at most 1,200 bytes for 2 s. It retransmits the larger segments that it has already numbered in parts of 1,024 bytes, which the receiver joins. It also stops combining datagrams with GSO, because a filter on a virtual device sees those as one large packet. No host needs a failover for this fault now.

**Cost.** The wire protocol has a new flag. While the fault lasts, the link tries full datagrams every 2 s, which delays its packets by 20 to 40 round trips each time: at most 22 ms on a LAN, and 197 to 299 ms at a round trip of 10 ms. A link that loses most of its frames can use the small ones needlessly. A path that drops even smaller packets still counts as cut, and etcd's TCP connections depend on the kernel's `tcp_mtu_probing`.

**Tests.** `test_failover_ends_although_the_leaders_large_packets_are_lost`, `delivers_once_and_in_order_if_large_frames_are_lost_too` and `sends_small_frames_only_while_large_ones_are_lost`.

**Still open.** An independent test of this fix dropped the large TCP segments too. With etcd, the repair's transaction never arrives, the leader stays, and a second card's pause then times out 44% of the saved packets.
It passed with `net.ipv4.tcp_mtu_probing=1`. `test_repair_ends_although_large_packets_to_etcd_are_lost` is expected to fail, and passes if only UDP is dropped. Setting `TCP_MAXSEG` to 1,100 on the controller's connections did not make it pass. The probable reason is that etcd's own peer connections have the same problem.

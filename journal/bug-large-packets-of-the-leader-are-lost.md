# No failover ends while the leader's large packets are lost (open)

**Found by** an independent test of network faults.

**How it shows.** Three hosts have 2 + 1 cards, and a filter silently drops packets of over 1,200 bytes. In single runs at 100,000 packets/s:

| Dropped | Result for a client on another host |
|---|---|
| To any host, from a host without the leader, or between two hosts | The host is failed over within 1.2 s, and no packet fails |
| From the leader's host, with SQLite or etcd | Half of the packets are refused or time out until the end of the run |

**Cause.** By the code, the failover's log entries need full datagrams, so they never reach the other hosts. A link retransmits a segment at its first size. With etcd, it was not traced why the other controllers did not restore the service.

**No fix was tried.** A link would have to detect the path's MTU, and to split segments that it has already numbered. A lower `--mtu` avoids it on any path that carries 1,280 bytes.

**Test.** `test_failover_ends_although_the_leaders_large_packets_are_lost` is expected to fail.

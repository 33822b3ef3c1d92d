# A cut-off leader failed over two healthy hosts

**Found by** an independent test of the control plane on three hosts.

**How it showed.** The leader's host had half of the cards, or one other host was drained. When that host lost its link, or only UDP, the leader suspected both other hosts and took every partition. With etcd no other controller took over, so all other clients timed out. With SQLite, a power loss then lost up to all of 20,000 connections.

**Cause.** The check for the leader's own isolation required most cards to be on two other hosts, and ignored drained ones. The check for missing heartbeats only counted cards.

**Fix.** Both count hosts. A leader that hears none of two or more other hosts suspects nobody, unless those have only drained cards. Drained cards and controllers count as members of their hosts.

**Cost.** If all other hosts, two or more, crash at once, they are not failed over until one returns or is removed by force, even if the leader's host has most of the cards.

**Test.** `UnequalHostIsolationTest`. On real processes, the tester's three layouts lose no connection at the reboot, and in both layouts with a UDP cut another host leads and fails over only the faulty one.

An independent test of the operator's tools found the same loss with other card counts, and with a leader that only stops receiving beside a host that has only a controller. Those scripts now lose nothing either, the last in 12 of 12 runs.

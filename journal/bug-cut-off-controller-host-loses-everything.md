# A cut and a reboot of the controller's host lost every connection

**Found by** an independent test of the control plane's fixes.

**How it showed.** Two hosts had 2 + 1 and 2 + 2 cards. The first, with the controller, lost its link and was rebooted 4 s later. All 1,000 connections were lost; the previous release lost none.

**Cause.** The [rule for a single host's failure](bug-large-host-is-never-failed-over.md) also held for a controller that heard only its own host. It repaired every partition onto that host, and dropped the healthy host's copies. Leaving drained cards out of the count could give it a quorum too.

**Fix.** The rule needs a witness: a member outside the controller's host, even a drained one, that was heard after the silent host. A controller that may be cut off counts drained cards again, as the previous release did.

**Test.** `tests/unit/controller/two_host_test.cpp`.

**Cost.** Availability: the first case below is open again.

**Still open.** Two hosts cannot tell a cut from a crash. Both cases are expected failures in that file, and the previous release has both.

- `crash_of_the_larger_host_is_failed_over`: a controller that hears under half of the cards does not act on silence, and under a third not on reports.
- `reboot_of_a_cut_off_equal_host_loses_no_partition`: one that hears at least half fails the other host over, so its reboot loses everything. A strict majority would instead leave an equal host's crash without a failover. A fix must keep the suspected host's copies, and revive them once all newer ones are dead; that was not attempted.

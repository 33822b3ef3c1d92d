# A host with most of the cards was never failed over

**Found by** three independent tests: of the control plane, of the operator's tools, and of clients' histories.

**How it showed.** Hosts had 4 + 2, 2 + 1 and 2 + 0 cards, and every partition was on two of them. After the first lost power, no controller led, and 98% of packets still timed out 30 s later. Switching off such a host after a drain hung commands, and a paused card was then not failed over.

**Cause.** The election and the failure detector told a failure from their own isolation by the share of cards that they heard. Interface cards and drained cards counted, although placement limits only a host's share of the service cards.

**Fix.** Both now also count hosts (`HostTally`). One silent host is a failure, whatever its size, if every other host is heard and has, together, a copy of every partition. Drained cards count in no quorum. Two conditions keep the protection of a controller that is cut off but still has its store:

- The other hosts must be heard two heartbeat intervals after the silent one. Otherwise a cut looks like one host's failure for a moment, because hosts send at different times.
- A controller that hears only its own host does not take over from two silent hosts that can serve without it. Otherwise it would use its majority of cards, the others their majority of hosts, and the leadership would alternate.

**Test.** `tests/unit/controller/large_host_test.cpp`.

**Cost.** With two hosts, a cut and a crash look alike, so this fix let the controller's host fail over the other one even if that was larger. The guess that this costs no records was wrong, so the other host now [keeps its copies as backups](cut-off-controller-host-loses-everything.md) (`crash_of_the_larger_host_is_failed_over`). A controller whose store lost entries may now take over without hearing half of the cards; an entry that only the failed host has is then lost.

# A card that waited for a silent card's lease was failed over as slow

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces the load probes and the rules for the rate.

**Found by** `test_udp_cut_of_the_leaders_host_spares_the_others` on a busy machine, once before this release's changes and once after.

**How it showed.** Two cut-off cards were failed over. 320 ms later, with a lease of 300 ms, a healthy card followed: "in 480 ms it decided 48% of the packets".

**Cause**, by the log's times. Its packets waited for the silent cards, and then for the end of their leases. All of the measurement lay in that time. Usually so many cards wait that it counts as overload.

**Fix.** A card's rate is measured only from the end of the lease of the last service card that was suspected as silent.

**Cost.** A card that is really slow at that time goes up to one lease and one measurement later.

**Test.** `wait_for_the_lease_of_a_silent_card_is_no_slowness` gives the monitor such reports. No simulated cluster reproduced the failover.

# A crash during the failover of a cut fails packets until the cut ends (open)

**Found by** an independent test of cuts, in which 11 to 15% of the connections timed out.

**How it shows.** A card of the serving side crashes before the cut's repair has ended. With 0 + 3 + 3 service cards, 13 to 36% of the saved packets then failed while the cut lasted, in 6 of 8 simulated runs. With a third service host, 1 to 8% did in 5 of 20 runs under light traffic.

**Cause.** It is a second failure. The new owner has the latest writes, the other records are in a retired copy across the cut, and the merge needs a link between the two.

**No fix was tried.** With two service hosts, no card reaches both copies, so another process would have to forward the merge. With three, the controller would have to move such a partition to the third host.

**Test.** `crash_during_the_failover_of_a_cut_causes_no_lasting_outage` is expected to fail.

# A slow card's rare probe replies delayed its failover

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces the load probes and the rules for the rate.

**Found by** `card_with_a_slow_cpu_loses_its_load`, after other fixes had changed its schedule. It failed 3 of 8 seeds, with up to 139 ms of backlog left 1.5 s after the failover.

**Cause.** The slow card answered a probe only every 75 to 90 ms. The monitor counted as lost only the time between its first and its last reply, so it decided after
250 to 290 ms of measurement, where 190 would do.

**Wrong guesses.** That the client's new ordering of packets was the only cause, and that a majority of backlogged interface cards vetoed the failover.

**Fix.** If the backlog is severe and the replies span half of it, their rate stands for all of it.

**Test.** The same scenario, unchanged, passes 8 of 8 seeds.

**Cost.** A card that answers rarely is failed over up to one reply interval earlier, also if it would have recovered.

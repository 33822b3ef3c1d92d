# A healthy card is failed over as slow (open)

**Found by** the audits on real hosts, and the simulator on new seeds.

**How it shows.** A card at half of the peak load stalls twice for 140 ms, 20 ms apart, with a suspicion timeout of 150 ms. It is failed over in 4 of 4 seeds. One such stall, or two of 100 ms, cause nothing.

**Cause.** `SlowCardMonitor` needs 150 ms of a low rate. The backlog of the first stall starts the measurement, and the second stall fills it: "in 160 ms it decided 6% of the packets". At that moment the card looks like one that has lost its CPU for good, which `card_that_runs_a_twentieth_of_the_time_loses_its_load` requires to go within 500 ms. The real runs may have had other causes too.

**No fix.** A longer measurement would delay the needed failovers, whose packets already come close to `max_hold_ms`. It was not built.

**Test.** `two_stalls_below_the_suspicion_timeout_fail_over_no_card` is expected to fail. The failover loses no connection, but it can [block a needed one](bug-slow-host-fails-other-hosts-packets.md).

# A card that waited for a CPU, like all the others, was failed over as slow

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces its rules.

**Found by** `bench/run.py T6-T7 --events 1 --rate 20M` on the chassis, in both of its runs, and by cluster tests on a busy machine.

**How it showed.** While the tables filled: "service card 43 is suspected: packets kept waiting over 50 ms for it, and in 224 ms it decided 42% of the packets that a healthy card does". With 12 + 3 cards on 8 busy CPUs, 3 of the first 4 fills had such a suspicion, and none of the next 12. At a load average near 100, a test's healthy cards went for a round trip that was "56 ms longer". The tests of `unit_hosts.py` hid that with `slow_delay_ms=10000`.

**Cause.** The healthy rate is what the other cards have reached lately, limited by their packets per busy second. Neither includes the time that they wait for a CPU, so the rate stays high while the whole machine slows down. The card at which the clients' windows gather then looks slow. In the small fills the rate fell to a third from 5% of the record limit on, when the cards' background threads [fault in the planned tables](../../decisions/table-growth.md). No new connection waited for memory. Those threads [take 30 to 43% of the chassis's service cores](../../decisions/chassis-stalls.md), so they are the likely cause there. The chassis's suspicion itself was not reproduced with diagnostics.

The only guard needed a quarter of the cards to miss heartbeats, that is stalls of 200 ms, and applied to a single host.

**Fix.** Each card reports for how long it has waited on a run queue (`CpuWaitMeter`). The short yields between cards that share a core are deducted. A card is starved for `heartbeat_timeout_ms` after it has waited a fifth of a heartbeat interval, or missed a heartbeat. One rule replaces the guard, for any number of hosts: a starved card is not slow while over a quarter of the cards that would take over are starved too, so much that in their worst recent heartbeat they had at most three times its CPU time. Only a round trip that is still too long without the card's waits overrides that. The reason in the log now gives the card's busy and waiting times, and the others' present rate.

**Cost.** While many cards lack CPU time, a capped host stays if its cards wait for CPUs too. `status` still names them. Each heartbeat and load probe reads one file in `/proc`. A kernel without scheduler statistics has only the missed heartbeats. Heartbeats have a new field.

**Failed attempt.** The first version did not compare the waits, and also extended the time for a probe. An independent test gave 30% of each CPU to other work, and one card 2% of a CPU: it stayed for up to 7.9 s, and 627,000 saved packets failed. It now goes after 0.8 s, with no failure in three runs (`light_work_on_all_cpus_keeps_no_card_that_has_almost_no_cpu_time`).

**Rejected.** Deducting the wait from the measured interval: after a stall a card has no leases, and decides few packets even while it runs. Counting all run queue time: idle cards that share a core yield to each other, so a chassis would always look starved.

**Tests.** `cards_that_get_half_of_a_cpu_are_not_suspected` failed in all four variants without the measurement. With three hosts and time slices of up to 180 ms, one of 16 seeds still has a suspicion. `distant_host_is_failed_over_although_all_cards_wait_for_a_cpu`, `card_that_does_not_wait_for_a_cpu_is_slow_although_the_others_wait` and `only_host_that_lacks_cpu_time_is_failed_over` check the limits of the rule, and `CpuWaitMeterTest` the measurement.

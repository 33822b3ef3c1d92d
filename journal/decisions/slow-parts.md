# Failing over slow cards and hosts

Superseded by [A smaller failure detector](detector-redesign.md), which replaces its rules.

## Problem

A card that ran 5% of the time cost up to 32 M saved packets while its replicas were healthy. On six machines,
cutting a host off cost nothing, but 100 ms of delay or 200 Mbit/s cost the other five 2.8 to 6.0 M packets in 7 s.
`failure-detection.md` had rejected a failover, because overload looks the same and a card without load seems healthy.

## Design

Interface cards report the cards for which packets have waited `slow_delay_ms` without interruption. Each client batch
carries its time in the client's queue, so a starved interface card reports itself. The controller probes such a card and
a healthy one. The replies give its round trip and, since it is saturated, its capacity. Drains need the time that the
card lacks, so the action is an ordinary suspicion with a longer back-off.

| Evidence of slowness | Outcome |
|---|---|
| A backlog while the others have none | Not built. In a closed loop the whole window queues at the marginally slowest card |
| A lower rate than the others have now | Not enough, by reasoning: a full client window slows all cards to the same rate |
| Under 2/3 of a rate that cards reached recently, and for which the others' busy time has room, for 100 ms | Right in the simulator. On six saturated guests it failed over a healthy card within 10 s, at 58% |
| **The same, once the card has lost 150 ms of work** | Chosen. No failover in 45 s of saturation with direct links, and twice 30 s with relays |
| Two probe replies that are 50 ms late | Also fired on a saturated link, whose queue is regulated to 30 ms each way |
| **No prompt reply for 300 ms** | Chosen, for a longer path that costs no throughput |
| **Packets wait 250 ms, and the rate is under 90% of the others' present one** | Added. With 300 Mbit/s, a little less than it needed, a host was never failed over, and two others lost 1.7 M packets |

The last rule is a trade-off. When the offered load is just above the weakest host's capacity, it can fail over that host.

| Guard against overload of the network | Seeds with a wrong failover |
|---|---|
| Most cards have a backlog at this instant | 10 of 12 |
| Also, a link is named only at 4 times the median wait (`experiments/name_only_outlier_links.patch`) | 12 of 12, in a similar schedule |
| Most cards had a lasting backlog within a second | 1 of 12; 2 of 12 with the 90% rule |
| **A quarter of the other cards had one** | **2 of 16** |

That schedule offers three times the peak, with a timeout so short that wrong suspicions add repairs. In the two remaining
seeds the backlog had gathered at one host, whose cards decided 17 and 34% of the healthy rate. **So "never for overload" was
not fully met.** The last two rows do not differ measurably. The guard costs time: a host that slowed down 0.3 s after an
overload went after 0.6 to 0.8 s, and packets failed.

A growing queue used to refuse saved packets after 250 ms, before any failover could end. It now waits 3/4 of `max_hold_ms` first.

## A longer path is not a queue

A link's base round trip rose 1 ms a second, so after 100 ms were added its window stayed at the minimum for over a minute.
A windowed minimum was not built, because under a regulated queue it rises without limit. The base now jumps only
when the delay has outlasted a second at the smallest window.

## Results

Simulator, 70% of the peak, 16 seeds; time until the suspicion. No saved packet of a healthy host failed.

| Fault | ms |
|---|---|
| A service card runs 1 ms in 21 | 220-240 |
| An interface card does | 305-320. Up to 760 while one sample without a client batch ended its backlog |
| 100 ms on a host; on the leader's host | 295-360; 235-280 |
| 200 Mbit/s on a host; on the leader's host | 370-380; 240-260 |

Six guests of 4 vCPUs, single runs at about two thirds of the peak. [The last section](#against-version-010) has four more, beside version 0.1.0.

| Slow host | Healthy hosts' failed packets | Worst delay, ms |
|---|---|---|
| The only controller's: 100 ms; 200 Mbit/s | 0; 0 | 503; 926 |
| The leader's, with etcd and relays: 100 ms; 200 Mbit/s | 0; 0 | 633; 1,342, with `max_hold_ms=3000` |
| 50 Mbit/s, found by silence | 0 | 688 |
| Relays, 270 Mbit/s at 1.7 M packets/s a host | **19,295**: the failover came after about 5 s | 1,055 |
| Relays, 200 Mbit/s, likewise | **189,312**, all after the host's return | 1,094 |

A client on the slow host loses 0.2 to 2 M packets either way: its packets cross the slow link to another interface card.
Once the leader's host returned although its delay persisted. The cause was not found, and the simulator does not
reproduce it. A card must now answer promptly for a whole `rejoin_delay_ms`, and it did not recur in one run.

## The return of a host that is still slow

The last row had two causes. Each run below kept 200 Mbit/s for 13 s, so it includes one return. They ran on other guests, at 53% of the peak.

| Change | Healthy hosts' failed packets |
|---|---|
| A returning card is only a replica, for which no interface card waits. Owners now report late acknowledgements | Relays 0, 0. Direct links 75,083 |
| The second failover came up to 3 s late, presumably because the slow host's client made its substitutes look overloaded. The guard no longer covers a card that was recently slow | Direct links 0, 0. Relays 0 |

The run at 270 Mbit/s was not repeated.

## Against version 0.1.0

Six 4-vCPU guests each ran two
service cards, an interface card and `generate --local-cards` at 1.15 M packets/s, two thirds of their peak. One was slowed
for 7 s. Cells are single runs, and count the five healthy hosts.

| Fault | Links | Saved packets refused or timed out | Worst delay | Version 0.1.0: refused or timed out |
|---|---|---|---|---|
| 100 ms of added delay | Direct | 0 | 647 ms | 5.4 M |
| | Relays | 0 | 603 ms | 6.0 M |
| 200 Mbit/s | Direct | 0 | 781 ms | 4.8 M |
| | Relays | 0 | 810 ms | 2.8 M |

## A distant host that reports everyone

Once, a host with 100 ms of added delay was not failed over in 180 s. Its interface card waits for every remote service card, and reports them all. If
those reports arrive before the failover, most cards count as backlogged, which the controller takes for overload. No card is then left as a reference for round
trips either, so the state lasts.

A backlogged card can now be the reference if there is no other, and a reporter that itself answers late is ignored. With all reports starting together, the host was
failed over within 4 s in 19 of 40 runs before, and in 40 of 40 afterwards.

## Guards that kept a slow host, and failovers that were needless

Runs on real hosts showed four faults, whose logs were not kept. Each row is a simulated scenario that has the symptom, with three seeds.
So it shows one cause, which need not be the one of the real run.

| Symptom on real hosts | Cause in the simulator | Change | Before | After |
|---|---|---|---|---|
| A host with 200 Mbit/s stayed, because another card was out: 1.9 M saved packets refused | Only a late probe reply let one part replace another, and a relay keeps probes out of its queue | A low rate does too, if that backlog began over a second after the other failover. A part never replaces the one that replaced it | 81,000-106,000 packets failed | None; suspected after 295-305 ms |
| On 64 hosts, 100 ms of delay took 2 s to fail over | An overload, such as opening connections in a closed loop, was remembered for as long again | It is forgotten after a second without any backlog | With a capped host: 3.6 s, and 152,000 packets failed | 315-320 ms; none |
| That host's cards were failed over again while they refilled | A card that had been slow lost the protection of a filling card | It keeps it, unless its backlog lasts 1.5 s | 3 of 3 | 0 of 3 |
| A card was failed over while eight new cards started on its cores | It was slow for a few hundred ms, and was judged by its mean rate after it had recovered | Its last 50 ms must be slow too, and for 5 s after a start on its host it needs three times the lost time | 3 of 3, with a worst delay of 465-544 ms | 0 of 3, with 260-265 ms |

The third change has a cost. A card that returns and is still slow now goes after 1.6 s, not 1.0 s, and the worst delay is 396-454 ms, not 294-310.

What did not work:

- The size of the cluster is not the cause of the second row. On 32 simulated hosts with 96 cards, a distant host went after 380 ms.
- For the last row, more evidence only while another card of the host is below its share. A small table fills long before its process has stopped faulting in memory.
  More lost time alone was not enough either, because the rule for a severe backlog fired instead. The check of the last 50 ms was not measured alone.

Overload of the network still fails over a host in 2 of 16 seeds, with and without the first three changes.

**Not explained:** on many hosts, 14 cards were once suspected in the first second of opening connections in a closed loop.

## A wait is no proof of saturation

Growth to 1,020 cards failed over 122 healthy cards, and a much slower host stayed for 3 s beside a somewhat slow one. Both have one cause.
Any lasting wait of `slow_delay_ms` was taken as proof that a card could not keep up. But crowded cores, a stall or a retransmission give that wait to a card
that decides all it gets. Such a card was **slow** whenever its load fell below the recent peak, as it does in a growth. It also counted as **overload**,
which spared every other host. Separately, `card add` derived `slow_delay_ms` from all of a host's cores, and now counts those that the cards are pinned to.

`uneven_host_test.cpp` gives one of six hosts stalls of up to 200 ms, 40 ms more data latency each way, or links that stall. The changes were not measured alone.

| Scenario | Failed runs before | After |
|---|---|---|
| The cluster doubles, or its load falls: no failover | 32 of 48 | 1 of 96 |
| Another host gets 100 ms or 200 Mbit/s: only it goes, within 750 ms, and no packet fails | 36 of 48; it went after up to 3,000 ms | 4 of 96; after 255-610 ms |

| Change | Why |
|---|---|
| A low rate counts only if the card is saturated: packets wait five times `slow_delay_ms` and at least `suspicion_timeout_ms`, or it is 90% busy for that long | The wait alone would miss a card at which small client windows are full |
| A backlog counts as overload after three times `slow_delay_ms`, not two, and lengthens another card's measurement only if it was saturated | Counting only saturated cards as overload failed over a host of an overloaded network in 11 of 32 seeds; five times `slow_delay_ms`, in 4 of 32; three times, in 1 of 32 |
| The earlier reports of a distant card are void too | On six real hosts, 100 ms of delay went after 1.33 s. That is the 0.33 s until its round trip is known, plus the guard's second |
| A round trip is compared with the median probed host, less up to 30 ms of queueing, and does not count for a filling card. No part replaces another within a second | On 51 real hosts in a closed loop, five parts replaced each other within a second. The first was the leader's host, judged by one late reference card |
| A saturated owner's reports are ignored | It reads acknowledgements late, and got a healthy replica failed over |
| The healthy rates are computed once per decision | Once per backlogged card, they took 0.27 of the leader's core with 1,020 cards |
| A probe's deadline includes the longest queueing delay since it was sent, not the present one | 15 s of network overload under the usual timeouts failed over a card as silent in 6 of 24 seeds, and now in 1 of 32 |

On 51 real hosts, growth from 510 to 1,020 cards then had no slow-card failover, in one run. The hosts' scheduling changed too, which lowered the p99 from 331 to 58 ms,
so that run does not isolate these changes.

What did not work:

- Counting the first `slow_delay_ms` of a wait as lost time failed over a slow card after 230 ms, not 345, but its backlog drained no sooner.
- My first host with data latency was really slow: the simulator's link window carried a third of its packets at that latency. The scenario now has a larger window.

Open at that time, each by its `--gtest_random_seed`. [The next section](#overload-that-gathers-and-stalls-that-count-twice) has the present list.

- **Overload of the network can still evict:** as slow in 1 of 32 to 64 seeds, with the short timeouts that add repairs, and as silent in 1 of 32 without them.
  Judging overload at the start of the card's backlog would fix the first, but a short disturbance of all hosts would then spare a failing one for seconds. It was not built.
- A host that stalls for 196 ms is failed over in 1 of 16 seeds: the cycle that catches up takes 94 ms, and its counters lag. A filling card with a long wait is in another.
- Beside a weak host, a cap failed 28 and 54 packets in 2 of 48 runs, although the host went after 465 and 330 ms. The worst delay just passed `max_hold_ms=1000`.
  Later changes moved this to the default seed, with 4 packets, until [re-sent data packets became cheaper](failover-headroom.md#the-writes-after-a-pause). The 48 runs were not repeated.
- `card_with_a_slow_cpu_loses_its_load` allows 1.5 s for the backlog, which is too short in 7 of 16 seeds. The survivors then run at about 98% of their peak,
  so only a much earlier failover would help. I lengthened that time in proportion to the backlog, which was less strict, and restored it.
- `two_cards_that_stay_slow_replace_each_other_only_once` fails in 1 of 16 seeds, as before: the card that returns at a tenth of its speed is suspected for overdue links.
- The suspicion of a whole host for overdue direct links, while connections were opened, was not reproduced.

## Overload that gathers, and stalls that count twice

On new seeds, from 101 on, several scenarios failed far more often than recorded above. A dump of the monitor's state showed four causes.

| Cause | Change | Failed seeds, each change on top of the earlier ones |
|---|---|---|
| On an overloaded network the clients' windows gather at one host. The other cards still have backlogs, but short ones, so the guard expired in the middle of the overload | Only a long backlog starts an overload, but any backlog prolongs it | `overload_of_the_network_makes_no_card_slow`: 11 of 56, then 0 of 64 |
| A service card's probe reply carried the time of its previous cycle. After a stall, the measured interval therefore included the whole stall. The needless failover then blocked that of a really slow host, and up to 226,000 packets failed | The reply has the present time. The replies that show a card 90% busy must span the whole interval | Delayed host beside a stalling one: 6, then 2 of 32. Capped host: 9, then 8 of 32 |
| One retransmission made a quarter of the cards wait 225 ms, which counted as overload | A long backlog lasts four times `slow_delay_ms`, not three. The first change makes that affordable | Capped host beside lossy links: 3, then 0 of 96. Network overload: still 0 of 64 |
| A card that catches up after a stall is saturated. That tripled the evidence needed against a host at a tenth of its rate, which went after 700 ms | A severe backlog at under a quarter of the others' present rate needs no extra time | Capped host beside a stalling one: 8, then 2 of 32, together with the previous row |

| Scenario | Failed seeds before | After |
|---|---|---|
| `overload_of_the_network_makes_no_card_slow` | 11 of 56 | 0 of 128 |
| `overload_of_the_network_fails_over_no_card` | 0 of 56 | 0 of 32 |
| `much_slower_host_loses_its_load_within_a_second`, six variants | 16 of 192; packets failed in 12 | 4 of 192; packets failed in all 4 |
| `falling_load_fails_over_no_card`, with stalls | 1 of 32 | 0 of 32 |
| `stalls_below_the_suspicion_timeout_fail_over_no_card`, new | 15 of 16 | 0 of 16 |
| `saturation_of_another_card_delays_no_failover_of_a_capped_host`, new | 16 of 16 | 0 of 16 |
| `card_with_a_slow_cpu_loses_its_load`, two variants | 5 of 64 | 5 of 64 |
| `two_cards_that_stay_slow_replace_each_other_only_once` | 2 of 32 | 1 of 32, by chance |
| `distant_host_replaces_a_part_that_is_out_for_its_rate` | 1 of 32: the host went as silent | 0 of 32, by chance |

The changes were chosen on the same seeds, up to 164 for the first row. None has run on several real hosts.

The first change has a cost: a host with lossy links can prolong an overload that has ended. In `overload_ends_although_the_weak_host_still_has_backlogs`,
a capped host then stayed for 2.7 s in 1 of 48 runs. Before, 1 of 48 failed for the second cause.

What did not work:

- The present time in replies, without the longer busy interval, failed 26 of 32 seeds with a capped host. Two replies just after a stall made a card saturated.
- Counting another card's saturation only from its first reply changed no seed. Forgetting it after a second left 4 of 32, but also weakens the guard against mild slowdowns.
- More evidence against a card that is itself starting fixed both failures of the growth below, but `slow_card_that_is_only_a_replica_is_failed_over` then fails.
- Taking a card's highest rate since any reply, not only since the first and a recent one, fixed one seed of 32. With it, the default seed diverged after an
  unchanged failover and met the first open case below, with 25 packets. One seed is too little evidence, so it was left out. The default seed passes by chance.

Still open:

- **A stall of one host during the failover of another fails 2 to 41 packets in 3 of 64 runs.** The slow host goes after 320 to 470 ms, and its lease ends 200 ms later.
  In the traced runs a promoted replica then stalled for 150 to 185 ms, and had to catch up, so the worst delay is 1,013 to 1,046 ms. The failover cannot be much earlier,
  because a shorter wait may be a stall.
- **A needless failover blocks a needed one that starts within a second.** In 1 of 64 runs, two stalls in a row got a card failed over at 65% of the healthy rate.
  The delayed host then stayed for 2 s, and 41,000 packets failed.
- Overload evicted no card as silent in 88 runs, but nothing was changed for that. With a timeout of 60 ms it still does.
- A new card behind 80 ms of data latency is failed over with its host in 2 of 32 seeds of `growth_fails_over_no_card`. It is mostly idle, but its packets have a severe wait,
  presumably in transfers. No packet fails.
- `card_with_a_slow_cpu_loses_its_load` fails no packet. The card goes after 335 to 375 ms in the failing seeds. In four, packets still wait 69 to 162 ms after 1.5 s;
  in one, the worst delay is 771 ms, against a limit of 750.
- A card that returns at a tenth of its speed, or its interface card, can be suspected for overdue links.

## Three thresholds that follow `max_hold_ms`

`LinkBacklog` refuses saved packets at three fractions of `max_hold_ms`: `kMaxDelayFraction`, `kMaxPredictedDelayFraction` and `kMinDelayFractionForPrediction`.
They do not detect congestion, for which it has fixed delays. They predict whether a packet will expire, and `max_hold_ms` defines that. With fixed values, a longer
`max_hold_ms` would still refuse saved packets that could get their verdict, and a shorter one would let them time out before any refusal.

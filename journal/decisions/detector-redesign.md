# A smaller failure detector

Supersedes the rules of [slow-parts.md](slow-parts.md), and the CPU rules of [cpu-wait-counts-as-slowness.md](../bugs/detector/cpu-wait-counts-as-slowness.md) and
[starved-cards-are-suspected.md](../bugs/detector/starved-cards-are-suspected.md). [detector-ablation.md](detector-ablation.md) has what each old exception prevented.

## Problem

The detector had grown by one exception per bug. Slowness alone had five rules, about 25 exceptions and 13 timestamps per card. Nobody could say when a card would go,
and healthy cards still went on busy CPUs and under overload.

## Design

| Concept | Replaces |
|---|---|
| **Stall allowance.** Each heartbeat says how late its sender's timer ran. Four times the delay that over a quarter of the members have had is added to the probe deadline of remote cards, to `max_stall`, and to the limits for links, heartbeats and slowness | Run queue waits per heartbeat, missed heartbeats, the successors' share of a CPU, the controller's long stall, and late replies without CPU waits. None of those covered a card of another host |
| **Lost time.** A saturated card is slow when its heartbeats show it 300 ms behind healthy cards, or 150 ms if it has nearly stopped. A stall counts as two intervals at most, and never toward the shorter limit | Three rules for the rate, the load probes, and longer measurements for a sole interface card, starting cards, a saturated peer and a recent failover |
| **Distance is a property of hosts.** The probes that find brief cuts carry their send time | Reference cards, response time medians, and the rule for an unanswered load probe |
| **Overload is one state of the cluster,** with a start and an end condition | An extension time per card, two majority tests and the check that all have kept up |

The sender measures the delay, because a cut also makes heartbeats arrive late, and a crash just after a cut must not wait. A card that is silent now has reported nothing, so two
crashed hosts of five raise no allowance. The allowance normally ends at half of `heartbeat_timeout_ms`: a report, a probe, 500 ms and a lease take 808 ms, against `max_hold_ms=1000`.
With that as a hard limit, stalls of up to 600 ms still caused a suspicion in 4 of 12 tests of four schedules each. Such stalls fail packets anyway, so they get twice their length, and a late round trip allows
for them too: 0 of 18.

## What was tried

| Variant | Result |
|---|---|
| One limit of 300 ms, stalls included | A stall of 819 ms counted as slowness. A capped host went after 525 ms |
| 250 ms, with each sample capped at one interval | A host that stalls for 200 ms in 350 displaced a capped one, which then returned |
| 250 ms, and a late heartbeat ends the measurement | A capped host beside a stalling one failed 2 packets, and a slowdown of 450 ms cost a host its only interface card |
| 150 ms for every severe backlog | As fast as the old design, but slowdowns of 350 and 400 ms were failed over, as without their old exceptions |
| **150 ms below an eighth of the healthy rate, else 300 ms** | Chosen |
| Owners' reports count for any replica | A narrow path made a card with a normal rate slow. They count only for a replica with few packets, as before |
| At most 30 ms of queueing is deducted from a round trip, as before | Without a reference card, a flood made a host distant, and 320 packets failed. The whole queueing delay is deducted |
| A missed round is judged by the card that was probed | With 100 ms of delay the probed card changes before its reply. The host seemed cut off, and stayed for 1.6 s |
| The mean rate decides whether a card has nearly stopped | Its first sample is partly from before the fault, so a capped host went after 465 ms, and 115 packets failed. The latest rate decides |
| A late heartbeat ends the measurement, as first committed | An independent test stopped a card or host for 70 to 160 ms at a time, with bursts of 3 to 20 ms. Up to 1.5 M saved packets failed, in 11 of 16 runs, and none with the old design. A card at a quarter of its speed has late heartbeats too, and went after up to 1 s. With stalls counted, no packet failed in 8 of 8 runs |
| The stalls of one host of three raise the allowance | That host delayed its own failover by 500 ms. A second host must share them |
| Any slow card may go | A healthy card that waited for a slow one's leases had nearly stopped, and went first in 3 of 12 seeds. Only the card that is furthest behind is judged |
| A distant host's reports count, since no scenario needed that exception | `test_distant_host_is_failed_over_until_its_delay_ends` found no failover in 180 s, in 1 of 6 runs. The cause was not confirmed, but the old design had this symptom without the exception. It is back |
| An interface card is saturated only if it is busy or its link is congested | One that was paused for 60 to 120 ms at a time seemed idle and stayed, and 0.3 to 1.3 M saved packets failed. The simulator had missed it, because its stalls count as waits for a CPU |
| A late heartbeat also shows that it is saturated | Pauses of 60 and 100 ms rarely make one late enough: the card went after 1.3 and 1.4 s, and packets failed. A rate below an eighth of the healthy rate counts too |
| The stall of any interface card raises the client's allowance | After one stall of 130 ms, the client left the next silent card after 246 ms, with a timeout of 24 ms. It now takes the shorter stall of two cards |
| An overdue heartbeat counts as lost time | A card at a quarter of its speed went after 320 to 575 ms, but two stalls of 140 ms caused a failover in 9 of 14 tests |
| A sample is dated by its arrival | Heartbeats that a cut had queued all counted as recent |
| Overload is judged per candidate, and forgotten after a second | The windows of an overloaded network gathered at one card, which went after 3 s in 1 of 3 seeds |

## Overload of the interface cards

One host with 3 service cards on one CPU and 2 interface cards was offered twice its peak. Both interface cards have a backlog at first. Then one falls to 8 to 33% of its rate while it is
100% busy, and stays there for seconds, while the other keeps up. `perf` shows `PacketRouter::expire_packet` first: once its queue is `max_hold_ms` deep, it spends its time on timeouts.
So that card really is slow, but its failover only moves the overload to the other one.

A guard that remembered the overload for one second still had a failover in 3 of 3 runs. Now an interface card is spared until the queue that it shared with the others has ended. The cost:
one that becomes slow during such an overload stays, and `status` names it. The collapse itself [has since been fixed](interface-card-overload.md). Three runs then passed without the guard too, but it stays: a card on a busier CPU is behind for the same reason.

A card must also be below 70% of what its failover leaves per card, which is 35% of the healthy rate with two cards and 64% with twelve.

## Comparison

| | Old | New |
|---|---|---|
| Lines in `src/controller/failure/` | 2,791 | 2,433 |
| Of those, for slowness | 1,096 | 574, and about 40 for distance |
| Failed tests of about 250: the scenarios for slowness, floods and busy CPUs, with three further seeds | 4. None failed a packet | 3. One failed 30 packets, in `slow_host_replaces_a_part_that_is_out_for_its_rate` |
| Known issues among those scenarios that pass | | Half of each CPU (two tests), and a fifth of a CPU |

Three of those scenarios have [longer limits](#cost) for the new design. So it is neither half of the code nor strictly better: the rules for silence and cuts are unchanged, because
[nearly each is needed](detector-ablation.md#silence-and-cuts). In the one case with failed packets, an earlier trace showed a card at a tenth of its speed that was first suspected as silent.

The delays of a rebalance on loaded links and of a failover onto saturated cards remain. In their scenarios the detector made no wrong suspicion: one had none and a delay of 63 ms, and the other only
that of the paused card, and 96 ms.

## Cost

A real link takes a longer path for a queue for about a second, so a distant host goes that much later unless its rate falls. Deducting only 30 ms again made a flooded host distant in 4 of 12 runs.

A service card at a quarter of its speed goes after 500 ms, not 310, and its worst delay is 648 ms, not 446. The survivors then need longer for the backlog. No saved packet fails.
With real processes, an interface card that ran in short bursts failed no packet in 11 of 13 runs, and in 10 of 10 with the old design. In the other two it stayed, and 26,000 and 600,000 packets failed.
The shared machine then had a load average over 110 on 32 CPUs, and the old design did not run beside those two. The cause is not known.
A card that crashes while the others stall, or within a second of another host's failover, goes up to 500 ms later. A heartbeat has one more field, and the packet path is unchanged.

`experiments/old_detector/` has the files that were replaced.

## As built in 0.4.0

### Reasons

The leader suspects a card that is **silent**, **cut** from its peers or [**slow**](../../docs/control-plane.md#slow-cards-and-hosts). A wrong suspicion costs copying, never a record. `src/controller/failure/detection_timeouts.h` has every time of this section.

For example, host2 loses power, with `suspicion_timeout_ms=150` and `lease_duration_ms=120`:

| ms | Event |
|---|---|
| 150 | A card of host1 has waited the whole timeout for card 2, and reports it. The leader probes both, and the other cards of host2 |
| 188 | A quarter of the timeout has passed, and only the reporter has answered. One entry suspects all cards of host2 |
| 308 at most | The last lease of card 2 has ended, and its replicas answer the waiting packets |

`status`, the controller's output and the log give the reason:

| Reason | What happened | What to do |
|---|---|---|
| `its process exited` | A process of the same host saw the exit, so nothing is awaited | Read the card's log |
| `did not answer a probe` | It is paused or cut off | Nothing if it rejoins. If healthy cards are suspected, give them cores or raise `suspicion_timeout_ms` |
| `no card of its host answered`, `no host of its failure domain answered` | The host, its relay or a whole [rack or site](../../docs/deployment.md#failure-domains) is down or cut off | Repair it, or remove it by force |
| `no heartbeat`, `has not heard the leader` | No traffic revealed the fault, so it took `heartbeat_timeout_ms` | As for a probe |
| `its links ... are overdue` | Both ends of a link answer, but do not reach each other. The card with the most such links goes; in a tie an interface card, unless it is the last. Two service cards always remain. A cut between two hosts takes cards of only one, and a last copy only if it must | Check the routes and firewalls between the named cards |
| `only clients of its host keep waiting` | An embedded card waits for a service card that has idle time. It uses standalone cards until it rejoins | Check that client's link |
| `packets kept waiting` | It answers, but [too slowly](../../docs/control-plane.md#slow-cards-and-hosts) | Give it its CPU time or bandwidth back |

A suspected card rejoins by itself when it has caught up with the log, has stopped reporting its peers, and `rejoin_delay_ms` has passed. That delay doubles with each repeated suspicion, up to 32 times.

### Stalls

The leader waits longer where a failover would not help:

| Condition | Extra time |
|---|---|
| Over a quarter of the members, not all on one of several hosts, have just sent a heartbeat late, as on busy CPUs or guests with steal time | Four times that delay, up to half of `heartbeat_timeout_ms`. Longer stalls get twice their length |
| Another host has survived a failover within `heartbeat_timeout_ms`, and the repair continues. Its cards are all busy with that entry | Half of `heartbeat_timeout_ms` |
| The card's process is runnable on the leader's host, its probe replies are late, or it grants leases but acknowledges nothing | Up to `max_stall_ms` |
| The link is [congested](host-path.md#congestion) | Its queueing delay. A card reports no peer while their data still moves |
| A suspected service card has turned out to be alive | Twice `suspicion_timeout_ms`, doubling with each further one, until the rebalancing ends. At most `max_stall_ms` once every partition has two copies |

### Cuts

**The waits of a suspected card, or of a host that was just cut off, are no evidence against other hosts.** The leader probes every other host four times per `suspicion_timeout_ms`. A host that misses a round counts as cut off for half of `heartbeat_timeout_ms`. If a third of the hosts miss it, and at least two, the leader's own host does instead.

For example, the leader's host loses its packets to host2 for 150 ms, and to host3 for 280 ms. Both miss a round, so host3 stays. Had host3 crashed meanwhile, host2 would report it too, and the failover would take the usual time. A cut that affects one peer alone for longer than `suspicion_timeout_ms` before it spreads, or for half a second after the rest has ended, is a cut between two hosts, and either of them can go.

If a card of the serving side crashes before the repair has ended, some records are only across the cut. The leader then forwards their [merge](../../docs/protocol.md), at one message per round trip.

**A leader that may still be cut off suspects nobody.** It must hear a third of the cards to act on reports, and half to act on silence. Of two or more other hosts, one must also answer its probes. Drained cards count only while it hears no other host.

Neither share is needed when **a single host has failed**, however many cards it had: all its members are silent, every other host is heard, and the heard cards have a complete copy of every partition. Two hosts cannot tell a cut from a crash, so there the controller's host serves alone in both cases, and the other keeps its copies as [backups](../../docs/protocol.md#backups).

In these rules, another [failure domain](../../docs/deployment.md#failure-domains) counts as one host.

### Slow cards and hosts

**A card is slow when packets keep waiting over `slow_delay_ms` for it, and its load does not explain that.** It is then failed over like a silent card, with the other slow cards of its host:

| The log says | Evidence |
|---|---|
| `it decided N% of the packets` | It is saturated, and has fallen six times `slow_delay_ms` behind healthy cards: three times for a service card that has nearly stopped. Saturated means no idle time, or waits of five times `slow_delay_ms` and at least `suspicion_timeout_ms` |
| `its host has a longer round trip` | For six times `slow_delay_ms`, every probe reply has been `slow_delay_ms` later than the link's queue explains |
| `writes wait only on the path between` | Replicated writes keep waiting between two hosts, and on no path to a third. The service cards of one of the two go |

For example, with `slow_delay_ms=50`, a card falls to a quarter of its speed. It loses 75 ms of work in every 100, so it is 300 ms behind after 400 ms, and goes at its next heartbeat. A card at 80% of its load takes 1.5 s. A card that keeps up stays. One stall counts as two heartbeat intervals at most, so only recurring ones, as under a CPU quota, make a card slow.

It returns after `slow_rejoin_delay_ms`, which doubles each time that it is still slow. Each such attempt delays some packets again, so drain a card that stays slow. A host with a longer round trip returns only when that has ended. A client on a slow host stays behind the slow link, and its packets can still fail.

A failover must not make matters worse, so there is none in the cases below. Packets can then be [refused](../../docs/overload.md#when-time-is-short). `status`, the dashboard and `flowring_card_slow` still name the cards:

```
warning: service card 3 on host host2 is slow: packets keep waiting over 50 ms for it
```

| Case | What to do |
|---|---|
| The cluster is overloaded. That starts with long waits for a quarter of the other cards, and ends when packets wait for no other host. An interface card is spared until its queue from that time is gone. A card that was recently slow is not spared | Add cards or bandwidth. Stop nothing |
| The card decides as many packets as the others, or nearly as many as its failover would leave | Look for a hot connection in `status`. Give slower hardware a lower weight |
| Another card or host is out for slowness, and is still distant, or the two were slow together, or this one stalls. Otherwise that one returns at once, and this one goes | Repair or remove one of them |
| The card holds a partition's only complete copy | Wait for the repair |
| It is one of two service cards, or the only interface card | Add a card |

A host with half of the service cards or more loses at most one card. Raise `slow_delay_ms` if long waits are normal for your hosts.

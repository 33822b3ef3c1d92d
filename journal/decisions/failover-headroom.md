# Headroom for failovers

## Problem

After `failover-stalls.md`, the worst of 20 events still missed T7 in the dedicated layout (745 ms, 28 refused
connections) and with etcd in the chassis (crash 28 ms, return 67 ms). The handoff's pause reached 22 ms.

## Method

The tracing build of `failover-stalls.md`, with switches that alternate within one run. **Figures are single runs
unless marked.** The guest's speed drifts: the chassis's peak was 176 M packets/s where it had been 211 M, so the
first runs here, at 147 M, were at 84% or more of the peak and say nothing about T7.

## Changes

| Cause | Change | Before | After |
|---|---|---|---|
| While one card is late, every new batch of a client is memory that has left the cache | Prefetch free batches | One worker, with a card paused for 25 of each 40 ms, alternating: 42, 59, 39 M packets/s | 64, 72, 51 |
| The same, in address translation | The generator's heap reserve has huge pages | Likewise: 44, 49, 50, 54, 47 | 55, 52, 53, 63, 70 |
| Fast replies kept the coalescing limit near zero, although the client was behind | 250 us while nearly all batches are full | Alternating every 34 ms: 5.3-6.3 groups per batch; 191, 189 and 213 M packets/s after a crash, a pause and a return | 3.0-3.8 groups; 214, 202, 234 |
| The dedicated layout had no idle core | Three client cores, and one for the controllers and etcd | See the results | |
| A moved card was unprotected for 800 ms | Bursts of four moves, at half the mean rate | Chassis: longest wait for a core 45 ms | 49, 36, 33: no gain alone |
| The watchdog's timer stayed off for 6 ms after any stall, and checked only once | It stays on, and checks four times | p99 of those waits 18 ms, longest 33; worst of 11 returns 65 ms | 7.5 and 8 ms (28 in a second run); worst of 12 returns 24 ms |
| Repeated overdue reports took 40% of etcd's core during the repair's commit | The controller reads no input for up to 7 ms | A pause's commit: 10.0, 11.4, 13.3 ms | 4.7-5.7 ms in five pauses; 6.6, 8.4, 10.2 in a later run |
| The placement made seven passes over all partitions | It works on runs; 30,000 random inputs give identical results | 48 cards, warm, alternating: 650, 635, 627 us | 217, 217, 215 |
| Each entry takes 9 ms of the control core with etcd | Entries during a repair are 60 ms apart, not 25 | Not measured alone | |
| A new owner read 260 KB of idle ages at 24 KB per cycle | A link that carries partitions gets 320 KB, and the old owner releases in one cycle | Half a chassis, alternating: 115, 979, 900 of 10,400 pauses over 5 ms; worst 10.4, 17.5, 11.7 | 83, 30, 56; worst 9.4, 7.8, 6.5. The worst packet delay is unchanged: 37, 25, 42 ms against 20, 43, 32 |

**The reserved core is a change of method for T7:** its load is 70% of the peak of three workers, not four. T4,
`workloads` and T1 above 150 M packets/s still use four.

## etcd

A 1 KB transaction every 20 ms, three members, TLS, with the connection reused. Cells are medians of 30 or 60 commits.

| Variant | JSON gateway, ms | gRPC, ms |
|---|---|---|
| One core, sent to the leader | 5.4, 6.1 | 4.5, 4.1 |
| Sent to a follower | 6.1, 5.9 | 4.3, 4.9 |
| `GOGC=400`, and a backend batch interval of 2 s | 4.9, 6.5 | 3.9, 4.0 |
| `GOMAXPROCS=2` | 6.4 | 4.1 |
| Three cores | 4.3 | 3.3 |

An entry costs 7 ms of CPU in all: 4.2 on the member that receives it and 1.3 on each other, with 43% in the kernel.
Idle members take 6% of a core. No setting helps. gRPC would save 1-2 ms, and was not built.

## Why the dedicated layout refused connections

The interface cards refused them as `overload`. At 185 M packets/s, one service card on a slow virtual CPU was
saturated at 11 M packets/s for seconds after another had failed, and its queue stood at 80-120 ms. Its peers
had the same rate and no queue. That is the designed response to overload, so it was not changed. With four
workers it recurred in both runs (4,284 and 17,916 connections); with three it never did.

A return takes 3-4 s against 1 s for a repair, because one card receives what 15 did, with a slow start of 3 s. Its long
delays are mostly the generator's backlog from the failure before it, or a saturated card that still has the extra load.

## Results

`bench/run.py T7 --store etcd --warm-up 6`, each run at 70% of its own peak, alternating on a slower guest whose virtual
CPUs waited 8-73 s per run for the host. Cells are each run's worst delay in ms, for service cards.

| Commit | Events per run | M packets/s | Crash | Pause | Return |
|---|---|---|---|---|---|
| 13fb957, four workers | 2 | 97, 126, 111 | 248, 26, 98 | 834, 134, 93 | 573, 97, 92 |
| 45b9a68, three workers | 7 | 96, 109, 109 | 87, 24, 133 | 137, 375, 86 | 228, 340, 79 |
| The same, medians | | | 26, 21, 45 | 32, 35, 39 | 7, 16, 20 |

Single runs on the faster guest. **The dedicated layout still misses T7.**

| Dedicated, store and workers | M packets/s, of a peak of | Events | Crash | Pause | Return | Two copies, s |
|---|---|---|---|---|---|---|
| SQLite, 3, with only the reserved core | 151, 215 | 3 | 11 | 29 | 24 | 1.0 |
| etcd, 3, before huge pages and coalescing | 150, not measured | 5-6 | 327 | 102 | 530 | 3.3 |
| SQLite, 3, before coalescing | 170, 243 | 5 | 53 | 120 | 88 | 1.4 |
| SQLite, 4, before coalescing; invalid | 205, 292 | 3-4 | 1,039 | 919 | 1,507 | 4.0 |
| SQLite, 3, all changes | 198, 282 | 5 | 236 | 176 | 233 | 1.7 |
| etcd, 3, all changes; **below 70% of the peak** | 150, 282 a few minutes earlier | 7 | 28 | 40 | 24 | 1.2 |

The round trips of the run at 198 M stayed within 36 ms; the rest is the generator's backlog. During a repair, cards and
generator together sustain only about three quarters of the peak, so a backlog drains slowly. Each gain of the generator
also raises the peak, and with it the load.

| Chassis, etcd, 120 M packets/s | Events | Crash | Pause | Return | Addition | Removal |
|---|---|---|---|---|---|---|
| Crashes only | 12 | 37 | | 24 | | |
| All kinds | 3-4 | 33 | 43 | 39 | 38 | 49 |

Eleven of the 12 crashes stayed within 24 ms. In the other, the whole guest stopped for 6.6 ms, 0.26 s after the crash,
and the backlog drained slowly.

## The handoff's remaining pause

In two traced chassis runs, 154 of 20,354 and 288 of 18,998 pauses exceeded 5 ms, with maxima of 7.6 and 11.4 ms.
**The limit is still missed.** In 425 of those 442, a duty cycle of the old or the new owner took over 2 ms, including its
wait for a shared core. In the other 17, one of them waited for a core for more than half of the pause. 401 belong to removals.

## Cold fills

None of eight full chassis runs suspected a card wrongly. Two of them had no change to the watchdog, so the probable cause
is the last change of `failover-stalls.md`. One of six runs of half a chassis, beside other work, had one wrong suspicion,
whose time and reason were not recorded.

## Wrong guesses

- "A window of 262,144 packets makes the chassis slower." Alternating within one run, windows from 32,000 to 262,144
  gave 158-163 M packets/s. A coalescing limit of up to 3 ms, prefetching full storage, and later compaction
  gave 155-167. None was kept.
- "A longer coalescing limit is better still." 1.5 ms gave the same rate as 250 us, and 16% less beside a saturated card.
- Stopping copies at a queueing delay of 200 us, not 1 ms, gained 0-6% in the dedicated layout. It was not kept, because
  the chassis usually has such a delay.

## Copies that yield to a client's backlog

A service card cannot see a backlog in the generator. `experiments/copies_yield_to_clients.patch` tells it when nearly all client batches
are full, and slows its copies as a queue of its own would. These are three alternating runs of `T7 --warm-up 5 --events 3 --roles service
--connections 30M --capacity 90M`, each at 70% of its own peak, which ranged from 83 to 194 M packets/s on a starved guest.

| | Unchanged | Patched |
|---|---|---|
| Median delay of a crash, ms | 40, 56, 403 | 25, 16, 13 |
| Median delay of a pause, ms | 84, 202, 715 | 171, 48, 38 |
| Worst delay of any event, ms | 129, 230, 1,068 | 1,033, 49, 109 |
| Two copies again, s | 1.1, 1.1, 1.0 | 4.2, 2.9, 1.9 |
| Longest return, s | 2.5, 3.1, 3.0 | 22, 12.5, 4.4 |
| Refused connections | 0, 52, 0 | 203, 0, 0 |

It was not kept. It still misses the limits on delay, and leaves records on one card for two to four times as long.

## Three runs of 20 events in the chassis

| M packets/s | Peak before, after | First 120 s, worst delay | Afterwards |
|---|---|---|---|
| 178 | 255, 187 | 42 ms | 150 M/s delivered, 60 s behind |
| 138 | 198, 156 | 46 ms | 105 M/s delivered, 75 s behind; 3 wrong suspicions |
| 126 | 180, not measured | | Valid, and in `docs/performance.md` |

Both invalid runs fell behind after 120 s, when ended QUIC connections begin to expire, so a regression of the sweep was suspected. The third
run passed that time, and new clusters showed the lower peaks, so the host is the probable cause. A contribution of the expiry is not ruled out.
A fixed load of 70% leaves no room for a host that loses a quarter of its speed.

A dedicated run at 248 M packets/s, 70% of a 4 s peak of 354 M, was stopped by an external timeout in its last round, and gave no delays. In
280 s nothing had been refused, timed out or wrong. It was draining a backlog at the end.

## Version 0.2.0

`bench/run.py T6-T7` and `T7`, with SQLite, each run at 70% of its own peak. The versions ran within an hour on one guest, but did not alternate.
The first column combines several runs of ef6ff07 and a769448, and the others are single runs. Cells are the worst and the median delay in ms, and the number of events.

| Event | Chassis, about 160 M packets/s | 0.1.0, 155 M | Dedicated, 228 M | 0.1.0, 180 M |
|---|---|---|---|---|
| Service card addition | 61, 11 (20) | 28, 27 (3) |  |  |
| Service card crash | 28, 19 (20) | 26, 14 (3) | 54, 32 (7) | 28, 12 (4) |
| Service card pause | 189, 35 (20) | 32, 30 (3) | 164, 123 (7) | 83, 37 (4) |
| Service card removal | 111, 17 (20) | 38, 33 (3) |  |  |
| Service card return | 94, 12 (40) | 72, 23 (6) | 86, 10 (14) | 58, 6 (8) |
| Interface card addition | 21, 12 (20) | 22, 19 (3) |  |  |
| Interface card crash | 19, 8 (20) | 12, 7 (3) | 6, 3 (7) | 3, 2 (4) |
| Interface card pause | 42, 15 (20) | 17, 15 (3) | 14, 13 (7) | 13, 13 (4) |
| Interface card removal | 28, 7 (20) | 22, 9 (3) |  |  |
| Interface card return | 34, 10 (40) | 24, 14 (6) | 7, 4 (14) | 6, 5 (8) |
| Undisturbed | 16, 6 (20) | 15, 11 (3) | 13, 3 (7) | 4, 2 (4) |

**T6 and T7 are still missed, and T7 in the dedicated layout by more than in 0.1.0**. The higher load does not explain that. In three alternating runs of 2b07104 on another guest, at 150, 146 and
189 M packets/s, the worst crashes took 75, 86 and 457 ms, and the worst pauses 291, 272 and 481. Version 0.1.0, at 124, 144 and 152 M, took 13, 36 and 43 ms, and 40, 175 and 84.
**The cause of that regression was not isolated.** One untested candidate is `PromotionSweeper`: until its pass ends, all packets of a promoted partition leave the steady path,
where in 0.1.0 only each record's first did. Another is that copies no longer stop while packets queue.

With `--rate max`, a dedicated cluster kept 87-93% of the survivors' peak while it repaired a crash, and 73-88% after a pause (four events each).
This is the service cards' profile from 40 to 500 ms after the fault, in percent of their samples:

| | Survivors | Crash | Pause |
|---|---|---|---|
| M packets/s | 282 | 255 | 208 |
| The three main lookup stages | 34.0 | 32.1 | 27.2 |
| `execute_requests` | 4.2 | 4.3 | 9.8 |
| `apply_items` | 3.0 | 4.6 | 5.3 |
| `send_backfill` and the policy sweep | 0 | 2.6 | 2.5 |

So copies are now cheap, and the largest increase is the slow path: by rule 9, after a pause, each inherited record's first packet is a write. The rate in that half second is
below the offered one, so the backlog of the 30 ms failover keeps growing. After a crash it drains with only a tenth of the rate to spare. Faster lookups raised the peak,
and with it the load. Saving an inherited partition's records in bulk before their first packets was not tried.

In the chassis the medians meet the limits, and the worst events miss them. The run with the highest load, 173 M packets/s, had the 61, 111 and 189 ms, an addition of 11.8 s
and a repair of 2.8 s. Its round trips stayed within 41 ms, so those were backlogs in the generator; its peak was measured only once, for 4 s.
In the other runs, each miss has a round trip about as long as its delay, so it is a stall.
In the return that took 94 ms, verdicts nearly stopped for 90 ms, 1.8 s after the card had started. These stalls were not traced.

A closed loop leaves copies only their guaranteed share. The saturated chassis then needed 3.0 to 4.5 s for two copies, and 42 and about 50 s for a card's return.

## The writes after a pause

The regression was traced with `perf record -a` around four pauses at 150 M packets/s. From 30 to 450 ms after the fault, about a quarter of the service cards' time went to
rule 9: the first packet of each of 3.1 M inherited records was a write, at about 840 ns on its two cards, where a backfill takes 140. The successors are uneven, so the busiest one
had about twice that, on top of up to 15% more packets. Its queue grew, and filled the generator's window. `PromotionSweeper` took under 2% of the first 100 ms.

| Option | Worst delay of each pause, or the worst and the median, ms |
|---|---|
| Unchanged | 175, 174 (4 events) |
| Inherited partitions are backfilled first, with the share of a merge (`experiments/urgent_repair.patch`) | 181, 171 (4). The busiest card needs 64 ms for it, and every other card waits |
| Unchanged; this and the next four rows alternated in one cluster, on the same five cards | 147, 74, 181, 80, 87 |
| Copies are guaranteed 1%, not 5% | 47, 163, 51, 106, 68 |
| Inherited partitions first, guaranteed 5% | 44, 119, 90, 185, 139 |
| The same, 20% | 79, 78, 101, 176, 141 |
| The same, 1% | 78, 33, 123, 66, 151 |
| **No write for a steady record** | 164, 64 (8) |

Wrong guess: that finishing the backfill sooner is cheaper because it costs a sixth per record. Its sum is, but the busiest card has no spare time for either. No schedule was
better than the noise, so the writes themselves had to go.

They existed because the suspected owner A may hold writes that its successor B lacks. If B answers without a write and then crashes, the third card merges A's copy.

| Design | Outcome |
|---|---|
| A undoes its unacknowledged writes when its copy is retired | Wrong. B may have a deletion whose acknowledgement was lost, and call the connection unknown. The merge would bring it back |
| A undoes exactly the writes that B lacks | Not built. It needs the previous value of every write, and B's stream position in the log, so one more commit |
| **No write of A contradicts a steady record of B** | Built. The cases follow |

| A's unacknowledged write | Why a merge is harmless |
|---|---|
| An expiry | It now needs an acknowledged exact age, so B's record is not steady. The sweep normally wrote that age at an eighth of the timeout |
| An exact age, or saved numbers | A clears them in its retired copy |
| A packet that is re-sent | That attempt is a write on B, unless it is a steady data packet, which changes nothing that A's copy could contradict |
| A packet that times out | It may act at any time (rule 14) |
| A deletion by the policy | B has that policy or a later one, and sweeps before a reversal |

The first version cleared every mark that any replica had not acknowledged. Three of 10,000 seeds then prolonged a record: a new, incomplete replica has acknowledged nothing.
Only a successor that the log shows as complete counts now. If a second replica is retired too, during a move, every first packet is still a write.

A seed beyond 10,000 then overflowed the stack. A request that is held again released the short requests of its id, which first ran the older requests. They are now taken before that.

The costs: a record whose timeout is shorter than a sweep is deleted one pass later, and a packet that finds it expired waits for one more round trip and a retry.

At first every re-sent packet that reached the executor was a write, although the steady path answers a re-sent data packet. The packets that wait out the old owner's lease all take that
route. In `SecondSlowHostTest`, a successor that stalls a quarter of the time then fell a second behind, and four packets timed out. Sorting re-sent packets ahead of a link's queue did not
help (47 timed out). Exempting data packets lowered the worst delay from 1,016 to 641 ms; three other seeds have 684 to 916.

That exemption made `host_with_capped_bandwidth_loses_its_load` worse: 752 to 1,029 ms in seven seeds, against 648 to 712, and the default seed did not recover in time. One card kept alternating
between holding about 1,000 requests and running them in one long cycle, probably because its leases ran out meanwhile. A step of 128 held requests, not 1,024, gave 610 to 681 ms in three seeds, and 707 to
800 in `SecondSlowHostTest`. The simulator charges 100 times a request's real cost, so it overstates this effect. **The step was not measured alone on a real cluster.**

With that change, 20 events of each kind at 149 M packets/s (37b13df) had these worst and median delays in ms: 138 and 41 for a crash, 111 and 58 for a pause, 285 and 12 for a return.

## What remains after the writes

On an Ice Lake guest, five events of each kind, one run each, each at 70% of its own peak:

| Worst and median, ms | M packets/s | Crash | Pause | Return | Refused connections |
|---|---|---|---|---|---|
| b7d8d5b | 89 | 127, 40 | 389, 212 | 385, 88 | 0 |
| 1f1bd9e | 83 | 244, 89 | 260, 144 | 206, 24 | 21,382 |

The median round trips were 9 to 31 ms, so most of each delay is the generator's backlog. `perf record -a` over two repairs shows why that drains slowly:

- The slow path and the promotion sweep are no longer visible. Lookups take 18 to 38% of the survivors' time, so the busiest successor still has about twice the work of the idlest.
- While one card lags, nearly every client batch waits for it. Compacting those batches then takes about 16% of a worker: 8% in `compact_batch`, mostly a page walk for the cold target, and 8 more in `memmove`.
  The three workers already limit the peak, so that is half of the 30% to spare.

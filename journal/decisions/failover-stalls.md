# Stalls during failovers and rebalancing

## Problem

After `failover-under-load.md`, a pause still delayed packets by 46-126 ms. The first full-size runs with
etcd were worse: 325 ms in the dedicated layout at 181 M packets/s, and 123 ms in the chassis at 167 M.

## Method

A temporary build made every process record, each 2 ms, its longest cycle, CPU time, run queue wait, page
faults and packet delays. `perf record -a` on the same clock named what ran during each gap. **Figures are
single runs unless marked**, and the guest's speed drifted between them. Changes were traced in groups, so
each row gives the cost that its change addresses, not an end-to-end gain.

## Causes

None was in the protocol. They were page faults and scheduling.

| Cause | Trace before | Change | Trace after |
|---|---|---|---|
| A backlog touched fresh heap, at up to 15 us a page | Interface cards: 2,400 faults in 4 ms. From the repair to the last old verdict, 19 ms | A background thread faults in a heap reserve once a process is busy | 120-1,100 faults; 13-14 ms |
| After a pause each first packet is a write, so all new copies took their planned size 0.3 s later | One card ran out of resident memory, and held new connections for 230 ms | Such a copy takes a backfill's size. The arena keeps a reserve for one failure, and does not replace it while it is in use | Did not recur |
| etcd was not pinned, and the generator's cores looked least loaded, because its workers shared one session | Workers waited for 10-20% of the time, and lagged by 200 ms | etcd uses the controller's CPUs. Each worker has a session | No wait over 3 ms in 41 s |
| The controller's nice value had no effect outside its session | Its decisions waited a 4 ms tick | The launcher sets the session's nice value | Median of the long decisions 1.8 to 1.2 ms |
| Beside any busy process, a yielding card got one cycle per tick | Each `flowring` command delayed packets by 24 ms | After a slow yield, a card with a backlog keeps the core for a third of that time | Not measured alone |
| A kernel thread kept one core for 12-36 ms, once a second (`preempt=none`) | Chassis: p99 of the waits for a core 32 ms; additions 46-47 ms | `StallWatchdog` | 9 ms; 15-18 ms |
| The repair arrived 8-10 ms after the lease had ended | Repair at 28-30 ms with etcd | `suspicion_timeout_ms` is 10, not 16 | 20-24 ms; 28 ms in the chassis |
| A silent interface card's whole load went to one substitute for 1 s | UDP: round trips of up to 184 ms | The client stops counting the card after a second timeout | 32-45 ms |
| The slowest generator worker fell behind alone | One worker lagged 100% of the time, the others 1-34% | `SharedSchedule` passes packets on with their due times | All lag equally, or none |

In the chassis, the controllers and etcd now stay on the spare core, and an added card never takes it.
Before, it did so on 16 cores, where rebalancing reached 200-535 ms. Twelve changes there now gave 19-37 ms,
and one 85 ms while the other half of the machine was compiling. Nothing was refused.

## Options for a stalled core

The earlier entry blamed these stalls on the host. The run queue wait showed that the guest ran something
else, and a pinned thread cannot be moved by the kernel's balancer.

| Option | Outcome |
|---|---|
| A higher priority for cards | Not built: the kernel thread is not preemptible |
| The controller scans a shared table, and moves other processes | Not built: it needs a controller on every host |
| A thread in each card that wakes every 2 ms | Not built: 30,000 wake-ups a second in a chassis |
| **A timer that the polling thread restarts every 1 ms** | Built. Its thread runs only after a stall, and pins the card to its own CPU, which evidently works |

A dedicated service card then shares an interface card's core, and the median delay around such a move was
15 ms, against about 23 ms for the stall. Moving dedicated interface cards too was worse: they displaced each
other, the p99 of their waits rose from 8 to 14 ms, and one return took 63 ms. A stall of the virtual CPU
itself also stops the timer, so it is not covered.

## The handoff's pause

The reported maximum of 117 ms exceeded every packet's delay, which is impossible during the load. The gauge
covered a card's whole life, so it included transfers while the tables filled. During events in the chassis
the mean is 1.2-1.4 ms, 1-3% of the partitions exceed 5 ms, and the worst of a run is 13-14 ms, or 49 ms with
an unmoved stall. **The 5 ms limit is missed.** The pause includes any stall of either card. Three quarters
of the slow ones belong to removals, whose new owners lack every idle age; sending those ahead was not built.

## Results

`bench/run.py T7 --rate 150M --events 3 --roles service --warm-up 5 --connections 20M --capacity 72M`, with
SQLite and default settings, on a slower, idle guest. Cells are the worst event of three alternating runs, in
ms. The new commit also has other changes. Nothing was refused.

| Commit | Crash | Pause | Return | Pause, round trip | Return, round trip |
|---|---|---|---|---|---|
| bfbc8eb | 54, 59, 22 | 260, 158, 60 | 222, 94, 24 | 57, 103, 52 | 20, 21, 20 |
| b28a64d | 39, 13, 29 | 120, 58, 106 | 79, 25, 45 | 39, 42, 41 | 39, 24, 44 |
| b28a64d, first 0.1 s | 23, 11, 22 | 42, 47, 52 | | | |

The round trip of returns became worse, for an unknown reason. One run of `T6-T7 --rate 167M --events 3 --store
etcd` on the chassis gave 21 ms for a crash, 44 for a pause, 21 for a removal, at most 20 for an interface card,
and 110 for an addition, whose round trip was 29.

## Wrong guesses

- "The interface card must re-send in steps, oldest first." It already sends the oldest first, and much of its
  200-300 ns per packet was page faults. It now takes 2-3 ms for a pause.
- "A 16 ms lease will help." With etcd the repair comes later than that, and each stall over 12 ms also held
  the packets of the stalled card's owners. It stays at 20 ms.
- "The planner stalls the chassis for 30 ms." It takes 9 ms.
- With the 10 ms timeout, one or two cards were wrongly suspected while a chassis filled. Counting state `D`
  as runnable did not stop that. A card that was runnable when probed now gets one more quarter timeout,
  because its reply may be unread. Two of the next three fills still had one. Of 57,776 samples of a probed
  card's state, 68 found it asleep, so a sleeping card now gets that time too. This last change is unmeasured.

## What remains

`failover-headroom.md` continues from here.

- The dedicated layout's peak is the generator's, and the generator slows down when many batches are pending.
  At 195 M packets/s, 70% of a peak measured a minute earlier, all workers lagged by up to 680 ms, while round
  trips stayed within 50 ms in one run and 111 ms in another. The same happens on UDP at 51 M.
- etcd takes 10 ms of CPU per entry, 0.6 cores during a rebalance. In the dedicated layout that comes from
  interface cards. In the chassis, three members and three controllers share a core, so a repair's commit
  takes 10 ms, against 1 ms with SQLite.
- On UDP, one client abandoned its session with one card every 30 ms for a while, with round trips of 100-145 ms.
  A later trace found that pattern on [a starved interface card](udp-link.md#isolation-in-the-dedicated-layout).
- Shared memory queues still fault in their deeper blocks at a link's first backlog.

## The watchdog during a cold fill

A chassis that fills on memory which the host has yet to back has page faults on every core. The first watchdog then
moved cards all the time. M packets/s from the 6th second on, in single runs:

| Variant | Rate | Timeouts |
|---|---|---|
| The first watchdog, two runs | 0.6-0.9, 1.5-3.4 | 760, 0 |
| With page faults on any CPU | 1.9-2.4 | 0 |
| Without the heap reserve | 1.0-1.6 | 81 |
| No watchdog | 6.7-7.1 | 0 |
| At most one move per card in 500 ms | 3.3-5.0 | 0 |

The interval is now 800 ms, just below the period of the kernel thread's stalls. The first version also exposed the
defect of `late-duplicates.md`.

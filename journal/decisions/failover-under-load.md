# Failover and rebalancing under load

## Problem

At 70% of the peak rate, service cards missed every limit of T6 and T7: 180-220 ms for an addition or a
removal, up to 822 ms for a crash, and refusals when a card returned. The repair entry itself took a few
milliseconds, and three attempts at pacing the backfill had changed nothing (`packet-path-speed.md`).

## Method

A temporary build made every process sum, in 5 ms buckets of a mapped file, its cycles, thread CPU time,
page faults, slow-path requests and the time in a dozen functions. Laid beside the generator's timeline,
that shows which process was behind, and what it was doing. **Figures from traces are single runs**, most
on half of the machine (8 + 4 cards with a core each, or 24 + 6 cards on shared cores). The packet path
became faster during this work, so the cost that a change removed is given, not an end-to-end gain.

## Causes, in the order found

There was no single cause. Each of these could take a card at 70% past 100%, and an open loop then queues.

| Cause | Trace before | Change | Trace after |
|---|---|---|---|
| Each entry made the controller rescan all assignment runs, which were split but never merged. It runs at nice -10, on some card's core | Deciding took 60-80% of a core; the card there got 6 of 39 ms | `AssignmentTracker` updates only changed partitions; equal runs merge | 4-9% |
| The same fragmentation, on the failover's critical path | 10 ms to decide, 8 ms to apply on a service card | The same; placement by runs; cards skip partitions that they do not hold | 1.7 ms; 2 ms |
| Rule 9 sent every packet of a repaired partition through the slow path, and made each first touch a write | 25-30% of all requests, against 4% | Steady records are exempt (below) | 10%, with no extra writes after a crash |
| An interface card read every pending request of a link, a cache miss each, whenever an entry moved one of its partitions | Up to 70 ms per cycle under backlog | The packet's handle holds its hash; a silent card is sent nothing more | 5-9 ms, once, after a pause at 175 M/s |
| A joining card took 32 transfers from each of its sources in one pause | Not measured | Limits in records, per sender and per receiver | Mean pause 1.2 ms |
| The backlog test (768 requests per cycle) still allowed a full window every 4 ms | A saturated card spent 15-23% of its time copying | `CopyPacer`: 0.28 M entries/s while requests queue for 1 ms; slow start | Still 12% of a core that three cards share, so copying now stops for the first 250 ms |
| Incomplete copies took their planned size at the first write, which exhausted resident memory | New connections held for 150 ms, for 1.5 s | They grow in small steps; at most 262,144 records await a backfill | Did not recur |
| Resizing backfilled tables faulted in more memory than the backfill had | 50 ms at the end of a return | Resizing waits for 12% growth | Not measured alone |
| A resumed card rejoined while still applying 115 old entries | Its leases were 35 ms late | It must be within 4 entries | Did not recur |
| A due lease sent its whole batch through the slow path, so longer cycles made requests costlier | 15% slow on a backlogged card, 7% elsewhere | Renewals are requested before the batch | 3-4% on the busiest cards |
| Detection of a silent card took 31 of the 50 ms | Repair at 33 ms | `up` chooses a 16 ms timeout on one large host | Repair at 22-25 ms |
| Page faults and the controller ran on any polling core | A service card lost 36% of its time | Spare cores for added cards; interface cores for background threads | They now delay an interface card instead, so entries are also spaced further apart |
| The benchmark started `flowring status` every 50 ms | 20 ms of CPU each | It follows the controller's log | |

## Rule 9: which entries must wait for the new replica

The rule prevents one schedule. A expires k, B never gets the delete, B takes over and accepts k, B
crashes, and C merges A's tombstone. That needs a retired copy that has writes which the owner lacks, on a
card that can still give it out. So a steady record needs no write in two cases:

- This card was already the owner, and a replica had acknowledged the entry. Nobody else wrote.
- The owner's copy is complete, and every holder of a retired copy is dead.

Otherwise, as after a pause, a record's first packet is still a write, and later ones take the fast path.
That path needed no new test: only an owner sets the steady flag, and a waiting verdict sets the dirty one.

The first draft exempted every clean entry. Then a re-sent SYN, whose record had reached B just before A
died, would be admitted with one live copy. Found by reading; `successor_of_a_dead_owner_admits_no_connection_alone`
covers it. The cost of the exemption: a connection that only sends data during a repair now gets its second
copy with the backfill, like an idle one, and is lost with its partition if a second card crashes first.

**Not built:** exempting the successor of a merely suspected owner. The replica's own idle age rules out an
unreplicated expiry, but not a deletion under an earlier policy or timeout; that needs markers in the stream.
Letting the old owner undo its unacknowledged tombstones is wrong, because the replica may have them. With
the other causes gone, the writes after a pause did not saturate a card by themselves.

## Options for the transfer's pause

Idle ages still travel inside the pause. Sending them after the release needs a state in which expiry is
suspended and records that look expired are held. Sending only hashes is inexact, since 16 bits distinguish
the 2,300 records of a partition. Bounding the records per pause needed no protocol change. It cannot bound
the worst pause, which is that of a stalled card.

## Wrong guesses

- "Serializing a partition in one step stalls the card": 47 ns per entry, 0.16 ms for 3,400.
- "Evaluating the policy again overloads a joining card": by estimate it adds 10% to that card's time for
  a few seconds, and no trace showed that card as the bottleneck for this reason. Nothing is carried.
- Two pauses took 180 ms to detect, and the stall allowance was suspected. `up` had seen other work on the
  machine, and had chosen a 150 ms timeout.
- A fixed rate taken from another run is not 70% of the peak. Just after the generator has opened its
  connections, a fifth of the packets take the slow path, so T6 and T7 now warm up for longer.

## Results

`bench/run.py T7 --roles service --events 2 --connections 16M --capacity 40M`, dedicated layout, on an idle
32-core guest: three alternating runs, each at 70% of its own peak. The new commit also has the faster packet
path and the lighter benchmark driver. Cells are each run's worst delay in ms.

| Commit | M packets/s | Crash | Pause | Return | Undisturbed | Refused |
|---|---|---|---|---|---|---|
| 2a43fa6 | 97-110 | 86, 198, 469 | 112, 496, 837 | 220, 1,406, 1,447 | 96, 488, 815 | 0, 23,413, 23,772 |
| 2b88c69 | 156-158 | 16, 13, 18 | 126, 75, 72 | 74, 19, 10 | 14, 18, 9 | 0 |
| 2b88c69, round trip | | 15, 13, 17 | 79, 49, 55 | 14, 18, 9 | 8, 10, 8 | |

Two copies were restored within 0.7 s, against 0.43 s before: pacing costs that time. Single runs on the
noisier guest, none with a refusal:

| Run | Worst delay, ms |
|---|---|
| T7, chassis, etcd, 40 M connections, 135 M packets/s, 3 events | Crash 43, pause 48, return 36 |
| T7, dedicated, 30 M connections, 175 M packets/s, 3 events, before entries were spaced | Crash 22, pause 96, return 86 |
| T6, half a chassis, 30 M connections, 70% of the peak, 4 events, two runs | Addition 230 and 322 (medians 46 and 50), removal 121 and 70. Handoff pause: mean 1.5, worst 31 |

- "A 10 ms suspicion timeout will bring a pause under 50 ms": at 160 M packets/s the median round trip of
  seven pauses was 43 ms and the worst 84, against 50 and 67 for five pauses with 16 ms. Not adopted.

## What remained

`failover-stalls.md` continues from here, and corrects the first two items.

- A pause still misses 50 ms. Its repair arrives after 22-25 ms. An interface card then takes 200-300 ns per
  withheld packet, in one cycle, to mark, sort and send them, and the successors need about 8 ms more.
  Doing that in steps, oldest first, is the next thing to try.
- The host stalls single virtual CPUs for 15-35 ms every few seconds. One such stall during an event, plus
  the time to drain its backlog, exceeds 50 ms; undisturbed intervals of 0.3 s reached 35 and 106 ms.
- The dedicated layout's peak is the generator's. At 70% of it the slowest worker has almost no spare time,
  and its lag, up to 600 ms in one run, counts as delay. The benchmark prints the round trip beside it.
- With no spare core, a returning card's page faults take 4-5 ms at a time from whichever core runs them.
  Half a chassis has one spare core, which the added card takes; in its two worst additions the generator
  lost its core for up to 24 and 105 ms at a time.
- A T7 run at 181 M packets/s with 20 M connections and `--capacity 48M` was invalid. The capacity was too small
  for 85 s of ended connections, so 8 M were refused as `table_full` or `replica_full`, and the generator fell
  3 s behind. Round trips stayed within 29 ms for eight crashes and 51 ms for eight pauses.

# One scheduler for background work

## Problem

A service card ran its background work from a list of 14 calls. Five had a pacer of their own, with assumed costs per
entry or byte, and nothing bounded their sum. A backfill, a merge, a release and a policy sweep each took a whole
partition in one step. Two of the pacers ignored queueing packets, and only one saw a queue at an interface card.

## Design

| Option | Outcome |
|---|---|
| A budget of 20 us per cycle, and nothing else | Rejected by arithmetic. With cycles 1 ms apart that is 2% of a core, and draining a card of the chassis would take 10 s |
| A guaranteed share of elapsed time | Rejected. Three cards on a core, each sending and receiving, would triple it. `failover-under-load.md` found 12% of such a core too much |
| A guaranteed share of the card's own time for messages | Alone, it gives a starved card nothing. **Kept, with a floor** of a quarter of the time between two cycles, from which the budget also grows |
| Tasks that notify the scheduler | Not built: a missed notification stops a repair. Each task has an inline test instead |
| The thread's CPU clock | Not built: it is a system call. The meter reads elapsed time, and a step is charged at most 1 ms |

A cursor is a position in hash order, because a slot index misses the entries that a deletion or a resize moves.
The receiver of a backfill stores entries while it handles messages, so its request is charged in advance.

## Measurements

**All figures are from the loaded simulator; `failover-headroom.md` has those of real clusters.** Ranges cover five seeds, and each ablation has one. The cluster has 12 + 6 cards with a core each,
at 70% of their peak, and the chassis's records and partitions per card. One simulated record stands for 100.

| Event | Duration | Worst delay | Longest pause of a transfer |
|---|---|---|---|
| Addition | 2.2 s | 1 ms | 1.0-1.2 ms |
| Removal | 1.7 s | 4 ms | 4.4-4.9 ms |
| Crash | 0.9-0.95 s | 5-7 ms | |
| Crash at twice the peak rate | 2.75-3.0 s, at 91-93% of the survivors' peak | | |

The old pacers counted entries, so at this scale they limited nothing. They gave 95, 60 and 128 ms and 80%, which
shows what copies cost without pacing, and is no measurement of the old version.

## Ablations

The network rows have six hosts at 70% of what their links of 1.6 Gbit/s carry, with the network pacer's rates scaled too.

| Loop | With | Without | Decision |
|---|---|---|---|
| The window of requested entries | Crash 6 ms; removal's pause 4.7 ms | 32 ms; 8.0 ms | Kept |
| The mean partition size as the charge before the first answer | Crash 6 ms | 45 ms | Added |
| Shrinking the window while copies are slow | Network: 361 ms, repair 3.9 s | 361 ms, 3.95 s | Removed |
| The sender's pause for a queueing link | Network: 361 ms | 383 ms | Kept, on weak evidence |
| `NetworkCopyPacer` | Network: 361 ms, 3.9 s | 390 ms, 3.4 s | Kept. The simulator barely resolves it; `scale-out.md` measured it alone |
| The slow start of 3 s, the stop of 250 ms, and a quartered window while packets queue | Not run | The table above meets T6 and T7 | Removed. None had a figure of its own |
| Long prevalidation steps with a prefetch; the interface cards' backlog flag | Not run | | Kept. The simulator has no cache, and does not reach the flag; `policy-reload.md` measured both. The flag now slows every task |

With those links and the scaled pacer, a removal did not end within 60 s in any of three variants. The cause was not determined.

## Wrong guesses

- "The 45 ms after a crash are writes of dirty records." A longer warm-up left the slowest card as slow. It spent 38% of its time storing
  entries: its first requests timed out behind busy senders, each timeout widened the window, and no request
  was charged before an answer had told the size of a partition. The old pacer had the same gap.
- Charging a read of a value like a sent entry made the promotion sweep take 21% of each card for 100 ms.
- With a scaled window, `overload_of_the_network_makes_no_card_slow` failed in 6 of 8 seeds, always on the leader's host.
  Rebalancing then lasts longer, and log entries, whose bytes are not scaled, probably fill that host's link. So only the
  tests of copies scale the window. A leader on a saturated link may be worth a test on real hosts.

## Still whole partitions

Resizing one table, erasing a partition's tombstones after a backfill or before a release, and clearing a reused policy generation.

## Refusal thresholds

The delays from which new connections are refused were made constants of 75, 100 and 250 ms, independent of `max_hold_ms`. The fault
test that caps a host at 2 Mbit/s then had six SYNs refused, although its packets may wait for two minutes. Those refusals exist only
to keep saved packets from expiring, so they follow `max_hold_ms` again. A setting of their own would need that test to set it too.

## As built in 0.4.0

### Rebalancing

The planner runs in the background whenever the active service cards or their weights change. Each partition's next step then follows from its assignment and the ring alone, so changes can overlap and a new leader continues from the log. An owner has at most `max_open_backfills` planned backfills and `max_open_transfers` open transfers per 2,048 partitions that it owns. The whole cluster has at most four cards' share of the partitions in planned backfills, or `max_open_backfills` if that is more. At most 32 cards are admitted at a time, from alternating hosts.

Large tables have further limits, which keep a move from delaying packets:

| Work | Limit |
|---|---|
| Records in one card's open transfers, whose packets wait | 24,576; 4,096 for a replica that becomes the owner |
| Time between entries other than failovers | 5 ms, plus 50 µs per member. From 4 M connections on, 10 ms, or 60 ms while a partition is degraded |
| Records in the planned backfills to one card | 262,144, from as many cards as possible |
| Entries that a card sends, and that it requests, for backfills | 30% of a core each, or within a host up to 45% for a card that owns few partitions yet; [less while its packets queue](../../docs/overload.md#background-work) |
| Entries between hosts, for backfills and for replicas that become owners | The [spare bandwidth](host-path.md#congestion) |

A card without spare time therefore restores its second copies more slowly. The controller logs `every partition has two complete copies` and `rebalancing has ended`. In `status --json`, each service card has the counters `transfer_count`, `transfer_pause_us` and `slow_transfer_count` (over 5 ms), and the gauge `max_transfer_pause_us`, which restarts after 2 s without a transfer. A pause lasts from applying a transfer until the card answers for the partition, and includes any stall of either card.

A suspected card, or a single dead one, keeps its tokens. A repair puts each new replica where the ring without that card assigns it, and the card gets the same partitions back when it returns.

A removal or drain is refused if it would leave fewer than three active service cards, no interface card, or too little room for the current connections with one more card down. A restart may leave two service cards and needs no spare room. It may leave no interface card only if the cluster has just one.

A repair that would leave no replica waits if a drained card has just stopped, for up to half of `max_hold_ms` after that card was last heard. Its next incarnation then becomes the replica, and no new connection is refused. A forced removal is refused while the controller hears the card. That of a host spares the running cards that joined after all its silent ones, so a replacement may have the same name.

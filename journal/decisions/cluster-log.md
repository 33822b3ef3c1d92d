# The cluster log: representation and distribution

## Problem

Every card applies every entry on its polling thread and looks up an assignment per request. With 1,000 cards, an entry must reach all of them in 20 ms, and an empty card must stay under 32 MiB.

CPU times are from `bench/controller_log_benchmark` on a 32-vCPU guest that was compiling other code, so they are indications.

## Representation

| Option | Cost | Verdict |
|---|---|---|
| One `Assignment` per partition | Calculated: about 7 MB per card; a failover among 48 cards rewrites 2,730 of them | Not built |
| Ordered map of runs | Logarithmic lookup | Not built |
| Array of runs, plus a 16-bit run index per partition | 128 KiB plus the runs; two loads per lookup | Chosen |

| Measured | 48 cards | 1,000 cards |
|---|---|---|
| Runs | 1,536 | 32,052 |
| Failover entry | 472 bytes (2 hosts), 887 bytes (1 host, 49 cards) | 1,087 bytes; 15.9 KB for a host of 20 cards |
| Applying it | 21 µs | 28 µs |
| Snapshot | 30 KB | 699 KB |
| Serializing, applying a snapshot | 0.16 ms, 0.22 ms | 3.1 ms, 10.7 ms |

Runs split and never merge, because neighbours soon differ in their terms. The worst case is the first option's memory. Steps and runs are packed integer arrays, so parsing allocates nothing per run.

The author computes an entry's history hash and stores it in the entry. A card only compares two integers, instead of hashing a policy of up to 1 MiB on its polling thread. The links authenticate the bytes, so the hash need only tell histories apart.

## A wrong guess: the placement is cheap

The token planner runs on another thread, but a repair calls `compute_placement` directly, so that each new replica is already where the ring wants it. I guessed 1 to 3 ms for 1,000 cards. The whole decision took 2.6 to 3.2 ms for 48 cards and **24.7 ms** for 1,000, the entire budget of a crash. `perf` put 72% in a binary search from card id to index. A hash table there, by itself, gave 1.8 to 1.9 ms and 4.3 to 4.4 ms (three runs).

## Distribution

- Direct: 1,000 sends per entry. At the 42,000 datagrams a second measured between guests, that is 24 ms. Kept for up to 96 members, where it saves a hop.
- One relay per host: 50 sends, but a paused relay leaves its host behind until a gap is noticed, and a paused card is the usual reason for the entry. With `kRelaysPerGroup = 1`, the test with one paused relay per host fails.
- Two relays per host, both forwarding: 100 sends, and a duplicate per card that is dropped by its version. Chosen.

At first the controller sent each new card its snapshot directly: 700 MB for 1,000 cards, or 3.5 s at 0.2 GB/s (calculated). Snapshots for cards that join in one entry now use the relays, which is a tenth of that.

## Rebalancing without a saved plan

A partition's next step is a function of its assignment and its target. That made leader changes and overlapping membership changes free. In simulated time (5 ms commits, 0.5 ms links, instant backfills), the control plane alone needs 0.14 s to add a card to 48, 0.44 s to add one to 1,000, and 0.69 s and 12 entries to grow from 500 to 1,000.

A fixed limit of 32 open transfers per owner would need 512 entries to remove one card of four. The limit therefore applies per 2,048 owned partitions, which keeps the share of a card's traffic that waits about the same at any size.

## As built in 0.4.0

### The log

An entry lists member updates, partition steps over runs of partitions, token changes, device paths, settings and policies. It also has the leader's time and the progress of a rebalance, from which controllers derive [events](../../docs/monitoring.md#events). Entries and snapshots are Protocol Buffers (`src/cluster/log.proto`) with a format version. Each entry has the cluster id and a hash of the history before it, and a process rejects an entry that does not continue its own history.

The leader sends each committed entry directly to up to 96 members. In a larger cluster it sends it to two cards of each host (per 32 cards), and both pass it on to the others. A process that notices a gap fetches it from the process that revealed it, or from the leader. Every process keeps up to 4,096 recent entries, and answers an older request with a snapshot. A new card starts from a snapshot too. With over 96 members, the oldest service card of its host sends that, so only a new host gets one across the network. The leader saves a snapshot to the store every 1,024 entries, or 16 MiB of entries and sets, which compacts the log. It writes that in chunks of 128 KiB on another thread, so a failover waits for at most one chunk.

### Member states

| State in `status` | Meaning |
|---|---|
| `joining` | It asked to join, and the log does not list it yet. |
| `active` | It serves. |
| `draining`, `drained` | Its partitions or clients are moving, or have moved, to other cards. |
| `suspected` | It seems unreachable. Its copies are retired, and it rejoins by itself. |
| `silent` | An [embedded card](../../docs/client.md#embedded-steering) has sent nothing for `heartbeat_timeout_ms`. That is no failure: its application may not be polling. |
| `dead` | Its exit was observed, a new incarnation joined, or an operator removed it by force. Silence never makes a card dead. It stays listed for `dead_member_retention_ms`. A new incarnation that joins by then keeps its weight, and a drain by `card drain`. |

An id names one card for the life of the cluster, also through a stop of all hosts. The log records each id before `up`, `join` or `card add` uses it.

A process with the id and role of a member replaces it if that one is dead, had the same address, or is suspected and silent on a host of the same name. It inherits the weight. Any other is refused and exits, so remove a silent card by force before you start it on another host. A controller needs no such removal.

### Several controllers

An append succeeds only at the store's next index, and that alone keeps concurrent controllers safe. The author of the last entry is the leader. A card whose last two heartbeats the leader has not answered sends them to every controller; so does a card whose leader has lost the store. A controller that hears half of the cards in this way takes over by appending an entry. So does one that finds that [a single host has failed](../../docs/control-plane.md#failure-detection). Controllers with lower ids go first. A controller that hears only its own host does not take over from two or more silent hosts that have a controller and a copy of every partition.

### Partition steps

A log entry has at most one step for each partition. The controller checks the preconditions before it commits. Every card checks again those that follow from the log.

| Step | Precondition | Effect |
|---|---|---|
| `add_replica(C)` | Two copies, both complete; no open transfer | (A; B) becomes (A; B, C) |
| `mark_complete(C)` | The owner reported this copy | C's copy and the owner's are complete. Retired copies and the backup are dropped, except one that the step names as the backup |
| `transfer(C)` | All copies are complete; no open transfer | New term. (A; B, C) becomes (C; A, B), or (A; C) becomes (C; A). The transfer is open |
| `finish_transfer` | The new owner reported that it is active in this term | The transfer is closed |
| `remove_replica(B)` | The two other copies are complete, and B is not the old owner of an open transfer | B's copy is dropped, or becomes the backup |
| `repair(X)` | X is dead, or X is suspected and another holder is not; `remove_replica` does not apply | New term; an open transfer is closed. One copy survives as the owner, and an unsuspected card gets an empty replica. X's copy and a complete third copy are retired; an incomplete third copy is dropped |
| `promote(B)` | Three complete copies; B's card is not suspected, and another holder is suspected or dead | A repair in which B's copy survives |
| `declare_loss` | The incomplete owner reported its sources in this term, all of them are dead, and every holder of a retired copy is dead or has applied this term | The owner's copy counts as complete. Retired copies are dropped. `lost_partition_count` grows |
| `roll_back` | As `declare_loss`, and a card that is not dead has a copy whose retirement left no replica | Each such copy's `retired_version` advances to the end of the time without a replica. Then a repair gives the replica's card a new copy. `lost_partition_count` grows |
| `restore_copy(X)` | As `declare_loss`, and X, which is not dead, has the backup or a complete retired copy that only one other host or failure domain outlasted | That copy becomes a source. Then as `roll_back` |
| `drop_backup` | Its card is dead; or two complete copies are reachable, and its card is draining, or has rejoined and no move is left | The backup is dropped |

In a repair the owner survives unless it is X. Otherwise the replicas are ranked by: not dead, complete, not suspected, old owner of the open transfer.
A survivor that shares X's host or failure domain may have failed too, so a complete third copy outside is promoted instead. For example, if C fails in (C; A, B) and shares a rack with A, then B becomes the owner.

Moves that follow a change of the membership or the tokens start before those that return partitions to a card that has rejoined. A card that was suspected twice in one rebalance comes last, so it starves no other move.

A wrong suspicion costs copying, never data. If A stalls, B takes over, and B crashes before C is complete, then C's writes and A's retired copy together are the whole partition.

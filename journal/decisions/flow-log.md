# The flow log belongs to the partition's copies

## Problem

An operator must be able to say who talked to an address at a given time. `conntrack -E` could not: it discards events when its reader is slow or absent,
loses those of a crashed card, and repeats some after a failover without any way to tell. The goal was one record for each connection through any single
crash, at 2 M records a second, with no cost while nobody exports.

## Where the records wait

| Option | Why not |
|---|---|
| A queue on each card; the replica keeps a copy until the owner's exporter has it | Needs three further mechanisms: a draining card must hand its queue to someone, a replica must adopt a dead owner's queue, and a lost replica's part must be replicated again. |
| Keep ended records in the table, as tombstones, until they are exported | A tuple's next connection would have to wait or lose its predecessor, and a stalled exporter would fill the table. |
| Each copy derives the record from the write | Saves 120 bytes of stream for each connection, but an incomplete replica lacks the previous value, and only the owner has the time of the last packet. |
| **A log for each partition, in each copy** | Chosen. Moves, drains, repairs and merges already carry copies, so it needs one call in the backfill and none in the controller. |

The price is small batches: at 2 M a second, a partition gets 30 records a second. Each acknowledgement is therefore an item of its own, and a pass every 100 ms keeps them few.

## Decisions

- **The exporter pulls.** A pushing card needs a session, a window and a rewind after each reset or move. A reply that always starts at the oldest unacknowledged record
  cannot leave a gap, so the card keeps no state and the exporter needs one number for each log.
- **Only replicated records leave.** Otherwise the successor ends the connection again under another id. For the same reason the record and its write share a message.
- **A log for each name,** not one log with several cursors. A shared log either lets a forgotten name stall the others, or must discard records that may be in flight, which cannot be counted exactly.
- **The owner discards the newest record,** and replicates the count with the write. So the count survives a crash, and replicas decide nothing.
- **The buffer follows the record limit.** A fixed million records for each card would take 6 GB on a host with 30 small cards, merely because an exporter is gone.
- **`record_id` is the flow id and a serial number** that starts at a hash of the incarnation. A position would not do, because a merge must renumber: the exporter may
  have acknowledged later positions without ever seeing a retired owner's last records.
- **IPFIX has counts only in the end record.** Collectors add up a connection's records, and true deltas would take 32 more bytes for each connection.
- **`conntrack -E` shares the events, not the storage.** It needs NEW and UPDATE within a millisecond and no controller, and a reader that is killed must leave nothing behind.
  It used to guess tuple reuse from the two values, which missed, for example, a SYN on a picked-up connection. The write now says whether its record is new.
- **Logged packets have a second log in each partition,** with its own buffer. A card discards them while the stream is congested, and serves them only without a backlog
  of connections. Their loss count is replicated lazily, because a write for each discarded packet would let a flood load the stream after all.

## Memory checks

`FeatureMemory` computes a card's memory for the buffers and for subscriber limits. A name takes 22.5 bytes per record of the limit: 16, an eighth more for logged packets, and a quarter of spare capacity.
The controller supplies the exporters, the setting and the parsed policy to `capacity set`, `card add` and a new host's `join`. `up` checks before it has opened the store, so it knows only a policy file.

Restarts of cards and hosts do not count them, because a refused restart costs more than memory that may never be used. Nor does the controller's own reserve, which would lower the capacity as soon as an exporter registers.

## What the simulator found

`simulator --flow-log` opens and deletes connections in turn on tuples of its own, so the verdicts give their exact number.

6 of the first 2,000 seeds lost a record although no partition was lost. Each had two failovers in a row:

1. A ends a connection. Its replica B never gets the write, and is replaced by C.
2. The re-sent packet takes the tombstone to C ahead of the backfill (rule 9), without the record.
3. A fails too. C merges B's copy, is complete, and never asks A.

The wrong assumption was that only a backfill moves existing entries. Sending every log at the start of a repair would fix it, but with a stopped exporter that is an unpaced
burst of the whole buffer. Now such an entry takes the records of its own flow along. Those seeds and 1,800 further runs pass.

A cluster test once found 2,001 records for 2,000 connections. It was no duplicate, but an interim record: those are spread over the interval, so a short connection can get one.

The test that a record and its write share a message at first passed without that rule: with items of one size, every full message happened to end before a record.

The interim schedule first started at partition 0 in each process. After a rolling restart the cards had different phases, and 28% of 3,000 connections waited over 1.2 intervals for
a record. It now follows the wall clock, which all cards share. A wrong clock can only skip or repeat one turn.

An exporter at first sent nothing while its output blocked. A collector that paused for 6 s thus let a standby take over, with 120,000 duplicates, and a stop could time out on two
batches of 8 MiB. It now renews its claim during a write, and sizes its batches for half a second of its output.

## Cost

All figures are from a shared 32-core AMD EPYC with a load average above 100, so the rates are lower bounds.

| Without an exporter: instructions of the service cards (callgrind, `bench/service_card`) | Before | After |
|---|---|---|
| `mobile` | 1,095.7 M | 1,097.2 M (+0.14%) |
| `short-tcp` | 1,902.7 M | 1,904.5 M (+0.09%) |

Both runs have the same number of writes as before, and no item has changed.

| `bench/flow_log.py`: one process writes a backlog of 3 M records, three runs | M records/s | Exporter's CPU per record |
|---|---|---|
| IPFIX over TCP | 3.2, 4.2, 4.8 | 205 to 228 ns |
| JSON to a synchronized file | 1.1, 1.2, 1.3 | 583 to 627 ns |
| Syslog over TCP | 0.7 each | 910 to 1,085 ns |

Reading and deleting a record took the cards 160 to 350 ns. A backlog has long logs, so this is the best case.

Under live `short-tcp` traffic on four cards, alternating runs saved 0.65, 1.05 and 1.07 M connections a second without an exporter, and 0.87, 1.07 and 0.94 M with IPFIX over TCP.
None of 24 M records was lost. The machine's load hides the difference, and it could not open 2 M connections a second, so that sustained rate is not measured.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Logged packets

A rule such as `tcp dport 23 limit rate 10/second log prefix "telnet: " drop` gives each name a record with `event` `log`. It has the packet's own direction,
`prefix` (`selectorName`), `rule_line` (`selectorId`), `verdict` (`firewallEvent`) and its devices (`interfaceName` and its reverse).
These records have a separate buffer, an eighth as large, and yield to connections. `LOST_LOG` counts the discarded ones; a crash can lower that count.

### Names

The first run registers its `--name`, by default `default`. From then on the cluster keeps every record until a process of that name has
written it, and a later run resumes. Up to four names each get the whole log.

```console
$ flowring export list
NAME             STATE        BUFFERED   BUFFER         LOST     LOST_LOG
default          stopped        181204      12%            0            0
$ flowring export forget default          # Discards its records.
```

`--share 1/4` to `--share 4/4` divide a name's partitions among four processes, on any hosts of the cluster.
On a busy AMD EPYC, one process wrote a backlog at 3.2 M records a second as IPFIX over TCP, 1.1 M as JSON and 0.7 M as syslog (`bench/flow_log.py`).
Beside a saturated 48 + 12 cards, it exported 2 M records a second for 10 s without loss, at 63 to 83% of the packet rate.
A second process for the same partitions waits, and takes over 3 s after the first stops, or once its output has been blocked for 30 s.

### Guarantees

- **No loss** through moves, rolling restarts, exporter restarts, or the crash of one card, host or exporter. A record is kept on both copies of its partition
  until the file is synchronized, or the TCP collector's host has acknowledged it. Over UDP, IPFIX sequence numbers show gaps.
- **Duplicates** follow only a crash, a failover, or an output that breaks or stays blocked, at a stop for 5 s. If two owners of a partition fail in a row, a connection can have two `end` records.
- **No verdict waits.** Each service card has a buffer for each name: 16 bytes per record of its limit and at least 32 MiB, or `flow_log_buffer_kib`.
  A record takes 80 bytes on each of two cards, so the cluster buffers about a fifth of its capacity. A card allocates that memory, and up to 25% more, only once records wait, so leave room for it beside the table.
- **A full buffer** discards new records. `LOST` counts them exactly, and health is critical until five minutes after the last. Interim records are skipped once a quarter is used.

`flowring down` and a lost partition discard waiting records, and open connections then get no `end` record.
To keep them, run `conntrack -F` before the stop, and wait until `BUFFERED` is 0. A flush or a policy can end connections faster than an exporter writes,
so first raise `flow_log_buffer_kib` to a quarter of the connections per service card, such as 250000 for a million.

## As built in 0.4.0

### Positions

The records that await an [exporter](../../docs/flow-log.md) are part of each copy of their partition. The owner numbers them, above those of all earlier terms, and streams them
like writes; a connection's last record shares a message with the write that ends it. A backfill carries them, and the first write of a key that
goes ahead of the backfill (rule 9) takes those of its flow along. A merge carries them too, and gives them new positions.

An exporter polls every card. A complete owner answers with the oldest records that every replica has, and deletes them from all copies once the exporter acknowledges
their position. The exporter skips positions that it has read, so only its own restart or a merge can repeat a record.

# One memory limit for both address families

## Problem

`up` required 316 bytes per connection, although full IPv6 tables take 160 (2.28 records of 70 bytes). The rest was a measured
allowance for a change of the mix, and a card could still exceed it: nothing tied the growth of one family's tables to the shrinking of the other's.
The resizer shrank tables only from 20% above the plan, only after the card had grown, and with whatever CPU time it got. A takeover of partitions had
the same effect as a change of the mix, because the old tables were already sized for the whole limit.

The target is 200 bytes per connection, or 87.7 per record of a card's limit. The result log takes 3.5, which leaves 84 for the arena.

## Options

| Option | Outcome |
|---|---|
| One block per partition, divided between the families | Not built. It needs no compaction, but every mix would take the 70 bytes of IPv6, where the usual one takes 61, and a takeover still resizes every block |
| An insert shrinks other tables until its own fits | Not built. It would move slots that the rest of its batch refers to, and one packet could wait for a whole compaction |
| Plan for the partitions after a failover | Not built. It raises the load factor of every lookup by N / (N − 1), and does nothing for a change of the mix |
| **A size limit for the arena, with back pressure** | Kept. Lookups and the table layout are unchanged |

## Design

The arena knows its room: the larger of its largest gap and the distance to its limit.

- Under 1/32 of the limit, the resizer only shrinks and moves tables, retired ones too, with three times the time of the packets.
- Under 1/64, the store reports no resident headroom. New connections, their credit and backfills already waited for that.
- The limit is 84 bytes times the record limit or the entries, whichever is more, plus 1,800 bytes per copy for overflow slots. Tables at their entries' size
  take at most 71 bytes per record, so the resizer can always make room. If a whole pass finds nothing all the same, as with only incomplete copies, the limit rises by 1/16, so nothing waits forever.
- Without pressure, tables shrink from 5% above the plan, and none grows in the background meanwhile.
- The reserve for a failover now counts the gaps as part of it, and ends at the limit.

Wrong guess: that shrinking to the planned size suffices under pressure. The plan assumes equally full tables. After a takeover, the old tables needed more than their plan while the new ones
took theirs, and the arena reached 111 MB against a limit of 99. Under pressure a table now shrinks to what its entries need.

The first version shrank from 10% above the plan. Four real cards with 3 M IPv4 and then 7 M IPv6 connections then took 91 resident bytes per record, all overheads included. With 5% they took 87. The previous code took up to 97.

## Results

`MemoryLimitTest`: the arena's MB for a limit of 1 M records, with device paths, when the resizer gets one step per 2,000 inserts unless they wait for it.

| Case | Before | Limit, which now holds |
|---|---|---|
| 10% IPv4, then IPv6 | 132 | 91 |
| A full table changes its family twice | 142 | 91 |
| A half-full card takes over as many partitions again | 123 | 99 |
| Retired copies of every partition, then new ones | 161 | 91 |

The largest real card's anonymous memory in MB after a crash, with 15% IPv4 and then IPv6 to 98% of the capacity. One run each, of the version with 10%, without device paths. The earlier figures, most with
device paths, are from `bugs/launcher/memory-check-too-low.md`.

| Cards, capacity | 3, 15k | 3, 100k | 3, 300k | 3, 1M | 3, 2M | 4, 4M | 8, 2M |
|---|---|---|---|---|---|---|---|
| Before | 45 | 90 | 148 | 278 | 405 | 445 | 143 |
| After | 42 | 82 | 141 | 274 | 375 | 393 | 123 |

Small cards are dominated by the overflow slots of their 131,072 tables, so they gain little.

## Cost

Three alternating runs of `table_lookup` on a shared machine, in M lookups/s. That benchmark had failed a check at its start since the arena got its own allocator.

| | IPv4 | IPv6 | IPv4 at the limit | IPv6 at the limit |
|---|---|---|---|---|
| Before | 37.6, 36.9, 34.0 | 35.3, 31.6, 33.8 | 28.6, 27.1, 26.0 | 26.7, 23.6, 25.1 |
| After | 33.9, 36.7, 34.7 | 36.4, 36.4, 31.0 | 25.5, 27.1, 26.9 | 27.1, 27.6, 22.9 |

`service_card_benchmark --no-arena --connections 200000 --record-limit 400000 --partitions 1024 --packet-rate 200000 --packets-per-connection 8 --duration 4` took 6,243 M instructions before and
6,250 M after. A first version took 6,299 M, because the resizer's idle scan made two calls for each partition. Timed runs with the arena were too noisy to compare: 337 to 727 ns per packet before, and 342 to 460 after.

The limit is enforced by waiting, not by refusing. A new connection that has waited 125 ms is admitted, and writes of saved connections never wait, so a resizer that is starved for that long could be overtaken.

The mark bit now shares the byte of the device path, which needs seven bits. That saves an eighth of the attributes and one cache line per access.

## As built in 0.4.0

### Tables

Each copy of a partition has one linear-probing table per address family, so growing, copying or
dropping a table touches one partition. A slot has 32 bytes: the id and the record's state. IPv6
remainders are in a parallel array that steady packets do not read, as are the device paths of clients
that name devices, at one byte per slot.

Below 5% of a card's record limit, its tables grow with their records. From then on the card resizes
them in the background for the whole limit, at which they are 80% full, so a loaded card does not
rehash. That takes 40 bytes per IPv4 record and 70 per IPv6 record of the limit. The sizes follow the mix of
the families and the card's number of partitions, with up to 40% of a core. A table that a card has received from
another is resized only once the card's records grow.

Both families share one arena, which stays within **84 bytes per record of the limit**, plus 1,800 bytes per copy of a
partition. Within 3% of that, the card uses up to 75% of a core to shrink tables and to close the gaps between them. Within 1.5%,
new connections and backfills wait for it. If a repair gives a card more records than its limit, the bound follows the records.

The arena has transparent huge pages, which must be enabled (`madvise` or `always`)
for full speed. Background threads fault in 16 MiB ahead of need, on the CPUs that the process was started
with. Within the bound, they also keep a reserve for the card's share of one failed card, at most 8% of its tables. After a
million packets, a service card faults in 12 MiB of heap for backlogs, and an interface card 48 MiB. A card
returns memory only when it exits.

A packet treats an [expired](../../docs/connections.md#idle-timeouts) record as absent. A sweep deletes such records within 1 s on a
small card and 10 s on a large one. While over 1/8 of the records that it finds have expired, it runs faster, with up to
about 5% of a core.

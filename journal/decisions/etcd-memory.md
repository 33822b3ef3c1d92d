# Bounding the memory of an etcd member

## Problem

[Compaction](../bugs/store/store-grows-between-snapshots.md) bounds only etcd's database. etcd keeps each Raft entry in memory and in its write-ahead log until a Raft snapshot, by default after 100,000 entries.
Replacing a set of 200,000 addresses takes about 100 entries. A member had 404 MiB after 120 loads, which extrapolates to 3.3 GB.

## Options

After a snapshot, etcd 3.4 keeps 5,000 entries for slow followers, and no flag changes that. Flowring's largest write is about 128 KiB, and Go lets the heap grow to twice its live data.

| Option | Anonymous memory of one member, on a shared machine |
|---|---|
| `--snapshot-count=2000` | 210 to 251 MiB from 60 to 240 loads of that set. With only values of 128 KiB, written to a single member, 1,870 MiB from 10,000 to 14,000 entries |
| **That, and `GOMEMLIMIT=1GiB`** | Chosen. 1,014 MiB after 11,000 values of 128 KiB, of which 7,000 × 128 KiB = 875 MiB are live. It has no effect on a small heap. It needs an etcd built with Go 1.19 or later |
| A lower `GOGC` | Not tried: it also collects a small heap more often, during failovers |
| Chunks of 32 KiB | Not tried: a quarter of the memory, but four times the commits for a large entry, which a repair waits for |
| A lower snapshot count | Saves at most 2,000 of 7,000 entries, and raises the cost below |

The member's directory stayed under 700 MiB in all these runs.

## Cost

A snapshot writes a new file of a few kilobytes, which the [disk reserve](disk-faults.md) does not cover, and etcd exits if that fails. So a repair of 20 commits on a full disk
now meets a snapshot with a probability of 1%, where it was 0.02%. That is reasoned, not measured. A follower that lags by over 5,000 entries gets the database instead of the entries.

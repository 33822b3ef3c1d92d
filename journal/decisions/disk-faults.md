# Full and slow disks

## A full disk

A failover is a log entry, so a full disk blocked it. `status` showed the dead card as active, because it read only the
log, and the store as available, because the read that follows each failed append succeeded.

| Reserve | Verdict |
|---|---|
| A ballast file that is deleted on ENOSPC | The program that filled the disk takes the space first |
| `fallocate` beyond the end of `metadata.db` | A checkpoint truncates the file, which frees those blocks. Closing a second descriptor also drops SQLite's locks |
| `fallocate` 8 MiB beyond the end of the write-ahead log, and let SQLite grow the database in steps of 4 MiB | Chosen. etcd preallocates its own log, so there the reserve is in its database file |

On a full tmpfs, a cluster of five cards committed 1,500 changes of a setting, past a snapshot, and its write-ahead log did
not grow into the reserve. After that, 48 policy loads of 200 KB exhausted the reserve, and the repair finished by itself once
space was freed. Larger policies and snapshots are refused on a full disk. Copy-on-write file systems were not tested.

## Disks with 20 IOPS

Three 4-core guests, each with two service cards, a controller and an etcd member, and 200,000 connections. A sync took
about 0.5 s. One card was killed.

| Build | From the failover's entry to two copies | Rebalance after the restart | Changes of leader |
|---|---|---|---|
| 1f1bd9e | Not within 93 s | | 13 in 93 s |
| Hedged requests, and a leader that allows for a slow store | 9.2 s, 8.3 s | 37 s | 0 |
| The same, and no repetition sooner than the last request took | 4.9 s, 4.3 s | 23 s | 0 |

The first guess was that etcd's 500 ms election timeout was too short. Its metrics showed one leader throughout on two members.
The controllers were the ones that changed: a leader gave way after 300 ms without a response, so every entry was a takeover.
And the client abandoned each attempt after at most 0.8 to 1.2 s, so it never saw a commit. The two changes in the second row
were not measured apart. Each has a test that fails without it.

## Snapshots

Snapshots and appends shared a thread. A second thread is not enough, because SQLite has one writer and etcd one Raft log. So a
snapshot is also written in chunks of 128 KiB, and an append waits for at most one. SQLite's busy handler polls, and can miss
every gap between chunks, so the writers of a process queue on a mutex. A separate snapshot file was rejected: its sync would
hold the disk just as long, and the store would no longer be one file. The chunks made the SQLite format version 2.
The gain in milliseconds was not measured; a test shows an append that commits in the middle of a 64 MiB snapshot.

## As built in 0.4.0

### A full or slow disk

A failover needs a commit, so the controller keeps 8 MiB allocated in the files of SQLite, or of the etcd members that `up` starts. When the disk is full, `status` and the controller's log say so, and commits use that reserve. It lasts for hundreds of entries at least, but an etcd member exits if its snapshot, due every 2,000 writes, finds no space. So free the disk before you change the cluster. Policies and snapshots over 256 KiB are refused meanwhile. A copy-on-write file system, such as Btrfs or ZFS, may not honor the reserve.

While the store commits nothing, `status` gives its error, and shows the cards that have exited or are silent with the note `the failover is not committed`. The failover follows by itself when the store works again.

On a slow disk, each step of a repair takes one commit, and the leader stays. Packets time out if the first commit takes longer than `max_hold_ms`. With three etcd members on disks of 20 IOPS and 200,000 connections, two repairs took 4.3 and 4.9 s, and no packet timed out.

# Metadata store

## Problem

Two controllers are safe only if an append at an index succeeds at most once, also after compaction.
A failover waits for one commit. etcd 3.4 can serve stale reads, has watch and lease bugs, and limits
a request to 1.5 MiB, while snapshots reach several MB.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Append condition | "The entry's key is absent": true again after compaction, and true beyond a gap | "The last index is `index - 1`", in the same transaction. No watches, leases or locks |
| Timed-out request | Report an unknown outcome at once; or retry and compare bytes, which gives two winners for equal entries | Each append has a random write id, so a retry on another member recognizes its own commit |
| Large values | Raise `--max-request-bytes`: not our setting on an operator's etcd | Above 32 KiB, write 512 KiB chunks, then publish them in one transaction. The next snapshot deletes unpublished chunks |
| Read during compaction | Pin a revision, which history compaction invalidates too | Values are immutable, so the reader detects a gap and restarts |
| Plain HTTP off loopback | Allowed by default: anyone on the network could rewrite the policy | Refused unless `allows_insecure_http` is set, which saves isolated test networks a certificate authority |
| SQLite durability | `synchronous = NORMAL`: can lose confirmed commits on power loss | Write-ahead log, synced at each commit. Tested against a killed process, not against power loss |

## Commit latency

`bench/store_latency`: one run, three etcd members on loopback and one disk, on a loaded machine, so
these are only indications.

| Store | KiB | Commits | p50 ms | p99 ms | Max ms |
|---|---|---|---|---|---|
| SQLite | 1 | 1000 | 0.60 | 1.88 | 4.57 |
| SQLite | 32 | 200 | 0.34 | 8.41 | 11.24 |
| SQLite | 256 | 100 | 1.89 | 18.22 | 18.22 |
| SQLite | 4096 | 10 | 45.38 | 53.24 | 53.24 |
| etcd | 1 | 1000 | 5.69 | 18.55 | 47.06 |
| etcd | 32 | 200 | 7.08 | 13.45 | 13.65 |
| etcd | 256 | 100 | 29.85 | 63.48 | 63.48 |
| etcd | 4096 | 10 | 364.51 | 735.22 | 735.22 |

The first commit after pausing one etcd member, nine pauses per row:

| etcd election timeout | `request_timeout` | Commit latency, ms |
|---|---|---|
| 1,000 ms | 250 ms | 257 (2 times), 1,277 to 2,298 (7 times) |
| 100 ms | 250 ms | 255 to 257 |
| 100 ms | 25 ms | 29 to 30 (3 times), 103 to 155 (5 times), 375 |

The first default, 250 ms, was a wrong guess: it was the whole delay once elections were fast. The
timeout doubles after each round of the members, so a short one is safe on a slow disk, and the
default is now 50 ms. A card failure that coincides with the loss of etcd's leader still waits for an
election, and cannot meet a 50 ms failover.

## History compaction

Each snapshot compacted etcd's revision history, which is global: another application's watches and
historical reads then failed with "required revision has been compacted". The store had a switch, but no
configuration key reached it.

| Option | Verdict |
|---|---|
| Never compact, and start our own members with `--auto-compaction-mode=revision` | That runs every 5 minutes. Snapshots of tens of megabytes during a rebalance can reach the 2 GB quota sooner |
| `etcd_compact_history`, off by default, which `up` sets for the members that it starts | Chosen |

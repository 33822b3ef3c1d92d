# Independent audit of the promises

## Problem and method

Every checker so far had an author who knew the implementation. An auditor who had written none of the
code listed the promises (`docs/guarantees.md`) and wrote `tests/audit/` from them, without reading the
fault tests' history checker.

The runs used 8-core AMD EPYC virtual machines, of which 7 cores were used. One machine has 4 + 2 cards
unless stated otherwise. Several machines are four hosts with 3 + 1 cards, etcd on three, and a client host,
joined by tunnels with a round trip of at least 2 ms. `up` chose a suspicion timeout of 150 ms, once 226 ms.
Speeds vary between machines, so the delays are indications.

**In 49 recordings with 20 G packets, 1,900 local events (some idle) and about 60 host faults, no verdict
was wrong, and no connection was lost, duplicated or rolled back.** The generator checked every packet, and
the audit's checker a sample of up to 3.4 M per recording. Promises 3, 4 and 5 did not always hold.

## The last runs, at 38c97c6

| Run | Packets/s + flood | Events | Timeouts | Refused, without the flood | Worst delay | Violations |
|---|---|---|---|---|---|---|
| Peak, SQLite | 23.6 M | 55 | 0 | 0 | 222 ms | Balance |
| Peak, etcd and UDP | 6.6 M | 34 | 0 | 0 | 264 ms | None |
| Flood | 2 M + 1 M | 46 | 0 | 1,170 (0.14%) | 406 ms | Balance; rebalancing delay of 85 ms |
| Several machines, peak and flood | 3.4 M + 0.3 M | 9 host faults, with reweighting | 0 | 0 | 885 ms | Balance |

Earlier runs also had one-way cuts, cuts between two hosts, lossy links and slow disks. With clients on
both sides of a partition, or a suspicion timeout of 5 ms, packets timed out and none was wrong. After a
power loss of all five machines, `restart --crashed` restored the policy and settings.

## Faults fixed

### 1. A failover in a flood caused the refusal of all new connections

A repair restarts idle timers, so its partitions expire nothing for 10 s while the flood adds to them. The
card that got them back was at up to 113% of its quota. The existing test killed a card and never restarted
it. Each row is one run of 90 s with one seed, a flood of 500 k SYN/s and about 30 failovers.

| Version | Refused, of 600 k legitimate connections | Timeouts |
|---|---|---|
| Before | 106,901 | 17,527 |
| Re-sent packets of heavy addresses leave 1/32 of the quota | 102,615 | 41,560 |
| Inherited records do not count against the quota | 0 | 0 |
| Both (chosen) | 0 | 0 |

The first change gains nothing here. It stays for packets that are re-sent without a change of ownership:
its unit test has 39,333 refusals without it. The second lets a card hold up to twice its quota.

The exemption first ended with the records' timeout, before the sweep had deleted them. In a UDP flood that
refused 1,176 connections, 30 s after a failover. With 10 s more, the same seed refuses none.

### 2. A host could not restart after a power loss

The first run found empty configuration files, which ce5b454 had just fixed. A later run cut one host's
power twice: the restarted controller had rewritten the certificates without a sync, and etcd could not
start. Later faults then had no quorum, and 127,253 packets timed out. `write_text_file` now syncs before
it renames. The same seeds then gave no timeout.

## Still open

1. **The soak fails on etcd.** Both ran for 30 minutes at 3238201, with 300 k packets/s.

   | Store, transport, seed | Events | Wrong or lost | Timeouts | Refusals | Worst delay |
   |---|---|---|---|---|---|
   | SQLite, shared memory, 67320773 | 2,187 | 0 | 0 | 0 | 342 ms |
   | etcd, UDP, 409964441 | 1,689 | 0 | 38,910 | 10,556 | 1,096 ms |

   All sampled failures fall in one second. Two etcd members and a service card had crashed within 0.3 s,
   and the failover took 1.1 s and a new leader, against a `max_hold_ms` of 1,000. The soak counts an etcd
   member as recovered once its process runs, so the store had probably lost its quorum; etcd's logs do not
   confirm it. Neither remedy is built: waiting for etcd's health after a restart, and giving etcd on one
   host the 2 s that `--controller-peers` adds to `max_hold_ms`.
2. **Rebalancing can exceed 50 ms.** These runs have no fault, and 1 M open connections.

   | Cluster and packets/s | Worst delay of each run, ms | Between events, ms |
   |---|---|---|
   | 3 + 1 cards, 10 M, before 086854f | 37, 38, 64, 77, 86, 95, 146 | Under 5 |
   | The same at a15a3ef | 25, 39, 57, 59, 81, 91, 118 | Under 5 |
   | 4 + 2 cards, so more processes than cores, 10 M | 103 | 16 |
   | Several machines, 1 M | 74, 213 | 37, 99 |

   The worst event is mostly a restart, which leaves as few as two service cards. Three runs also refused
   connections. A suspected regression between the two commits was wrong: alternating runs show none. Closed
   loops on one machine stay under 50 ms, so the likely cause is a queue that grows while copying takes a
   card's time. That is not proven.
3. **After a failover, a card can exceed the mean by more than 15%.** Its `expired_record_count` stands
   still for one timeout, because of the restarted timers. At peak load the excess was up to 19%, and 24% at
   100 k connections/s. In floods, where cards also refuse unequally, it reached 59%, and 113% in a run
   that reweighted cards to 0.1. Without failovers it was at most 6%. Every addition moved 0.94 to 1.04 of
   its share. Replicating the last activity coarsely would remove the cause, at a cost on the packet path.
   Since fixed: see [idle-timers.md](idle-timers.md).
4. **Failovers that recur faster than a flood's timeout still fill the quota.** A UDP flood with a failover
   every 3 s refused 32,661 legitimate connections, against 114,201 without the exemption. The 1,170
   refusals of the last flood run are not explained. Since fixed: see [idle-timers.md](idle-timers.md), and
   [fair-admission.md](fair-admission.md) for a defect that may explain those refusals.

## Where the audit was wrong

- It reported 2,695 records without a cause in a few-sources flood. That flood reuses tuples, and the
  history samples by connection index. An unsampled run reports none.
- The recorder restored the weight of a card that it had removed.
- It does not know of faults on other machines, so it blamed their delays on rebalancing. The event
  `reweight+idle` rebalances without that check.

# Purging the connections of many addresses

## Problem

When a subscriber detaches, its address is reassigned, and its connections must go. `conntrack -D -s ADDRESS` read the whole table for each address:
15 purges a second with 3 M connections. The target is 10,000 addresses a second with 150 M, each confirmed within 3 s, while the packets' p99 at most doubles.

## Roofline

The chassis's owners hold 150 M records in 25 GB of tables, which are sized for a capacity of 350 M: about 510 M slots, 70% of them IPv6.
Empty slots share their cache lines with used ones, so a pass reads them too.

| Family | What has both addresses | Bytes per slot | AES blocks |
|---|---|---|---|
| IPv4 | The decrypted id | 32 | 1: 10 rounds at two a cycle, 1.5 ns |
| IPv6, whole | The remainder and the id | 56 | 3 |
| IPv6, first 64 bits | The remainder alone | 24 | 0 |

With the last row a pass reads 13.5 GB. One core streams 15 GB/s, so the bound is 0.9 core-seconds, or 1.8 ns a slot.

## Options

| Question | Option | Outcome |
|---|---|---|
| How to find records | An index by address | Not built. It needs two more cache misses in each creation and deletion, and memory for each record |
| | A list of purged addresses that packets consult | Not built. It adds a decryption to the steady path, and records have no creation time to compare |
| | A set in each request of the listing | Not built. That takes a round trip for 240 records, and no two readers can share a pass |
| | **Each card scans its partitions for all readers, and streams the matches** | Chosen. The reader counts each partition once, and asks again for the missing ones |
| Who deletes | The card, in the pass | Not built. A late or repeated request would delete connections that opened after the confirmation, and a failover would lose the list of what was deleted |
| | **The reader, with `kDeleteRecord`** | Chosen. A scan has no effect, and deletions already have output commit and act once |
| Waiting HTTP requests | A handler thread each | Not built: 128 threads allow 50 requests a second at this delay, and would block every command |
| | **A response that the server polls** | Chosen. A small cluster served 2,000 single-address requests a second |

A listing's view is not enough for a purge, because a record that it omits can return in a failover. So the scan of a purge includes expired and denied records,
and waits until the replica has each tombstone of its addresses. A scenario and a mutation cover each rule.

## The cost of a pass

12 M connections on 4 cards, a machine with a load average of 100, 10,000 addresses. Seconds of background time, three runs:

| Variant | Seconds |
|---|---|
| The listing's scan, for one prefix | 0.47 to 0.60 |
| Bloom filter with three shifts for each address, without branches | 0.37 to 0.46. The probes took two thirds of the IPv6 loop |
| **One word and one pattern from a table, with a branch; the start of each range prefetched** | 0.23 to 0.24. The two changes were not measured singly |
| The same for one IPv4 or IPv6 address | 0.10 to 0.12 |
| The same for 1 M addresses | 0.93 to 1.09 |

On the idle chassis with 150 M connections, a pass for 10,000 addresses takes 0.33 s and 3.5 core-seconds. The listing's scan takes 0.76 s and 5.0.
That is 41 GB/s in all, and **four times the bound**. Four cards on the small table read 6 GB/s each, and these 48 on 26 virtual cores 3.9 GB/s,
so the host's memory bandwidth or its small pages are the probable limit. That was not verified. A pass for one IPv4 address reads 36 GB/s too.

## The packets' latency

`bench/run.py purge`, one run for each cell. It has three stages with purges and three without, and the figure is the ratio of their median p99s.

| Design | Worst delay | 40 M packets/s | 65 M packets/s |
|---|---|---|---|
| Requests wait for the next pass; 10% of a core | 1.7 s | 2.9 | 6.6 |
| Requests join the running pass, which is paced to 2 s | 2.7 s | 2.9 | 5.9 |
| The same with `prefetcht0` in place of `prefetchnta` | 2.6 s | | 7.4, from a lower base: no evidence either way |
| The same with 1 record for each address in place of 20 | 2.6 s | | 1.8 |
| Deletions in batches of 2,048, a quarter shorter steps, and the benchmark's threads on the controller's core | 2.7 s | 1.5 | 2.8 |
| **Batches of 1,024, with 384 outstanding** | 2.75 s | 1.3 | 1.98 |

The last row's p99s in µs, without and with purges: 348, 340, 373 and 446, 463, 532; then 389, 422, 373 and 1,065, 770, 729. So at 65 M one stage of three missed the target.

The wrong guess was that the scan caused the delay: a third of its rate gained nothing at first. Deletions did. The controller polled for each card's few records,
which by estimate filled its core, so that the benchmark's threads preempted cards. The three changes of that row were not measured singly.

A request that waits for the next pass takes up to two, so joining halves the scan's rate for the same delay. It needs no shared cursor: the card reads the next partition
of the reader that has the fewest left, for all readers that lack it. Their remaining sets are nested, so each takes exactly one pass.
A controller starts a scan every 0.5 s, on up to five threads with links of their own, which gives the 2.7 s.

Packets and writes do no additional work. An idle card tests one more background task in each duty cycle.

## `-F` gains nothing

Its scan is not the limit: a listing reads 200 M records a second. On the chassis, `-F -f ipv4` deleted 45 M records in 29 s, or 1.6 M a second, and the cards spent
330 core-seconds on background work meanwhile, probably resizing for the new mix of families. Deleting on the card might reach 10 M a second, but needs the protocol rejected above.

## A repeated purge overtook its first attempt

An independent tester closed a purge's connection and repeated it at the same controller. The first attempt shared a batch with a purge of 3 M records, so the repetition was confirmed first.
The first attempt then deleted 141 and 147 of 200 connections that were opened after that confirmation. Batches run on five threads and end in any order.

Cancelling a request when its connection closes would miss a caller that is cut off. Ending all batches in order would delay every purge behind a large one.
So a confirmation waits only for the earlier batches that overlap its prefixes. Attempts at two controllers are still not ordered, as the manual says.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Purging addresses

Before an address goes to another subscriber, delete its connections:

```sh
printf '100.64.0.7\n2001:db8:1000:7::/64\n' | flowring conntrack -D --address-file -
```

The file has one address or prefix on each line, at most 1,000,000, and may have blank lines and `#` comments. If a line is invalid, nothing is
deleted, and the exit code is 2. `100.64.0.7/24` is invalid, because it could mean the address or its subnet. A packet core uses the
HTTP routes instead, which need neither a process for each request nor the cluster key.

- A purge is confirmed by the command's summary, or by status 200. Every connection that the addresses had at its start is then gone from
  both copies, also if cards have failed or moved meanwhile. It deletes no connection that opens after the confirmation.
- It blocks nothing, so stop the old subscriber's traffic first, and assign the address only after the confirmation.
- Each card reads its table once for all addresses, and concurrent purges share that pass. While it has traffic, it uses 3% of a core, or up to 20%
  if the pass would take over 2 s. `-s` or `-d` with a single address uses the same pass, always with up to 20%.
- Other records in a listed address's /64 take longer to skip, and each distinct prefix length adds some time.

`bench/run.py purge` deletes 10,000 addresses a second over HTTP, with 20 records each, from a chassis with 150 M connections on 32 cores of an AMD EPYC.
Each request was confirmed within 2.8 s. The packets' p99 rose 1.3 times at 40 M packets/s, and 1.8 to 2.7 times at 65 M, which is 80% of the peak.

# Half a billion records on one machine

## The first run

One run of 8c10220f's code on an otherwise idle AMD guest with 32 cores and 128 GiB:
`bench/run.py time-breakdown --service-cards 21 --embedded 9 --connections 465M --capacity 520M --warm-up 6 --duration 6`, with `unconfirmed_quota_percent=100`.
The load opens 2 M connections a second, so the records that await a timeout bring the table to about 500 M (an estimate). The machine's available memory fell by 91 GB.

| Phase | Took, s | Items, M | 50%, 90%, last card, s | M packets/s | Worst delay, ms | Service cards: % computing, links, CPU wait |
|---|---|---|---|---|---|---|
| Open | 68.9 | 465 | 68.3, 68.3, 68.3 | | | 64, 15, 19 |
| Steady load | 6 | | All at once | 88 | 141 | 86, 13, 0 |
| Add a card | 51.0 | 114 copies | 45.9, 50.6, 51.0 | 60 | 746 | 82, 15, 1 |
| Crash | 5.4 | 47.5 copies | 2.6, 4.0, 5.6 | 45 | 162 | 84, 14, 0 |
| Probe | 7.3 | | All at once | | | 79, 19, 0 |

No verdict was wrong and no connection was lost, but **4,532 packets timed out, so the run does not count.** The report does not say in which phase.

### What it left

- The peak is about half of the 163 to 200 M that the same layout carried with 150 M connections on another guest. The target is 80%.
- The addition copied 2.5 times the new card's share of 45 M. Load shifts during the closed loop are the first guess; none was traced.
- The addition's worst delay is 15 times the bound of 50 ms. The load was the peak, not 70% of it, and the added card had no core of its own.
- Not timed at this size: expiry, a policy load, a listing and a purge.

## Complete runs

`bench/run.py T15` and `T15-peak` were written for these. Three otherwise idle AMD EPYC guests with 32 cores and 128 GiB ran ef799535, with the two changes below behind temporary switches. The layout has 21 service cards
and 9 embedded workers, and opens 490 M connections. The table then has 502 to 519 M records, in 81 to 87 GiB. **Each cell is one event.**

**Opening.** All six openings ended without a refusal, a timeout or a suspicion, three of them on memory that the host had yet to back. Those took about 70 s, and the others 40 s. So the smaller window of
[opening-timeouts.md](opening-timeouts.md) suffices for this load. Nothing in the cards changed: on such memory they open about 4 M connections a second in all until their tables are resident, and 12 M afterwards.
A client with larger windows can therefore still be refused.

| Peak, M packets/s | 508 to 512 M records | 170 M | Share; the target is 80% |
|---|---|---|---|
| First guest, beside a profiler for 2 of the 8 s | 155.3 | 194.2 | 79.97% |
| Third guest | 191.9 | 220.2 | 87% |

Wrong guess: that the first run's 50% came from the table's size alone. It had a warm-up of 6 s, and each connection's first packet after its handshake takes the slow path. The rate rose from 113 to 170 M over 20 s.
What remains is `probe_buckets`, with 24% of the machine against 17%.

The events ran at 105 to 108 M packets/s. That is 70% of the first guest's peak; the others' was not measured first. Cells have the duration in s, and the worst delay in ms.

| | A: unchanged, first guest | B: unchanged, second | C: both changes, second | D: short path only, third |
|---|---|---|---|---|
| Addition | 18.3, 101 | | 18.0, 95 | 21.1, 532 |
| Removal | 9.2, 213 | | 10.1, 35 | 10.8, 346 |
| Crash, until there are two copies | 4.7, 680 | 3.9, 208 | 3.8, 215 | 5.2, 571 |
| Return | 11.2, 232 | 10.0, 87 | 10.2, 34 | 10.9, 525 |
| A move's longest pause, ms | 7.1 | 5.7 | 8.1 | 7.7 |
| Policy load | 0.1, **3,786** | 0.1, **3,025** | 14.6, 21 | |
| Twice the expiry, for 10 s | Behind | | | 107 ms |
| Purge of one address | 2.0, behind | | | 2.0, 7 |
| Listing with a filter that matches nothing | 37, behind | | | 11.8, 122 |
| Healthy cards failed over | 1, behind | 2, in the policy load | 0 | 1, as slow |
| Valid | No: 98.6% delivered | No: 723 timeouts | Yes | Yes |

No run had a wrong verdict, lost a connection or refused one. Run A never recovered from its policy load. In D the host withheld 37 s of CPU time, against 1 to 9 s in the others, and a profiler ran at 399 Hz.
Its slow card decided 18% of a healthy one's packets for 212 ms; the cause was not traced.

## A small policy is too slow for many records

After an activation, each record's next packet revalidates it. That was considered fast for a small policy. But it loads and decrypts the key, which the steady path never does: about 290 ns by the fall in the rate, where
150 ns are spare. The cards stay saturated until most records have had a packet, so the backlog grows with the table.

| Option | Outcome |
|---|---|
| A cheaper revalidation | Not built. It already prefetches the keys of a group, and a page walk alone takes 55 ns |
| **Above 2 M owned records, a card prevalidates under any policy** | Chosen. It is the pass that [slow policies](policy-reload.md) already had |
| That pass with 5% of a core, as for a slow policy | Not run. By calculation a load would take 44 s. It may take 15% while no packets queue |

| Owned records of a card | M packets/s | Worst delay before, ms | After | Duration of the load after, s |
|---|---|---|---|---|
| 1.9 M ([earlier](policy-reload.md)) | 150 | 2 to 11 | | |
| 3 M | 175 | 283 | Not run | |
| 3.3 M, in the chassis | 105 | 2,536 | 24 | 8.2 |
| 8 M | 135 | 248 | 10 | 5.6 |
| 24 M | 105, 108 | 3,025, 3,786 | 21 | 14.6 |

**The cost:** on such a cluster every change of the policy, also of one set element, takes effect after seconds in place of 0.1 s. The packet path has no new work.
With a temporary limit of two records, 2,500 simulated seeds passed.

## The short path after a failover

The short path left to the general path every record that had been idle since the card's last promotion, in any partition. A cold record of this table gets a packet every 11 s, so that lasted through the repair and the return.
A temporary change asked the record's own partition. `execute_request` had 4% of the machine in both events of run B, and under 1.5% in C. The return's delay fell from 87 to 34 ms, and the crash's did not.
It was dropped for 523dd3f6, which has the same effect without loading the partition.

## Partitions of a billion connections

With 1 G connections a partition has 15,000 records. A temporary build had 4,096 partitions for 62 M connections, and ended with 82 M records: 15,000 to 20,000 in each, and 195 partitions for each owner, as with 336 cards.
`T6-T7 --layout embedded --connections 62M --capacity 80M --events 3 --failures crash` ran at 189 M packets/s, 70% of its peak.

| | Addition | Removal | Crash | Return |
|---|---|---|---|---|
| Worst and median delay, ms | 24, 24 | 13, 11 | **179**, 14 | 28, 24 |
| Longest duration, s | 1.9 | 1.4 | 1.7 | 1.8 |

The pause of 1,715 moves was 1.0 ms on average and 6.7 ms at most, so the bound of 50 ms needs no change of the design. Copies went through shared memory; a network adds their transmission.

## The final code

`bench/run.py T15 --rate 105M` ran once at 072c806e on a fourth guest, with up to 518 M records. It was valid, and no healthy card was suspected. A move's longest pause was 21.5 ms.

| | Addition | Removal | Crash | Return | Policy load | Twice the expiry | Purge | Filtered listing | Whole listing |
|---|---|---|---|---|---|---|---|---|---|
| Duration, s | 16.6 | 9.8 | 2.5 | 10.8 | 14.8 | 10, fixed | 2.0 | 10.6 | 90 |
| Worst delay, ms | 174 | 112 | 104 | 28 | 18 | 14 | 3 | 13 | 156 |

## What is left

- With 24 M records on a card, an addition, a removal and a crash exceed the delays of T6 and T7. In five sampled intervals of run D, every older card kept at least 96% of its core. After a crash the busiest survivor spent 10 to 14% on storing backfills.
- Resizing was timed only as part of the opening: the tables reach their planned 72 GiB within 48 s on new memory, and within 10 s otherwise.

# Failovers at 70% of the peak

The method is that of [opening-timeouts.md](opening-timeouts.md). Figures of real processes are single runs.

## The successor's first 100 ms

An embedded crash at 125 M packets/s delayed packets by 39 and 42 ms. Its repair arrived within 8 ms, but the busiest successor's queue then grew for 80 ms more, to 22 ms. A first packet passes such a queue twice, for its key or for its write.
The card had 30% to spare, and this much more work:

| Work | Share of its core | Change |
|---|---|---|
| The packets of promoted partitions took the general path until the sweep had passed, at about 580 ns in place of 54 | 25% at first | The steady path's visitor applies rule 9 to the one record, and then answers it |
| The sweep | 14% for 100 ms | It is no longer urgent, so it is guaranteed 3% in place of 20% |
| The failed card's packets, of which a new ring gave one card up to twice the mean | 7% | A new ring evens out how often each card follows each other one |
| Backfills, sent and stored | Up to 10% | None: two copies within 2 s need them |

A faster or a slower sweep alone gains nothing. By calculation, shares of 5, 14 and 100% all leave a backlog of 12 to 14 ms.

The visitor runs only for records that the vector filter has not answered, so the steady path has no new work.

| Cards of a new ring, on one host | 4 | 8 | 16 | 21 | 48 | 200 |
|---|---|---|---|---|---|---|
| Busiest card above the mean after a failure, before | 3.1% | 3.9% | 5.5% | 4.2% | 8.5% | 7.5% |
| After | 0.8% | 1.2% | 2.5% | 1.4% | 4.6% | 7.8% |

Planning a new ring takes up to 25 ms longer. Later additions and removals do not keep that evenness.

## Survivors without spare time

Both simulated cases of [failover-exceeds-delay-limit.md](../bugs/detector/failover-exceeds-delay-limit.md) remain.

- **One of four cards pauses.** The survivors are at 93%, and the repair's guaranteed shares take the rest. The failover's own 42 ms therefore never drain, and grow to 62 ms in a second. Less copying would miss the 2 s for two copies, which this case already does.
- **A slow card of twelve at 75%.** Until its failover, it fills the clients' windows, and the cluster falls 290 ms behind. The survivors then carry 93% of the old peak, evenly and without background work, so that takes 1.6 s to drain. Only an earlier failover shortens it.

## Results

`bench/run.py T6-T7` with the recorder, on service cards, at 70% of a peak of about 2 s. Each row is one run on another guest, so the rows did not alternate. Cells have each event's worst delay in ms, or their range. No packet failed or was refused.
The last column has each polling process's longest gap between two cycles, as the median of the processes. It stands in for the echo, which was not run.

| Layout | M packets/s | None | Addition | Removal | Crash | Pause | Return | Gap |
|---|---|---|---|---|---|---|---|---|
| Chassis, before | 104 | 4, 6 | 16, 6 | 16, 17 | 21, 18 | 32, 31 | 4-9 | 4 |
| After | 108 | 4-10 | 14-32 | 18-30 | 20, 18, **26** | 35, 29, 34 | 9-25 | 3 |
| Dedicated, before | 139 | 2, 3 | 17, 29 | 23, **55** | **54**, 20 | **62, 53** | 3-5 | 2 |
| After | 127 | 1-4 | 4-10 | 5-9 | 15, **109**, 23 | **81**, 32, 29 | 3-7 | 3 |
| Embedded, before | 125 | 3, 1 | 14, 4 | 9, 8 | **39, 42** | 42, 44 | 3-11 | 3 |
| After | 157 | 1-7 | 5-14 | 10-15 | **55, 52, 144** | **434, 266, 93** | 3-**641** | 14 |
| After | 131 | **81**, 3, 1, 1 | 10-39 | 8-45 | 23, 14, **116, 26** | **157, 153, 126, 145** | 5-32 | 4 |

**T6 was met in these few events, and T7 is missed.** The embedded pauses are worse than before. Two copies were restored within 2 s, except once in 2.2 s. In closed loops, a repair kept 96% of the survivors' peak on the chassis, 90% dedicated, and 79 to 86% embedded, against 73% before.

| Miss | Trace | Cause |
|---|---|---|
| Dedicated crash, 109 ms; pause, 81 ms | One card at 8 to 9 M packets/s took 70 to 78 ns for each, and the mean card 52 to 58. Its queue grew by 0.2 to 0.3 ms per ms, with no stall and hardly any general path | Probably a slow virtual CPU. Their speeds differ by more than the 30% to spare |
| Embedded crash, 116 ms | A survivor had 39 to 75% of its core for 80 ms, and `free_unref_folios` the rest | The kernel released the dead card's memory there. This layout has no `background_cpus`, so a card's last thread can exit on any core |
| Embedded pauses | One card at the mean rate took 120 ns a packet, against 70. About 400,000 requests a second took the general path, a quarter of its core, although their partitions were authorized | Not isolated; see [below](#the-promotion-time-of-each-partition) |
| Embedded return, 641 ms | The same, until that card was failed over as slow | The same |
| Dedicated removal, 55 ms, before | The 17th card shared its core with `flowring card remove` | The benchmark now removes a card first |

## The promotion time of each partition

After any promotion, the short path rejected every record of the card that had been idle since, also in other partitions, and long after the repair. The time is now in each partition's header, in bytes that were padding.

With 6 service cards, 3 embedded workers and 20 M connections at 8 M packets/s, over three rounds of a crash, a pause and their returns, these many of 1,000 requests took the general path:

| | Between the events | 0.3 to 1 s after a crash | After a pause |
|---|---|---|---|
| The card's last promotion | 20 | 47 | 69 |
| The partition's | 1.3 | 12 | 19 |

Without any failover, callgrind counts 0.2% fewer instructions in `process_batches` for `service_card_benchmark --profile mobile`, and 0.1% more for `short-tcp`.

At full size, one build with the recorder and a switch ran `bench/run.py T7 --layout embedded --roles service --failures crash pause --events 2 --seed 36` three times for each variant, alternately, on an otherwise idle AMD EPYC guest.
The rate was 125.7 M packets/s, 70% of that guest's peak. No packet failed or was refused, no card was wrongly suspected, and two copies were back within 1.3 s. Each event's worst delay, in ms:

| | Crash (limit 25) | Pause (limit 50) | Worst of 12 returns (limit 50) | Undisturbed |
|---|---|---|---|---|
| The card's last promotion | **34, 38**, 17, 23, 11, **107** | **87**, 37, 46, **122**, 26, 25 | 23 | 1 to 5 |
| The partition's | **39, 49**, 15, 16, 13, 14 | 35, 41, 32, 29, 27, **106** | **60** | 2 to 12 |

The medians fell from 29 to 16 ms and from 42 to 34 ms, but six events cannot establish that. **T7 is still missed.** The other layouts, and the survivors' share of their peak during a repair, were not measured again.

### Where the slowest packets wait

They wait in the queue of one survivor, not for the controller or the client. In all 24 events, the repair reached a worker within 12 ms of a crash and 20 ms of a pause. Before the worst packet, no worker was over 46% busy or stalled for over 5 ms.
The table has the card with the longest queue, in up to 160 ms before the worst packet. A packet that needs its key or a write passes that queue twice.

| Miss | Its queue, ms | Its ns per request, and the mean card's | Its requests a second on the general path | CPU time that the host withheld in the run |
|---|---|---|---|---|
| Before: pause, 87 ms | 44 to 54 | 110, 71 | 490,000 | 10 s |
| Before: pause, 122 ms | 31 rising to 81 | 113, 71 | 427,000 | 5 s |
| Before: crash, 107 ms | 28 rising to 74 | 116, 71 | 402,000 | 2 s |
| Before: crash, 38 ms | 9 rising to 22 | 108, 80 | 355,000 | 10 s |
| Before: crash, 34 ms | 7 rising to 20 | 97, 87 | 64,000 | 10 s |
| After: crash, 39 ms | 8 rising to 23 | 103, 83 | 41,000 | 11 s |
| After: crash, 49 ms | 9 rising to 28 | 95, 84 | 32,000 | 11 s |
| After: pause, 106 ms | 18 rising to 72 | 112, 74 | 75,000 | 2 s |

- **The two crashes.** The survivor spent 76 to 83% of its time on requests and stream items alone, and had no stall. The mean card took about 10 ns more per request than later in a repair, probably for the promoted records that the sweep had yet to pass. That leaves no spare time for one that is 13 to 24% slower than the mean.
  Both were in the run that lost the most time to the host. Its return of 60 ms was not traced.
- **The pause.** The 400,000 requests on the general path are gone, but the card was as slow without them: 112 ns against 113 for the same card, number 18, in an earlier run. So they were not the main cause of these long delays, which was the wrong guess of this change.
  That card had its whole core, no stall, and under 10% of background work. It is not known why it takes 1.5 times as long. Either its virtual CPU is slower, or a backlog sustains itself: a card that lags also reads its acknowledgements late, so its records stay dirty and their packets leave the steady path.
  Counting each card's requests on the short path would tell these apart.

A smaller cost is the client's. After a pause, it withdraws and re-sends a card's backlog in one cycle. With a timeout of 150 ms, that took a worker 24 to 47 ms, and about half of the withdrawal was cache misses in `mark_resent` and `mark_if_overtakable`.
At full size it takes at most 5 ms, so it was left.

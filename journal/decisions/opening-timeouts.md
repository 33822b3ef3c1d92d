# Packets timed out while 150 M connections were opened

## Problem

Two of six embedded closed loops timed out 657 and 16,707 packets without a fault, and a run with 500 M records 4,532 ([time-breakdown.md](time-breakdown.md), [large-table.md](large-table.md)).

## Method

[`experiments/flight_recorder.patch`](../experiments/flight_recorder.patch) makes every process sum 57 counters in buckets of 4 ms. A script finds each event's worst packet, and prints the slowest card and `perf`'s
samples of its CPU around it. The machine was an otherwise idle AMD EPYC guest with 32 cores, with 21 service cards and 9 embedded workers. **Each figure is from one run.**

The first run on a new guest repeated the failure: 16,335 timeouts, all in the opening phase. Later runs on the same guest had none, and opened in 17 s in place of 32. Only the first touch of a page makes the host back it, at up to 8 ms for 2 MiB.

## Causes

| Trace | Cause | Change |
|---|---|---|
| One card had no resident memory for a second, spent up to 45% of its time growing tables, and had cycles of 38 ms | A table took small steps only up to a fifth of its planned size, and then all of it. The tables of a card get there together, and then need about 1,000 new bytes for each new record | Small steps up to half of the planned size. Without resident memory, the peak is under 3 slots per record in place of 5 |
| That card held 59,000 to 88,000 requests. Its queue was 90 ms old at most, but deferred verdicts took 1,030 ms, although a connection waits for memory for only 125 ms | A cycle ran 128 held requests, and held every new connection of their partitions, which were thousands | A step takes two more for each request that has started to wait for an entry. In a unit test, the longest wait falls from 1,980 ms to under 250 |
| Cards had 36 to 63% of their cores, and `clear_page_erms` the rest | 42 threads faulted in pages, mostly for resizing ahead of need | A card's second thread works only on pages that are urgent |
| Requests queued for 50 ms at the slowest card, but some of its peers' streams for 300 to 400 ms | Once a cycle has its 96 KiB, each link may deliver 2 KiB more. Those requests cause about 150 KiB of writes, so the clients' windows drained into the streams of the few peers with the most partitions | In shared memory, writes have the budget that replies already had, 24 KiB |
| With 508 M records, a card that had shed load grew tables for up to 64% of its time, without resident memory. Packets waited 456 ms, and it was failed over as slow | The load factor at which a table grows followed the card's occupancy. When partitions left, it fell below the load of all remaining tables, and the next insert rehashed each | That limit falls only after the resizer has passed all tables, as it did after a higher record limit |

Wrong guesses:

- Load shifts during the opening. The run with the timeouts had none.
- That every held request should lengthen the next step. After a pause, the simulated successors then ran thousands in one cycle, lost their leases, and held still more: 360 ms in place of 60.
  Requests that wait for a lease need no longer step, because the next request of their partition runs them.

## Results

Two more runs on new guests opened 490 M connections each, on memory that the host had yet to back. **Neither timed out a packet, but they refused 49,164 and 27,405 new connections, so neither counts.** The first had only the first two changes.

| | First | Second, with 63 s of CPU time withheld by the host |
|---|---|---|
| Worst delay while opening, ms | 533 | 452 |
| Lag of the slowest card's streams, ms | 400 | 24 |
| Cards failed over as slow, while opening and afterwards | 0, 2 | 4, 0 |
| Addition in the closed loop: s, shares moved, worst delay in ms | 21.0, 1.80, 456 | 19.4, 0.98, 106 |
| Crash: s, worst delay in ms | 4.9, 80 | 4.0, 107 |

The streams' budget moved the backlog to the requests, where the detector sees it. In the second run the slowest card had 35% of its core, because both of its threads had urgent pages. It decided 0.5 M packets a second, and the nine workers' windows
of 147,000 packets then take the 250 ms from which [new connections are refused](closed-loop-refusals.md). So the generator exceeded the manual's limit on windows. An embedded worker now opens with 4,096 packets in flight in place of 16,384.
That changes the load, not the cards: another client with such windows is still refused. **It was not run at full size.**

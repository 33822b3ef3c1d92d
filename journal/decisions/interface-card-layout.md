# How an interface card stores pending packets

**Problem.** The card keeps every request until its verdict arrives (rule 11). The budget is 10 ns
per packet, and one failed service card must neither exhaust the memory nor delay the others.

## Layouts

The first two were rejected by arithmetic, and not built.

| Layout | Weakness |
|---|---|
| A pooled block per message to a service card | A card never waits to fill a batch. At one short message per microsecond, 30 ms of silence retains 30,000 blocks of several KB. |
| Requests stay in the client's batch | With one of 16 cards down, 98% of all 64-packet batches hold one of its packets: 16 times the necessary memory. |
| **One slot per request, and 16-byte handles in queues** | One more copy, within the cache. |

With handles, a redirect, a hold and a repair move 16 bytes per packet, and a verdict never reads the
request. The handle's arrival time is made unique, so one sort restores arrival order after any
combination of events. Moving 50,000 queued packets to 15 other cards takes 1.0 ms.

The client has the second layout's problem, but it has only 3 ns, so it keeps 64-packet batches and
copies sparse ones to smaller storage when its pool runs out. Request ids survive that, because a
packet's position is the population count of a mask.

## Measurements

`bench/packet_path/packet_path_benchmark`: one thread, 70% IPv6, hashing and one copy per message
included. The machine was busy with builds: the same binary varied by a factor of two, and three
copies of one binary had medians 12% apart. Each cell is ns per packet in the interface card, the best
(worst) of nine alternating runs, and is only an indication.

| Change | 48 cards, 256 packets per cycle | 48 cards, 2,048 | The same, all deferred | 900 cards, 2,048 |
|---|---|---|---|---|
| First version | 37.0 (53.9) | 18.7 (32.7) | 57.2 (78.3) | 58.0 (86.2) |
| Pointer queues, forced inlining | 33.5 (51.4) | 17.6 (29.4) | 55.5 (78.4) | 64.2 (118.6) |
| One queue for both families; admission checked per 64 packets | 28.2 (46.3) | 16.6 (28.3) | 53.9 (74.9) | 54.0 (107.6) |
| Direct-mapped array for deferred replies | 27.5 (47.0) | 17.3 (29.7) | 28.5 (44.5) | 55.2 (97.4) |

The client takes about 5 ns in the same runs. **Both miss their budgets.**

- The cost per message matters more than expected: about 100 ns at first, and 60 ns now. A message
  had four loops of unpredictable length, one per family and direction. Only the single queue
  affects the reply side of the third row, which fell from 13.4 to 11.2 ns in the first column.
- Wrong guess: a flat hash map would cost 10 to 15 ns per deferred reply. It cost about 37.
  Numbering attempts consecutively makes the number an array index; the map now takes only evictions.
- Collecting the client's finished batches without a branch gained nothing measurable.
- With 900 cards a message holds two packets, so the cost per message is nearly all of it.

One profile of a real card (4 service and 3 interface cards, closed loop, busy machine) gave 16% of
the samples to steering and queueing, 8% to assembling messages, 7% to hashing IPv6 and 5% to replies.
The hottest instructions are the load from the 128 KiB steering table and the copies into and out of
slots. Not tried: a table of one byte per partition, and prefetching the slots.

`verdict-groups.md` describes the layout that replaced this one.

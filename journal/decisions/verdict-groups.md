# Verdict groups, and the second layout of the interface card

## Problem

300 M packets a second leave about 100 ns of CPU per packet. The goals were 14 ns for a generator
worker and 20 ns for an interface card, links included. Profiles showed each verdict matched with its
packet three times (card, client library, generator), and each request copied three times in the card.
This entry replaces the layout of `interface-card-layout.md`.

## Design

- **A verdict group** is one verdict and a 64-bit mask of the packets of one batch. The card sets one
  bit per reply and sends its groups at the end of each duty cycle, so no verdict waits for another.
  The client and the generator work per group. The generator still checks every bit against its
  pending mask, and times each packet unless the whole group falls in one histogram bucket.
  A group of one costs 16 bytes on the wire, not 4.
- **Requests stay in their batch.** The hash writes into batch storage, and handles have 4 bytes.
  This layout was first rejected for its memory while a service card is down. The client's compaction
  solves that, so both now use one `BatchPool`.
- **Each link queues requests in wire format**, one queue per family, so a message needs no gathering.

Not built: returning only complete batches, which gives every packet the latency of the slowest of
64; and a caller's tag per packet, which removes only one of the three matches.

## Measurements

The 32-vCPU machine had a load average of 20 to 150, so all figures are indications, comparable only
within a table. A real 48-card cluster was limited by the scheduler (0.4 to 19 M packets/s), and its
profiles were mostly idle polling. So `bench/packet_path/lock_step_benchmark` runs a worker, a card
and 48 echoing service cards on three cores with real shared memory links, and reports the median
cycle of 1,000 packets. Cells are ns per packet: the median (best to worst) of seven alternating runs.

| Change, cumulative | Worker | Interface card |
|---|---|---|
| Before | 34.7 (27.2 to 38.9) | 53.3 (43.9 to 68.2) |
| Groups, and requests in their batches | 19.2 (15.0 to 28.2) | 52.6 (47.1 to 56.9) |
| AES rounds of 16 IPv6 keys interleaved | | 50.2 (45.0 to 59.3) |
| Queues in wire format | | 46.9 (36.0 to 49.8) |
| A loop of its own for replies that repeat their batch's verdict | | 46.5 (40.6 to 48.9) |

**Neither goal is shown.** The same worker that took 34.7 ns here took about 25 on a less busy
machine; by that ratio, which is an extrapolation, it now takes 14. The last row is within the noise.

`packet_path_benchmark` has one thread, so no transfer between cores. Three alternating runs:

| Service cards, packets per cycle | Client, before | After | Card, before | After |
|---|---|---|---|---|
| 48, 256 | 7.1, 7.3, 7.7 | 2.9, 3.0, 3.1 | 42.7, 44.2, 46.3 | 37.4, 37.9, 40.3 |
| 48, 2,048 | 7.1, 7.7, 9.7 | 2.4, 2.7, 2.7 | 26.6, 27.4, 28.8 | 16.0, 16.9, 17.0 |
| The same, all deferred | 7.3, 7.5, 9.1 | 2.5, 2.8, 3.1 | 36.7, 37.7, 40.4 | 18.7, 23.3, 24.2 |
| 900, 2,048 | 8.0, 8.1, 8.5 | 2.1, 3.0, 3.2 | 85.7, 89.6, 97.2 | 48.1, 76.3, 76.4 |

The generator alone went from 8.8, 10.0, 10.5 ns to 3.7, 4.1, 4.7, with four groups per batch.
The cost: moving 50,000 queued packets in a failover now copies their requests, and takes 1.9, 3.4,
3.5 ms instead of 2.0, 2.1, 2.2.

## Wrong guesses and failures

- **The card is not limited by its instructions.** What gains 10 ns on one thread gains about 7 of
  53 across cores. The rest is probably the 1.3 cache lines per packet that change cores, and the cost
  per message. Larger messages and smaller requests are what remains.
- **The steering table.** Its load had 77% of the routing function's samples. A run-length encoded
  copy of 26 KiB (`experiments/run_length_steering/`) gave 50.5 ns (44.7 to 54.8) against 49.9 (43.8
  to 55.9). Not kept.
- **The queue writer's load of the next header** had 60 to 70% of that function's samples. A plain
  store instead gave 48.4 (43.2 to 57.9) against 46.5. Samples show where a stall surfaces, not its cause.
- Prefetching 4 KiB of each message instead of 1 gave 46.9. A heap in huge pages gave 47.0 against
  50.5. Prefetching the next input and storage, one line per routed packet, gave 44.3 (35.9 to 46.8)
  against 46.5. None was kept; the last two deserve a quiet machine.
- **The 4-byte handle made deferred replies slower**: 26.6, 29.9, 30.4 ns against 20.0, 20.5, 22.5. GCC
  assembled a `std::optional` and an entry with narrow stores, then loaded them whole. A pointer and
  separate assignments gave 9.5, 11.7, 12.0.
- **One failed connection doubled the worker's cost**, as a mistake in the benchmark showed: every
  data packet then looked up a hash map. A bitmap filter in front of the map took that case from 41.5
  (32.4 to 48.4) to 26.8 (24.5 to 31.5); with no failure the same runs gave 23.6.
- Sampling at 20 kHz doubled the card's cycle time in this virtual machine.

## Coalescing

With 48 service cards, about 35 reply messages answer one batch, so an interface card with short cycles sent
groups of one or two packets. A batch with at least 16 pending packets now keeps its verdicts until only
deferred replies are missing, or until its age reaches three times (the upper quartile of the reply time minus
20 us), at most 250 us. The limit is an age, so it adds nothing to latencies above it. `accept established` has
its own mask, so one other verdict no longer splits the group. A generator core gains 9-15%.

Not built: flushing on a timer, which leaves several groups per batch and delays the slowest packets too; and
a limit that grows with the pending count, which one stalled card would raise for all.

`interface-and-client-speed.md` has the measurements, and the third layout, which queues handles only.

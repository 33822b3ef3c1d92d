# The packet path against its roofline

## Roofline

300 M packets/s on 32 virtual CPUs leave 107 ns per packet. From the probe in `table-layout.md`, with
all cores busy a cache line from memory or another core complex costs 8.6 ns, and a random updated line
17.7 ns. A descriptor averages 41 bytes, 0.64 lines. About 3% of the packets cause a replicated write.

| Stage | Lines per packet | Roofline, ns | Measured in the chassis, ns |
|---|---|---|---|
| Generator and client | 0.64 out, 0.1 in; 6 ns to generate | 12 | 19-35 |
| Interface card | 0.64 in, 0.64 out; 4 ns to hash | 15 | 46-85 |
| Owner, lookup | 0.64 in; 1.4 of table | 27 | 42-45 |
| Owner and replica, writes | 0.03 x (2 messages, 1 slot) | 2 | about 50 |
| Polling 118 queues, switching between 3 cards | | 0 | 25-35 |
| Total | | 56 | about 220 |

The measured column comes from profiles (timer samples; the guest has no counters) and
`lock_step_benchmark`. The largest gap is replication. A chassis has 2,256 ordered pairs of cards, so
at 130 M packets/s a pair sees one write every 500 us. Nearly every write is a message of its own and an
acknowledgement of its own, and each touches peer, link and queue state that the table has evicted from
the cache and the TLB: about 2 us per write, spread over twenty functions with one miss each.

## Changes

Identical local runs of one binary gave 57 to 81 M packets/s, so small gains could not be resolved.

| Change | Result |
|---|---|
| Collect small messages and prefetch all their queues before copying; prefetch headers in two rounds; at most three batches per round trip to a service card | 77.3 (65.5-83.5) to 81.2 (79.3-83.2) M packets/s, three alternating runs on an idle family 25 guest: inside the range. Opening connections: 11-14.7 to 13.7-16.3 M packets/s. |
| Exceptional packets run after the steady ones, behind a prefetch of their partitions | 89 and 83, against 101 and 69: unresolved |
| 96 KB of input per cycle, not 384 KB, and whole messages prefetched | 59 and 76, against 101 and 69. Before it, the steering table load was 37% of the routing loop of a backlogged interface card. |
| DNS records are never steady | Cold UDP flows idle for over 10 s had taken the slow path, 8% of the service profile |
| 16 virtual nodes, not 32 | 93 against 103, one run each. Not adopted. |
| Huge pages for the heap | 93 against 100, one run each. Not adopted: a first touch stalls for 8 ms. |
| Bursts of 2,048 packets, not 512 | 93 against 72. Not adopted. |
| Only requests for a partition with a newer term leave the fast path during a move | Not measured alone |

## Failover under load

Killing one of 16 dedicated cards at 59 M packets/s gave worst delays from 11 to 660 ms, with the repair
itself committed in a few milliseconds. In the bad runs the delay grows by 0.8 ms per ms until the backfill
ends, thousands of verdicts wait for acknowledgements, and streams are blocked. The busiest survivor
carries 36% more packets than the least busy. Pacing the sender, a window of 8,192 entries and copying less
under backlog did not remove the bad runs. The cause is not established. Writes share a stream with the
backfill, and a backlogged card reads that stream no sooner than its twelve request queues; those are the
first two things to change.

## A second pass, with a per-cycle trace

Throughput could not resolve a 10% gain on this guest. A temporary trace of every duty cycle (start, four
phases, message counts) could: the median cost per request of the cycles with 200-400 requests usually
repeated within a few percent, although the host's other tenants shifted it by up to 20% within minutes.
It also corrected three beliefs.

- "Overheads amortize under load." Cycles of 170 and of 1,600 requests both cost over 100 ns per request.
- "The service cards are the bottleneck." The closed loop was bound by one core at a time: one that took
  page faults for 28% of its time, then one interface card, then the generator.
- "Replication costs instructions." Its samples sat on first loads of peer, partition and member state. At
  7 M lookups/s a core turns over its L2 cache and its TLB about every 300 us, by estimate, and a pair of
  cards exchanged a message every 400 us.

Cells are ns per request in a chassis service card, from alternating local runs with 6-10 M connections.
Compilers were running on some of the other cores during the first two rows.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Read links in rounds after a branch-free scan; control channels every 250 us; sockets every 8 cycles | 70, 83 | 77, 72 | Yes. Unresolved in total; its own phase fell from 22-26 to 18 in cycles of 60 requests. |
| A partition's address follows from its id; peers, partitions and slots prefetched in stages; a released verdict does not load its partition | 77, 72 | 70, 66 | Yes |
| 8 neighbours per card, not 43 | 84, 84 | 75, 71 | No: each would inherit 12.5% of a failed card |
| 16 neighbours | 54, 52 | 51, 45 | Yes |
| Huge pages for the heap | 84, 84 | 90, 89 | No |
| `prefetchnta` for table lines, to protect the other state | 67, 66, 59 | 76, 67, 73 | No |
| Link-time optimization | 51, 45 | 50, 49 | No |
| Reuse the lookup's slot, inline the executor, build stream items in place (six-packet connections; the run also gained streaming stores) | 209, 245 | 189, 180 | Yes |
| Prefetch for 2.5 KB of stream messages at a time, and ahead of the stream's tail (six-packet connections, cycles over 500 requests) | 288, 322, 349 | 313, 274, 320 | Yes. Unresolved; a backlogged card had missed on lines that it had prefetched too early. |

Sixteen neighbours need no change to the planner's search. A new ring orders 8 tokens per card, and repeats
that order forwards, backwards, forwards and backwards, so a card's successors are also its predecessors.
Later membership changes add neighbours.

Reusing the slot exposed a bug that had been harmless: with an odd slot count, the batched IPv4 probe read
past the table's end, and an insert there corrupted the arena. The simulator's small tables never showed it.

The other parts have their own entries: `table-layout.md`, `table-growth.md`, `shared-memory-link.md`,
`verdict-groups.md`, `cpu-balancing.md` and `failover-under-load.md`.

## What limits the service card now

The request phase costs 35 ns with 0.2 GB of tables per core, and 60 ns with the chassis's 3.4 GB. The
host backs this guest's huge pages with small ones, so a lookup also misses in the host's page table. A
bare loop of prefetched random updates, on four cores, took 5, 8, 9 and 16-21 ns with 32 MB, 0.2, 1 and
3.4 GB each. The same cards cost 45-52 ns in all on 4 busy service cores, and 75-88 ns on 16.

When every packet is a write (T4), the roofline is about 90 ns per packet on the service cores: two random
slots at 18 ns, two partitions, and 2.5 lines of messages. Most cards take 200-330 ns, in a flat profile: the
executor 20%, the state machine and policy 12%, the replica 20%, lookups 17%. But a closed loop queues at
its slowest card, which took up to 740 ns, with even its pure computation 2.5 times slower than the others'.
A window of 1,200 packets gave the same rate as the default one, with a p99 of 0.4 ms instead of 21.

Not built: a dense cache of the hot 1% of the records. By estimate it saves 13 ns of page walks, and adds
10 ns for the second probe.

## The tail of the dedicated layout

T1's p99 was 2-4 ms, with an echo of 35 us. A trace of every cycle over 77 us, beside the scheduler's switch events,
showed no long cycle of the product's own.

| Cause | Evidence | Change |
|---|---|---|
| With 28 cards and 4 workers, every other thread preempts one of them | A kernel thread took 4-7 ms at a time, and workers lost 12-18 ms once a second. The echo had three idle cores. | The benchmark uses three workers up to 150 M/s |
| The load-aware ring moved partitions while connections were opened | 36 ring versions, and afterwards page faults in slices of 4 ms on the interface cores | `load-aware-ring.md` |

p99 was 2.1, 2.5, 3.0 and 4.0 ms with four workers, and 85, 95 and 109 us with three. Those runs did not alternate, and
had 5-50 M connections. **This is a change of the benchmark's method, not a gain of the product.**

What remains is interrupts. Every core, whatever its role, stops 350-450 times a second for 30-70 us, and a packet
passes five cores. One stalled card does not delay the others: during a stall of 4 ms the cluster's rate fell from 84
to 78 M/s, which is that card's share.

Tried for the p50, by switches in one cluster, in us. None was kept.

| | Runs |
|---|---|
| Unchanged | 14.8, 15.9, 16.9 |
| Prefetch the requests' slots together with the streams' | 14.2, 15.9, 16.4 |
| Publish after every six messages | 15.4, 15.6, 16.9 |
| No streaming stores below 760 bytes | 16.0, 16.0, 17.9 |
| Poll the sockets every 600 us | 15.1, 15.5, 15.9 |
| Unchanged, smaller tables | 14.7, 15.2 |
| No pacing of requests | 15.0, 15.5 |
| Transmit replies before the background work | 15.9, 16.4 |
| `pause` in the idle loop | 15.9, 17.4 |
| The generator sends both families of a burst to one interface card | 12.7, 14.0. It only makes the load easier. |

Wrong guess: 41 stalls a second on each service card matched the resizer's interval of 25 ms. Steps a sixteenth as
long changed nothing; they were the upper end of the interrupts.

## The chassis with balanced cores

At 204 M packets/s, with the tracer on, the 26 card cores spent 89% of their time in cycles with input, and the rest
switching. Service cards took 74 ns per packet and interface cards 35. Of all samples, 17% were on prefetches of table
slots, which is the page walk, and no other function had over 5%. 300 M/s would need a third less in every stage.

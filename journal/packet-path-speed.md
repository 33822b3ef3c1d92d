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

## What to try next

1. Give each card about 8 replication partners, the same in both directions, so that writes share
   messages and acknowledgements ride on them. Estimated at 40 of the 220 ns, and it shortens polling.
2. Let the interface card hash straight from the client's queue into the service card's.
3. Answer misses in the batch loop: they run at 56 M packets/s, against 196 M for hits.
4. Send a partition's idle ages before its transfer, not inside the pause. `max_open_transfers=8` lowered
   a removal's worst delay from 217 to 96 ms and did nothing for an addition (two or three events each).
5. Give the chassis's interface cards more than six cores. Two of them on one slow virtual CPU were the
   bottleneck of the one slow closed-loop run that was profiled per CPU.

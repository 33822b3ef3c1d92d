# Priority under CPU overload

Superseded in part by [A closed loop was refused as an overload](closed-loop-refusals.md), which replaces the delays of 75 and 100 ms.

## Problem

An admitted flood packet costs an insertion, a replicated write, an acknowledgement, a deferred reply,
and later a replicated deletion. A card that is short of time should refuse it before all that. But a
long queue also follows a stall, a failover or a handoff, and a closed-loop client keeps one
permanently. None of those may cause a legitimate connection to be refused.

## The signal

| Option | Why not, or why |
|---|---|
| Busy time | A polling card is always busy long before it is saturated, with smaller batches. |
| Queueing delay, from each batch's deadline | It includes the network round trip, so a threshold that protects a p99 of 500 µs is always exceeded between hosts. Kept for the coarse level at 100 ms. |
| **Requests per poll** | It is the local queue length, and is high only if both the rate and the delay are. |

These were compared by argument; only the chosen combination was built. The default of 256 is an
estimate: 4.4 M packets/s per card, which is 70% of the chassis target, times a poll period of 60 µs.
It has not been tuned on an idle machine.

No signal separates a closed loop from an overload, so the first level refuses only addresses with
many unconfirmed connections, which legitimate traffic does not have. The second level refuses every
new connection and needs a delay that is both long and not falling.

## Cost

`perf` of one service card, 3 + 1 cards, on a machine with a load average of 150, so only the
proportions mean anything:

| Load | Sketch | Connection sampler | Backlog monitor |
|---|---|---|---|
| `mobile` in a closed loop, no flood | 2.4% | 0.3% | 0.01% |
| 1.5 M SYN/s: 97.5% refused, no legitimate connection refused | 5.6% | 0.1% | 0% |

The first figure was a surprise: a closed loop keeps the first level on, and the sketch's eight cache
lines per connection are cold. With ample room the sketch now counts one connection in 16, chosen by
its hash so that its confirmation is counted too, and checks the others only for a second after a
refusal.

## Twice the peak load

The interface card refused everything for a link once its oldest queued packet had waited half of
`max_hold_ms`. At twice the peak, the newest packet then waits all of `max_hold_ms`, and refusals last
until the queue is empty. It now divides the queue length by the measured drain rate. In simulated
time (`RouterTest`, a card that can answer 10,200 packets):

| Rule | Answered | Expired in the queue |
|---|---|---|
| Age of the oldest packet | 10,054 | 2 |
| Predicted wait over 2/3 of `max_hold_ms`, or age over 1/2 | 9,984 | 0 |
| **Predicted wait over 1/2, or age over 3/4** | 10,200 | 0 |

On 4 + 2 running cards, two runs at twice the peak suspected no card and had no timeout. Their
throughput was 56% and 174% of the peak measured a moment earlier, because other work on the machine
varied that much, so they say nothing about the 90% target.

## Cards must agree

Each card first decided alone. In three runs that added a card under a flood, the fullest card ended
16%, 16% and 21% above the mean in records, and the fullest cards were those that had admitted the
most of the flood. A lease grant now carries the replica's state, so its owners refuse with it. The
next run ended at 13%, all on the new card: its empty sketch admits 2,048 connections per flooded
address first, which is 33,000 records of 170,000 there and under 1% of a chassis card's.

## Floods on a running cluster

4 + 2 cards, 300,000 connections, 200,000 spoofed SYN/s, with 44 to 140 runnable processes on 32
cores. No run had a wrong verdict or a lost connection. The spread was not separated from that load.

| Change | Packets/s | Worst delay of a saved packet | Legitimate connections refused |
|---|---|---|---|
| Add, before the change above | 4 M, 2 M, 2 M | 458, 87, 926 ms | 1,077, 0, 663 |
| Add | 1 M | 21 ms; p99 at 101% of that without a flood | 0 |
| Kill | 1 M, three runs | 17, 247, 1,218 ms; the last had 588 timeouts and 94 refused saved packets | 0, 0, 1,445 |
| Kill, before the change above; saturated already in the warm-up | 2 M | 6.5 s | 31,800 |

## At half the chassis's size

24 + 6 cards on 16 cores, 20 M connections, timeouts of 3 s for half-open, closed and DNS records. Other work
ran on the other 16 cores. Each figure is one run unless stated otherwise.

**The cards still did not agree.** A grant carried only the replica's own state, so some cards refused a flood
that others admitted up to the quota; at full size the fullest was 22% above the mean. A grant now carries the
remaining time of the refusal, less one tick for each hop, so the state reaches every card and cannot sustain
itself.

**Admitting the flood again was a spike.** Refusing a flood shortens the queue, so the refusal ended after 5 s,
and the flood was admitted until the queue returned. One such admission of IPv6 SYNs coincided with a p99 of
52 ms, against 2.4 ms in the stage before. The limit is now 1/8 while a flood is being refused. The limit of
256 was also too high: the queue was 35 without a flood, and an admitted flood raised it only to between 57 and
86. It is now 64. A polling card's queue is c u / (1 - u), for a utilization u and a cycle cost of c packets, so the
limit depends on the utilization and not on the card's speed.

**A refusal was not cheap.** Wrong guess: that the sketch was the cost. Checking the destination first and
caching the quota still left about 160 ns a packet in a profile, of which the sketch was 25; the rest was the
partition's state, the policy and the tracker. A cache of the refused addresses now answers straight after the
lookup. Three cards on one core, only a flood, three alternating runs:

| Service core's time for each flood packet, links included | ns |
|---|---|
| Without the cache | 115, 146, 170 |
| With it | 34, 37, 29 |

With everything, at 65 M packets/s (closed loops reached 89 to 126 M), 6 s for each row. No legitimate packet was
refused, and no card suspected.

| Flood | Refused | p50, p99 of saved packets | Busiest card above the mean | Fullest card |
|---|---|---|---|---|
| None | | 0.18, 5.3 ms | 9.6% | 2.5% |
| Spoofed, 2.5 M/s | 87% | 0.27, 7.4 ms | 5.1% | 2.4% |
| Spoofed, 5 M/s | 96% | 0.24, 4.7 ms | 7.0% | 2.5% |
| Few sources | 92% | 0.26, 7.4 ms | 5.2% | 2.5% |
| UDP | 96% | 0.35, 5.8 ms | 4.6% | 2.5% |
| IPv6 | 99.6% | 0.24, 4.5 ms | 7.7% | 2.5% |
| Spoofed, a card added | 94% | 0.75, 9.2 ms | 9.6% | 6.8% |
| Spoofed, a card killed | 96% | 0.43, 18.4 ms | 54% | 6.1% |

In the last row the cards no longer have equal shares of a core, and one with more of a core polls more often;
packets were within 6.1% of the mean. The run before the cache, which also lacked later changes to rebalancing,
had a p99 of 218 ms during the addition and 36 ms during the failover, and refused 310 connections when the card
returned.

## Twice the peak, on running cards

The first run delivered 65% of the peak. The generator was the cause: it kept new connections on schedule while
its data packets fell behind, so it sent 52 packets per connection instead of 150. Connections now follow the
packets sent.

| Layout | Closed loop | Offered twice that | Suspicions | Refused, timed out |
|---|---|---|---|---|
| 24 + 6 cards on 8 + 3 cores | 89 M/s | 109 M/s | 0 | 0, 0 |
| 9 + 6 cards on 3 + 6 cores | 58 M/s | 71 M/s | 0 | 160,337, 6 |

Batches are larger than in the closed loop, and identical closed loops differ by 40%, so 122% is only an
indication. Most of the excess never reaches a card: the links push back, and it waits in the client.

## Refusals without overload

One T5 run refused 503 connections while it opened its table. Wrong guess: `overload_queue_length`. The counters
showed that no service card had refused anything, and one interface card all 503. Its rule compared the age of the
oldest queued packet with 75 ms, which a closed loop reaches whenever a service card stalls or is slow.

6 + 3 cards on UDP ran `short-tcp` in a closed loop, while a real-time process took one service card's CPU, five times
for each column. Cells are the refused connections of each run; the first and last rows alternated.

| Rule | One stall of 80 ms | Four of 35 ms | 90% of the CPU for 220 ms |
|---|---|---|---|
| The oldest packet has waited 75 ms | 1,974; 3,941; 8,446 | 14,939; 8,780; 21,336 | 7,089; 13,730; 12,483 |
| And the link has been draining for 75 ms, to which a stall adds at most 31 ms | 0 | 10,061 | 12,951 |
| **And its queue has grown by half since the first 37 ms** | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

The suspicion timeout was 150 ms. With 16 ms the old rule refused nothing, because a silent card's backlog is restarted.
Which timeout the original run had is unknown, but it shows the same blocked sends on only some interface cards.

## What a flood still costs

24 + 6 cards on 16 cores, 80 to 85 M packets/s and 5 M SYN/s, beside other work on the other 16 cores.

The refusal itself no longer appears among a service card's 23 most expensive functions. In one pair of profiles, a flood
packet added about 40 ns of table probes, which prove that it belongs to no saved connection; 50 ns in the interface
card; and 60 ns in the generator. It costs about as much as any other packet.

What remained avoidable was the admitted part: 200,000 a second, beside 530,000 legitimate connections. One run switched
the sketch's decay every 1.6 s. Cells are the ranges of four or five periods of 0.8 s.

| Decay | Admitted a second | p50, µs | p99, µs |
|---|---|---|---|
| No flood, periods of 1 s | | 102–116 | 303–614 |
| 1/32 every 125 ms | 190,000 | 119–162 | 332–1,901 |
| 1/128 every 31 ms, for smaller bursts | 200,000 | 130–158 | 385–1,245 |
| **1/128 every 125 ms while refusing** | 53,000 | 115–160 | 332–1,343 |

The latencies do not separate the rows. The last is kept because it replicates and stores a quarter as much. In quiet
periods a flood adds a tenth to the p99. In the others it multiplies it, presumably because less spare time drains the queue after each stall.

The one clear effect is the onset. In its first second, a flood gets 2,048 connections per address and card, and the p99
was 3.2, 5.4 and 6.4 ms. That sets the p99 of a 10 s stage, but not of the target's 120 s. A lower count was rejected by
calculation: at 512, sampling noise would refuse some of T4's unanswered first packets.

One run of the chassis with 20 M connections, timeouts of 3 s and stages of 4 to 6 s then refused nothing legitimate:

| Flood | p99, relative to 0.9 ms without one | Busiest card above the mean | Fullest |
|---|---|---|---|
| Spoofed and UDP, after the onset | 1.3, 1.3 | 13%, 21% | 4.5% |
| Spoofed, IPv6 and few sources, with the onset | 2.1, 2.5, 5.2 | 14%, 11%, 17% | 4.9% |
| A card added; a card killed | 8.7, 6.6 | 9%, 19% | 6.0%, 10.9% |

The last figure is a shift for hot connections, 4.4%, plus a neighbour's part of the failed card.

## Is the imbalance of busy time real?

In the chassis, the busiest card was 41% above the mean without a flood. Over four stages, a card's busy time correlated
with its CPU time (0.95 to 0.97), and not with its packets (0.04 to 0.12).

Wrong guess: that the busiest card has smaller batches. It found 148 packets per poll, and the mean was 123. Sampling each
card with its core's other cards, at half size, showed what does differ:

| Cards on the core | Busy fraction | ns per packet |
|---|---|---|
| Two service cards and an interface card | 0.18–0.25 | 54–72 |
| Four service cards | 0.20 | 57–62 |
| One service card and an interface card | 0.22–0.24 | 67–71 |
| Three service cards | 0.21–0.27 | 64–83 |
| Two service cards, one sample | 0.29 | 86 |

Cells are ranges of the cores' medians. On a single core the cost was 54 ns in the first row and 77 ns in the fourth. So a card
uses whatever share of a core it gets, probably on cycles that carry only replication, and virtual CPUs differ in speed on top of
that. The imbalance is real as CPU time, but is not one of load, and moving records cannot remove it. It averages out only as far
as cards change cores. The metric is unchanged.

## What admission and load monitoring cost

`experiments/without_admission.patch` compiles out the sketch and quota, both backlog checks, the connection sampler and
load shifts. Three alternating runs on a slower guest with 32 vCPUs; T1 has 12 M connections and T2 24 M.

| | Without | With |
|---|---|---|
| T1 at 84 M packets/s: p50, µs | 37.4, 22.5, 21.2 | 24.3, 21.5, 17.9 |
| p99, µs | 49,283, 135, 121 | 135, 115, 107 |
| T1 in a closed loop, M packets/s | 183, 236, 253 | 232, 217, 266 |
| T2, M packets/s | 140, 188, 204 | 164, 173, 218 |

The host withheld 48 s of CPU time from the first run without. The medians of the rates are 2% and 8% lower with, and inside the
range of the runs without. That range is too wide to show a cost of a few percent.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### When time is short

A card gives up work in this order. The burst after a stall or a failover is not a standing queue, and packets that wait for a
failed card count towards none.

| Queue | Effect |
|---|---|
| Packets wait for about a millisecond, beyond their link's usual delay | Background work falls to its guaranteed share. |
| It stays above `overload_queue_length`, or a replica stays behind | Every service card refuses the new connections of heavy addresses, until a few seconds after the queue has gone. About 4,000 unconfirmed connections a second make an address heavy. |
| Writes to a replica on another host keep waiting over 50 ms, and a third of them open connections | Heavy addresses are refused too. The card admits fewer of the other new connections, but at least twice the usual share of answered ones, or that share after 3 s of congestion, until seconds after the queue has gone. |
| The packets' delay reaches 250 ms, or a quarter of `max_hold_ms` if that is less, and does not fall | The service card refuses every new connection. An interface card cannot tell a new connection from a saved one, so it refuses the TCP SYNs and SCTP INITs beyond their usual share of the packets. It starts as soon as a growing queue predicts that delay. |
| A new packet would probably time out, or the interface card's buffer is nearly full | The interface card refuses packets of saved connections too, enough to keep that service card's queue at half of `max_hold_ms`. A client within its fair share loses none. |

A client's **fair share** is the rate that an interface card decides, divided by the number of its active clients. For example, a card decides 8 M packets a second, and two clients offer 15 M and 1 M. The second is below 4 M, so only the first is refused. Both wait in the same queue, so a sudden load of well over twice the peak can still time out packets of both in its first seconds.

Leases, heartbeats and the log have their own channel, so an overloaded card does not seem silent.

### Background work

A service card copies partitions, expires records, resizes tables, applies policies and answers `conntrack` in steps of about
20 µs between its packets. Each kind has a limit, and a guaranteed share that it keeps while packets queue. Work that packets
wait for goes first. So an overloaded cluster still expires its records and restores two copies, for which it gives up about a tenth
of its rate. A card that joins or returns also copies in the time of the partitions that it has yet to own. The counter `background_time_us` is the total time.

### Limits

- Only TCP has a proof. Legitimate UDP and SCTP to a flooded port are refused with the flood.
- In a flood that repeats its SYNs, a client connects only if it is challenged and its RST arrives. A stateful firewall near the client may discard the challenge.
- Such a flood is recognized after its first second, whose clients need a third SYN. Challenging it costs about four times a plain refusal for each SYN.
- Many real hosts that answer challenges and never finish a handshake still close their target.
- Over about 1,000 sources, such as the /64s of one /48, can fill the table with answered connections without any being heavy.
- `replica_full` falls on all sources alike. It precedes `table_full` only if a card's record limit is too low for its weight.
- A flood with no heavy source and no heavy destination fills the quota, and then all new connections
  are refused alike. Saved connections are unaffected. A lower quota takes effect only after such a flood.
- Reset connections are outside the quota, so a flood of them can make the table nearly full.
- A client that sends as fast as it can may keep a standing queue. Thousands of unanswered
  connections of one address are then refused as a flood. `overload_queue_length=1000000` prevents that, as do the pauses of `replay`.
- The windows of such clients accumulate at the slowest card. Keep their sum below what one card decides in 250 ms, such as 250,000 at 1 M packets a second, or new connections are refused.
- A server that answers can count as heavy in the first seconds of an overload, if about 100,000 of its connections
  await a reply. With 576,000 a second and replies after 200 ms, 48 simulated cards refused 0.03% of them.
- A first packet that the policy denies can be `refused` instead of dropped if one of its addresses is heavy.
- A card that shares a core is busy for all of its turns, so its busy time follows the number of cards on that core.
- The first part of a flood is admitted, and can delay saved packets by several milliseconds for under a second.
- A refused packet still needs its lookup, so it adds about as much latency as any other packet. Where cards share
  cores at 70% of their peak, 7% more packets multiply the p99 by 1.4 to 3.
- A flood that repeats its tuples keeps its admitted records alive, so they accumulate until the quota stops them.
- An overloaded card is failed over as slow only if it also does clearly worse than the others. Otherwise the packets beyond its capacity
  are refused or time out, and a client whose window they fill slows down for all cards.
- A slow card can shed only what the others may take: in a cluster of N cards, about
  (N - 1) × (`max_load_shift_percent` - 2) percent of its share. Give permanently slower hardware a
  lower weight.

### Benchmarks

Each target first measures the peak in a closed loop, unless `--peak-rate` gives it. `--rate` replaces the
rate derived from it.

| Command | Load | Figure |
|---|---|---|
| `bench/run.py T9` | 70% of the peak on 48 + 12 cards, with each `--flood-rate` (5M 10M) | Highest p99 of saved packets in a flood, in percent of that in the 15 s before it. It also prints how many real clients connect within 3 s. |
| `bench/run.py hot-connections` | 40% of the peak on 16 + 12 cards; 20 connections carry a quarter | Busiest card's excess busy time from 10 to 20 s |
| `bench/run.py slow-card` | The same rate, uniform; another process takes half of one card's CPU, which can require root | The same |
| `bench/run.py overload` | Twice the peak on 48 + 12 cards | Throughput, in percent of the peak. Invalid if a card is suspected. |

`T9` runs further kinds of flood on the same cluster at the last rate. `KIND+FAULT` changes a card during that
flood, and `--fault` during one more. It prints the latency, refusals and balance of each:

```sh
bench/run.py T9 --full --flood-kind spoofed repeated few-sources ipv6+add udp+kill
```

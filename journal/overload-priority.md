# Priority under CPU overload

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

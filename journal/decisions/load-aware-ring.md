# The load-aware ring

## Problem

Even records are not even load. With 20 connections carrying a quarter of the packets on 16 cards,
the busiest card was 15% to 75% above the mean over 12 seeds. A card at half speed is 88% above it.
Records must still stay within 15% of the mean, also after a failure.

The figures below are from `LoadBalancingTest`: the real monitor and planner against a model of
polling cards, with 15% noise in speed, stalls, and a cycle cost of half, once or twice the assumed one.

## The signal

Busy time saturates: a card with little to do runs many small batches and is busy all the time. Two
cards on one core each show 50% and look idler than a card that has its own.

| Estimate of utilization | Slow card after 10 s, worst of 12 seeds |
|---|---|
| L / (L + 64), with L = busy fraction × batch size; step = ratio^0.75; lowest of 4 intervals | at least 26% above the mean |
| Busy fraction × batch size / (batch size + 64); lowest of 4 intervals | 14%, and at least 7 seeds kept moving |
| **The same; median of 4 intervals; sheds 6% extra** | 9%, in 1 or 2 shifts, and then no move |

The first is right only for a saturated card, and quadratic in the rate otherwise. The second removes
the fixed cost of each cycle from the busy time. Its lowest sample was meant to ignore stalls, but is
biased, so each shift fell short.

Packet counts are exact, so they trigger at 8%. Speed is an estimate, so it counts only from 35%.
Under even load, saturation, or every card slowed alike, 900 s moved nothing in any seed.

## The planner

| Option | Outcome |
|---|---|
| Weights alone | Cards without a hot connection would need 33% more records. |
| Per-partition costs in `plan_tokens` | It balances cost, not records, and is slow for partitions above 1/20 of a card's load. A hot one is 1/5. |
| **Move hot partitions as virtual nodes of their own, then weights** | 3.4% to 5.5% above the mean, after one shift in 11 of 12 seeds |

Only the last was built. A token for a hot partition would become the replica of the arc before it,
so a one-partition token of that arc's present replica goes between them. Every candidate ring is
measured against the record bounds before it is committed.

Two bugs that the model found: an idle cluster made the card with the fewest records look slow, so it
never got them back; and a card with one unplaceable connection looked slow, so the connection moved
from card to card.

## On a running cluster

The machine had 2 to 6 runnable processes per core, which makes cards differ in speed at random.

| Load | Busy time above the mean, first 2 s | From 8 to 16 s | Records above the mean | Last move |
|---|---|---|---|---|
| 6 cards, 20 hot connections, 6 M packets/s | 10% | 8% | 6.6% | 8.4 s |
| 8 cards, 20 hot connections, saturated at 3.1 M packets/s | 31% | 29% | 6.3% | 15.4 s |
| 8 cards, 20 hot connections, 2 M packets/s: under 20% busy, so no shift | 39% | 42% | 0.8% | none |
| 8 cards, one paused half of the time, 5 M packets/s | 116% | 44% | 6.5% | 13.9 s |

Only the first meets the target of 10% within 10 s. A slow card also pays twice the fixed cost of each
cycle, which no shift removes, so its busy time may stay above the mean even on an idle machine.

## Hysteresis

One seed of the model converged at 8.8% above the mean, just over the 8% trigger, and noise moved the
ring again 34 s later. Only the sanitizer build showed it. After a shift has settled, the trigger is now
10%. A first attempt tied that to the back-off counter, which resets after 30 s, and changed nothing.

## Chasing noise

On 16 + 12 cards with a core each, the ring kept moving. A trace with the speed estimate turned off showed why.
At 5.6 M packets/s a card is over 90% busy with 10 to 20 packets per poll, and on single cards that number is 1.6
to 2 times the median for many seconds. So small a batch measures the latency of a cycle, and that of a card at
half speed looks the same. Neither is short of time.

| Change | Effect |
|---|---|
| A card is slow from 55% instead of 35% | In the model, with speeds that drift within a factor of 1.5, 0 of 12 seeds move instead of 3. The window is narrow: at 50% one seed moves, and at 60% one misses the slow card. |
| It must also be 10% busier than the median, or 40% utilized. A card that shed records for hot connections does not get the lower threshold, and one that is still slow gets records back only below 70% of the even load. | See below. |

`hot-connections` and `slow-card` on 32 cores, 5 M connections, 20 s, three alternating runs for each pair
of rows. Cells are the time of the last move, in seconds.

| Version | Packets/s | Hot connections | Slow card |
|---|---|---|---|
| Before | 60 M | 17, 15, 5 | 17, 15, 3 |
| First change | 60 M | 3, 19, 14 | 4, 14, 18 |
| First change | 80 M | (17), 2, 3 | (19), 19, 6 |
| Both changes | 80 M | (19), 3, 2 | (19), 11, 18 |

The versions also differ in the packet path. The runs in parentheses are invalid: the host withheld about 290 s
of CPU time from each pair, packets timed out, and one status showed a card's records 47% above the mean, for a
reason that was not established. In the others, busy time was within 3.5% of the mean, and packets and records
within 10%.

Wrong guess: that the first change would do, because the model passed.

A slow card that has rightly shed half of its packets can still have twice the median's batches, and so looked
overloaded again. It now sheds more only under the second change's condition. On 10 + 4 cards at 45 M packets/s, two
runs then moved once, after 3 and 4 s, and its busy time fell from 20% and 11% above the mean to under 5%. This last
change was not timed on 16 cards, nor against its predecessor.

## Cards that share a core

`up` had turned all shifts off there, because busy time follows the neighbours. But packet counts are exact,
and the hottest connection of the `mobile` workload alone put one of 24 cards 22% above the mean. Now only the
speed estimate is off. One shift brings the packets within 5%, and raises the fullest card from 0.4% to between
2.5% and 3.5% above the mean.

## Slowing a card for the benchmark

| Method | Outcome |
|---|---|
| SIGSTOP and SIGCONT from Python | Unsteady: the card alternated between a standing queue and nearly full speed. |
| A spinning process on the card's CPU | The card got 8% of the CPU. The scheduler divides the weight of the cards' session among all their CPUs. |
| A process that spins until it has used half of the elapsed time | The card got 50%, and then 50% of the others' packets. On a later commit it got 79%, and the benchmark passed without a slow card. |
| **The same at real-time priority, failing below 45%** | The card got 49%. |

On 8 cards the record bound stops a half-speed card above half of its share. At 5.6 M packets/s a card, one run
moved once, after 3 s. At 7.5 M, one took three shifts in 9 s, and at 15 s shifted load from a card on a slow
virtual CPU: closer to the peak, the ring still follows real but temporary differences in speed.

## Plans that cannot help

With a load that no ring can even out, the monitor asked for a plan every 2 s. Each was rejected, until noise
let one through 35 s later in the sanitizer build, whose floating-point results differ. The monitor now
remembers a load that a plan could not reduce, and plans again only when it has changed by 20%.

## Page faults

While 16 cards resized their tables, single cards showed up to nine times the median utilization, and the ring moved
under T1's even load. Samples were discarded only while records were being added quickly, and resizing can outlast that.
Heartbeats now carry the size of the tables, and no speed is estimated while any card's tables grow by 32 MiB a second. A
resizing card's grew by about 65. Packets are still balanced meanwhile. In a closed loop the ring still moved far in two of
three runs, probably away from a slow virtual CPU.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Load balancing

When one card has carried more packets than the others for seconds, or is `min_slowdown_percent` slower than they are, the leader

1. moves hot partitions between cards, until they are spread evenly;
2. moves records from the cards that are still overloaded, in equal parts to the others.

No card then holds more than `max_load_shift_percent` above the mean, and no single failure leaves one holding 15% more. Owned load has three exceptions.
Records return gradually once the cause has gone. Nothing is measured while partitions move or a card is suspected.
Adding or removing a card keeps the shifts, unless the leader has changed since.

A connection has one owner, so one that exceeds a card's share by 10% cannot be evened out.
`status` names it, and `status --json` lists it in `unplaceable_connections`:

```
connection 100.64.3.7:40512 <-> 198.51.100.2:443 protocol=17 zone=0 on service card 3 carries 69% of all packets: too many for any placement
```

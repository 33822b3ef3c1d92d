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

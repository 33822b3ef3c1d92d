# Why a flood raises the p99

## Problem

T9 allows the p99 of saved packets to double. At 10 M SYN/s on top of 148 M packets/s it rose 4 to 26 times, most
with few sources. Figures below are from 48 + 12 cards with 10 to 30 M connections, and are single runs unless
stated otherwise.

## Roofline

A SYN may belong to a saved connection, so even a refused one crosses every stage and needs its lookup. The costs of a line are
those of `packet-path-speed.md`, and an IPv4 descriptor is 0.38 lines.

| Stage | Lines | Roofline, ns | Measured, ns |
|---|---|---|---|
| Generator and client | 0.38 out, 0.1 in; 6 ns to generate | 10 | 60 |
| Interface card | 0.38 in, 0.38 out; 4 ns to hash | 11 | 50 |
| Owner | 0.38 in; about 1.3 of table | 26 | 29-40 |
| Total | | 47 | about 145 |
| A `mobile` packet | | 56 | 146 |

The measured column is from `overload-priority.md`. So the flood takes the cluster from 70% to 74% of its peak at the roofline's ratio, and to 75% as built.

## Profile

Thousandths of a core, at 154 M packets/s. Every core always polls, so the flood displaces polling and small messages.

| Process | Functions | No flood | Spoofed, 10 M/s |
|---|---|---|---|
| Service cards, 17 cores | IPv4 probes | 267 | 565 |
| | IPv6 probes | 811 | 1,132 |
| | The refusal, in another run | 0 | 88 |
| | Yielding, and polling links | 3,930 | 3,227 |
| Interface cards, 8 cores | Hashing and steering IPv4 | 361 | 576 |
| | Hashing and steering IPv6 | 994 | 1,279 |
| | Replies and verdicts | 1,591 | 1,633 |
| Generator, 5 cores | Checking single verdicts | 120 | 328 |

The flood is IPv4, yet the IPv6 rows rose too. That is either the host's drift, or the cold caches of cards that move more often.

## Causes

| Candidate | Evidence | Outcome |
|---|---|---|
| Generator lag | In 60% of the 2 ms intervals a packet took over 1.5 ms from its due time, and in 51% also from its sending | Minor |
| A hot service card, or expiry bursts | 30 of 34 backlogs were in interface cards | No |
| Cards that move between cores | [Chains of moves](cpu-balancing.md#moves-that-cause-moves) | Two fixes, each about a quarter of the flood's p99 |
| The onset | Each card admitted 2,048 connections per address: 1.7 M in the first second, whose p99 was 20 ms | Below |
| Few sources | See below | Below |
| Utilization | The control below | **What remains** |

Sixteen sources and sixteen destinations have 16.5 M tuples, so each recurs every 1.7 s, and an admitted record never
expires. A repeated SYN must be accepted, and takes the slow path. After 9 s that was 1.0 M a second, and by extrapolation it would have been
8 M after 120 s. The old run of 12 s also began with an onset.

The threshold of a heavy address is now 16,384 for the cluster, so 341 on each of 48 cards. `overload-priority.md` had rejected a lower count
for its sampling noise. That noise grows with the sketch's mean count, a quarter of which is now added to the threshold.

| Accepted flood packets a second | Before | After |
|---|---|---|
| First second | 1.7 M | 0.47 M |
| Spoofed, later | 99,000 | 18,000 |
| Few sources | 1.0 M after 9 s | 0.33 M, as the mean of 23 s |

The cost: while time is short, 16,384 unanswered connections make an address of the chassis heavy, where 98,000 did. A flood that
repeats its tuples still accumulates, six times more slowly. Not built: leaving the timer alone on a repeated SYN, which could drop the
SYN-ACK of a real retransmission.

## The control

One run switched the load every 0.2 s, 16 times each. Cells are the median p50 and the geometric mean of the p99, in us.

| Load on top of 148 M packets/s | As built | Refused verdicts are grouped in small batches too, and checked as groups |
|---|---|---|
| None | 320, 1,354 | 308, 1,457 |
| 10 M legitimate packets/s | 381, 1,909 | 365, 1,606 |
| 10 M IPv4 SYN/s | 404, 2,196 | 422, 2,038 |
| 10 M IPv6 SYN/s | 469, 2,355 | 533, 2,201 |

Legitimate packets cause much of the same rise. Wrong guess: that the flood's single verdicts were the rest. The second column was not kept.

## What remains

Virtual CPUs differ in speed by up to 1.7 times, and a core holds only two or three cards. At 70% of the peak the slow cores are therefore
close to saturation, and 7% more packets take them over it. The ratio follows the machine: with all changes but the
last of `cpu-balancing.md`, it was 1.45 on an idle guest and 1.6 to 2.4 on a noisy one.

One run of that version had longer stages, at 154 M packets/s. No legitimate connection was refused.

| Stage | Seconds | p99, ms |
|---|---|---|
| No flood | 4, twice | 0.52, 0.53 |
| Few sources | 1, then 23 | 6.4, 1.8 |
| Spoofed; a card added | 3, then 9 | 1.5, 1.1 |
| UDP; a card killed | 3, then 9 | 1.5, 1.4 |

Its first stage, without a flood and just after a closed loop, had 12 ms, and its last ones 0.9 to 1.0.

With every change, one run at 183 M packets/s, 70% of the peak that it had just measured, repeated each stage of 0.9 s six
times. **The limit of 2 is within the noise, and only the spoofed flood was below it.**

| Flood, 10 M/s | Median p99, us | Range | Ratio |
|---|---|---|---|
| None | 602 | 496-1,212 | |
| Spoofed | 1,012 | 655-1,573 | 1.7 |
| Few sources | 1,212 | 672-1,294 | 2.0 |
| UDP | 1,286 | 770-1,491 | 2.1 |
| IPv6 | 1,426 | 909-16,253 | 2.4 |

Busy time evens out only as cards change cores, so its excess depends on the interval: 18-22% over 4 s without a flood,
11% over 9 s of one, 6% over 23 s, and 4% over the 26 and 40 s of two switched runs.

## The full length

`docs/performance.md` has 120 s of each kind. With few sources, 8% of the flood was accepted on average, and 14% at the end, so the
accumulation remains. The first run fell 2.9 s behind in that stage. Its p99 had already tripled before it, and the backlog outlasted the flood
by far, so a slowing host is a likely part of the cause. The second run stayed within the limit at a 38% higher load.

They refused 1 and 5 legitimate connections, only with few sources. That was not traced. With 32 heavy addresses, another address shares all
four counters with a probability of (32/4096)^4, which predicts about one in 130 M connections.

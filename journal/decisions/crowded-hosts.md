# Hundreds of cards on one host

## Problem

With 12 interface cards and 1 M connections, 48 service cards carried about 250 M packets/s, 488 carried 1.7 M with a p99 of
0.8 s, and 987 under 0.5 M.

Reading the polling loop gave three suspects. All assume that a card runs again within a few hundred microseconds, whereas a round of
30 to 60 cards on one core takes 1 to 3 ms.

1. A yield of over 2 ms counts as a sign of a foreign busy process. The cards then sleep, and each message wakes one.
2. Control channels, sockets and peers' exits are checked every 250, 600 and 1,000 us, so in every cycle.
3. A node with over 96 links stops polling one after 2 ms of silence. The next message then costs three system calls.

## Change

`up` gives each card a `polling_interval_factor`, a third of the cards on the fullest CPU, which multiplies all of these times. Such a host
already has suspicion timeouts of 80 ms per card on a core. **The three parts were not measured separately.**

Layouts, with a factor of 16 and single runs, in M packets/s. "Fixed" has 20 cores for service cards and 6 for interface cards.

| Service cards | Balanced over 26 cores | Fixed | Fixed, 14 + 12 cores |
|---|---|---|---|
| 116 | 252 | 164 | |
| 238 | 132; 139 without the stall watchdog | 100, 108 | |
| 987 | 7 | 19 to 32 in four runs | 17 |
| 987, with four times the generator's window | 19 | 25, 38 | 45 |

The balancer limits a sample to 400 us, so with long rounds it cannot tell cores apart, and it mixes interface cards with dozens of service cards.
Cards therefore stay on fixed CPUs above 10 per core. That limit lies between the two measured sizes; it was not searched for.

One request message per round trip, instead of three, gave 22 and 32 against 29. A fourfold input budget of the interface cards gave 19, and is in the
runs with 7, 17, 19, 38 and 45.

## Result

Default settings. The runs of 238 cards alternated.

| Service cards | Before | After |
|---|---|---|
| 238 | 122, 124, 119 | 123, 115, 122 |
| 488 | 1.7 | 51 |
| 987 | Not run again | 20, 18, 19 |

The collapse is gone, but the cost per packet still grows with the cluster. Wrong guess: that 238 cards would gain too. They had not collapsed on this host.

## What is left

With 987 cards a message holds about three packets, and a closed loop with 82,000 packets in flight is bound by the 2 ms that a round takes. An empty
cycle costs 15 to 20 us by estimate, about half of it in the context switch. An interface card spends a quarter of its time scanning 987 queues, each on its own page.

[Doorbells](doorbells.md) followed. Not built: a cycle that skips its timers when none is due.

## With the later packet path

Single runs of ef799535 on two otherwise idle AMD EPYC guests with 32 cores, in M packets/s. Every verdict was right.

| `bench/run.py T10 --service-cards 987` | 48 cards | 987 | Share; the target is 20% | p99 with 987, ms |
|---|---|---|---|---|
| Default, beside a profiler | 185 | 29.2 | **16%** | 10 |
| `--warm-up 5 --duration 4`, beside a profiler | 181 | 25.3 | **14%** | 14 |
| The same with `--generate-arguments=--window=65536`, and no profiler | 180 | 37.3 | 21% | 28 |

**The default load misses the target.** Its five workers keep 82,000 packets in flight, and a packet waits 2 to 2.5 ms for the round of about 50 cards on a core. Four times the window raises only the large cluster's rate.
The default was left alone, so that the figures stay comparable. The profile is flat: `LinkPoller::read_messages` has 9%, context switches 5%, and the expiry sweep's walk over absent partitions 2%.

`bench/run.py T10-growth` runs seven hosts and a client as network namespaces with four CPUs each. At 100,000 packets a second, it grows from 500 to 987 service cards, and then kills a host.

| Run | Outcome |
|---|---|
| Twelve hosts that each saw all 32 CPUs | A wrong method: each chose a suspicion timeout of 35 ms, and healthy cards were suspected from the start |
| 300,000 connections | No packet failed, and the growth had no suspicion. It took 22.5 s, with a worst delay of 1.0 s. Two copies were restored 3.1 s after the host's crash, which was also the worst delay. The suspicion timeout is 1 s |
| 1 M connections, while the host withheld 49 s of CPU time | Stopped after 70 s, before the growth had ended, with 260 suspicions |
| 1 M connections, at 072c806e on another guest | No packet failed, and no healthy card was suspected. The growth took 24.5 s, with a worst delay of 1.3 s; the crash took 3.1 s |

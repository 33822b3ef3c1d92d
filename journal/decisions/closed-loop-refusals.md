# A closed loop was refused as an overload

## Problem

At its peak, the embedded layout refused 0.5 to 1% of its new connections ([time-breakdown.md](time-breakdown.md)), and its p99 was 100 times its median.
On 10 CPUs, five of six T4 runs refused connections too ([build-comparison.md](build-comparison.md)).

## Cause

A temporary build logged every refusal with its rule. Wrong guesses: the sketch's noise, the limit on creations behind a congested network (the only rule that is new
since 09ed483), and the pool's share for opening packets. The trace has nothing of the pool, and the service cards refused while they were at level 2. Two rules acted:

| Rule | Trace |
|---|---|
| `LinkBacklog`: the queue has grown by half, and is 75 ms old | T4: a link went from 23,855 to 36,284 packets, and then stayed between 36,390 and 37,441 at 86 to 119 ms. Embedded, with windows of 229,376: from 31,914 to 227,339 |
| `BacklogMonitor`: the delay has been over 100 ms for 200 ms, and is not below its first value | The same embedded run: one card at a time, for seconds, at up to 630 ms |

Every worker's window drains from the faster cards into the queue of the slowest. That queue grows, exactly as in an overload, until it holds nearly all windows.
Its delay is then their sum over that card's rate. Both rules took a delay of about 100 ms for an overload. 09ed483 has the same thresholds, but its writes are up to twice as fast, so it seldom reached them.

The p99 has the same cause, and no admission rule changes it. Most packets pass an almost idle card, and the slowest card's share waits behind all windows.
With 5 service cards and 4 embedded workers:

| Packets in flight | p50, ms | p99, ms |
|---|---|---|
| Up to 100,000, without a membership change | 0.3 | 4 |
| 229,376, as with 14 workers | 0.4 | 26 |
| 458,752 | 0.3 | 36 to 73 |
| 917,504 | 0.3, 0.4 | 105, 120 |

A closed loop's p99 therefore measures the generator's window. Latency targets use fixed rates.

## Options

| Option | Verdict |
|---|---|
| Test the growth of all links' queues together | The sum is constant only while the window is full. Until then a closed loop is an open one. A service card cannot see the sum at all |
| Let the client declare a closed loop | A bridge has a bounded window too, with a flood behind it |
| A smaller window in the generator | It hides the refusals that any other client would get |
| Wait for a delay of 250 ms in both rules | By calculation, a flood of four times the capacity has by then queued a second of work, and saved packets expire |
| **Refuse once the delay is, or is predicted to be, 250 ms** | Chosen. The interface card already refused from that delay behind a constant queue |

Only a bound on the delay separates the two cases, and it should follow from the harm: these rules exist so that saved packets do not wait for `max_hold_ms`.
Both keep their old conditions, so a stall still refuses nothing. The link adds its prediction, the queue's length over its drain rate, which a flood of four times the capacity
passes after 83 ms. Heavy addresses are refused as early as before. The packet path has no new work: both rules run on a timer.

The cost: a mild overload without a heavy address now delays packets by up to 250 ms instead of 100 before new connections are refused.
A closed loop whose windows take one card more than 250 ms is still refused.

## Result

Alternating runs on 10 CPUs of a busy AMD EPYC guest. The flood and overload tests pass unchanged.

| Runs that refused connections | Before | After |
|---|---|---|
| T4, first packets and short TCP connections | 7 of 10 | 0 of 10 |
| Embedded, with an addition and a crash, 458,752 packets in flight | 0 of 3 | 0 of 3 |
| The same with 917,504 | 1 of 1 | 0 of 1 |

The full size was not run again. First packets ran at 4.0 to 4.3 M/s after the change, and 2.2 to 6.4 before it. Reversing the order of the builds showed that both have the mode of 4.3 M, with a p99 of about 115 ms.

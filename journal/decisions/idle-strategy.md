# Idle strategy

Figures are from `bench/link_echo` on a shared 32-vCPU guest, three alternating runs of 0.5 s.

## Problem

The same loop must give microsecond latency on a dedicated core, share a core with other cards, share
it with unrelated processes, and use almost no CPU in an idle cluster.

## Yield or sleep on a shared core

Nine relays and servers on two cores:

| | Yield after each cycle | Sleep when there is no input |
|---|---|---|
| p50 of one request at a time, µs | 17, 16, 19 | 88, 88, 97 |
| 2 KB echoes, M/s | 1.55, 1.61, 1.60 | 0.76, 0.74, 0.75 |
| Their p99, µs | 245, 231, 238 | 1,046, 1,133, 1,046 |

A yield that switches processes costs 2.2 µs here. A p99 above 1 ms in a saturated run suggested that
the scheduler gives idle yielding processes an equal share of time. It does not on this kernel: one
process with 30 µs cycles and two with empty ones each ran 13,140 cycles, in strict rotation.

Yielding fails beside a process that never yields, which gets a whole time slice each time. So after
three yields of 2 ms or more in close succession, the thread sleeps instead for 200 ms:

| Beside a busy loop, 5,000 echoes/s | Always yield | With the detector |
|---|---|---|
| p50, µs | 4,686, 4,639, 4,780 | 69, 60, 58 |
| p99, µs | 7,881, 7,881, 7,961 | 6,388, 6,388, 6,200 |

## When to stop polling

The polling time doubles, up to 2 ms, while inputs are less than 2 ms apart, and otherwise falls to
50 µs. Only the data channel counts: a controller of 60 cards receives a heartbeat every 1.7 ms and
would otherwise never sleep.

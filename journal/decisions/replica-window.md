# One window per replica does not replace the queue detectors

## Problem

Seven detectors judge queues, and a flood's creations share a stream with the writes of saved connections. The proposal was one window per replica for creations and copies, in place of the creation share,
`StreamBacklog` and the copy pacers. [An earlier attempt](../bugs/admission/flood-delays-writes-of-saved-connections.md) had refused creations by their stream's predicted delay, and failed.

## Experiment

`experiments/replica_window.patch` limits a replica's unacknowledged creations to twice those that it acknowledged within a target delay, or a minimum. A creation beyond that is held, like one without credit,
so saved writes pass it. It is refused after a maximum wait. Planned copies get a window in bytes. The table has the failed saved packets and the worst delay, of one or two seeds.

| Minimum, target, wait | Creation share | Flood | Flood on closed records | Flood with busy CPUs | Narrow path, two hosts |
|---|---|---|---|---|---|
| No window | Yes | 0, 645 ms | 0, 846 ms | 6, 29 | 23, 9 |
| 16, 10 ms, 100 ms | No | 246 | 264 | 17 | 0 in 8 seeds |
| 4, 2 ms, 20 ms | No | 0, 520 ms | 262 | 1, 2 | 0 in 8 seeds |
| 2, 0.5 ms, 20 ms | No | One seed threw an exception | 260 | 1 | 0 in 8 seeds |
| 16, 10 ms, 100 ms | Yes | 0, 526 ms | 0, 846 ms | 1 | 123 |
| 4, 2 ms, 20 ms | Yes | 0, 419 ms | 0, 811 ms | 1 in the first or third seed | 46, 53 |

The patch gives reopened records no window, so the second flood only shows that they need one too. On the narrow path the gain is indirect: the path stays full, and its cards are failed over as slow.

With real processes on one shared host, at 500,000 first packets a second, the third row refused 7,512, 4,187 and 0 connections of 1.6 M in alternating runs. Without a window, none was refused.

The window for copies changed nothing. A removal on loaded links delayed packets by 74 to 94 ms, against 72 to 87 without it, and still took over 5 s. `card add` behind a narrow path failed over
the same two cards even with one copy step in flight. So copies are probably not what fills those simulated links: the log and the reports are not scaled down with them.

## Decision

The detectors stay. A window sees only its own stream, but requests share the link. To leave them room it must be about one round trip long, and then any scheduling delay refuses connections on a healthy cluster.
It ended neither the flood with busy CPUs nor the delays of a rebalance. The delay after a failover is a lack of CPU time, which no window changes.

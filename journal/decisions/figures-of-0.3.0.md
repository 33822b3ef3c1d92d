# Figures of 0.3.0

The manual had these until [the sequencer was removed](time-breakdown.md).

## Cost of the fixes in 0.3.0

`bench/run.py T2 --warm-up 8 --duration 5 --generate-arguments=--connection-rate=2M` ran alternately on both versions, on an otherwise idle AMD EPYC guest with 32 cores.
No packet was refused, timed out or got a wrong verdict.

| Chassis | 0.2.0 (09ed483) | 0.3.0 (e46b182) |
|---|---|---|
| M packets/s | 99, 111, 127 | 54, 61, 60 |
| Generator CPU per packet, ns | 51, 45, 39 | 92, 82, 83 |
| p99 latency at that rate, ms | 2.9, 2.8, 2.7 | 1.7, 2.4, 1.3 |

The generator's five cores are saturated in every run. The second column includes a hash table entry for each packet in the client.

`bench/run.py T6-T7 --events 1 --rate 20M --warm-up 20` ran in the same way, with 150 M connections. A service card and an interface card are each added, removed, crashed and paused.
No packet was refused, timed out or got a wrong verdict.

| Chassis at 20 M packets/s | 0.2.0 (09ed483) | 0.3.0 (d028a65) |
|---|---|---|
| p50 latency, µs | 91, 68, 75 | 110, 97, 100 |
| p99 latency, µs | 410, 307, 324 | 573, 496, 533 |
| Worst delay in an event, ms | 23, 22, 22 | 25, 25, 24 |

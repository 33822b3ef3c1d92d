# The default number of cards

## Problem

`up` without card counts used three eighths of the cores, and pinned nothing. A user who followed the manual therefore got the slow layout.

## Options

3814b3c1 on an otherwise idle AMD guest with 32 cores: `up --capacity 40M`, then `generate --connections 8M` for 3 s in a closed loop, and at 20 M packets/s.
The layouts alternated three times. The host withheld 61, 155 and 18 CPU seconds in the three rounds, so the third is the cleanest.

| Service + interface cards | Pinned | Closed loop, M packets/s | p50 at 20 M, µs | p99, µs |
|---|---|---|---|---|
| 8 + 4, the old default | No | 86, 105, 102 | 23, 20, 20 | 117, 94, 81 |
| 11 + 5 | No | 99, 95, 100 | 25, 31, 19 | 113, 7,536, 73 |
| **16 + 8** | A core each | 88, 142, 154 | 21, 20, 18 | 2,424, 235, 88 |
| 14 + 10 | A core each | 133, 42, 183 | 16, 15, 15 | 315, 122, 92 |

More cards gain nothing unless they are pinned. With this small table, interface cards are the limit, and 14 + 10 is best. With 150 M connections, service cards are,
so the default is half of the cores for them and a quarter for interface cards. The cost: a pinned card cannot leave a virtual CPU that its host has stopped, and
the p99 was worse in the rounds with withheld time. Two default clusters on one machine are pinned to the same cores, as they already were on 8 to 11 cores.

## The embedded split

The same commit with 150 M connections and 2 M new ones a second, without load shifts:

| Service cards + workers | M packets/s | p99, ms | Limited by |
|---|---|---|---|
| 16 + 14 | 94, 49, 79 | 34, 55, 34 | The slowest service card, at which all windows queue |
| 22 + 8 | 165, 135, 141 | 0.6, 1.1, 0.6 | The workers |

New connections cost the same at any packet rate, so fewer service cards lose more than in proportion. Load shifts changed nothing at 16 + 14: 86, 48 and 83 M with them.

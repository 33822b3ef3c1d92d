# Loading a policy under load

## Problem

`bench/run.py maintenance` was written to time this. With 30 M connections at 150 M packets/s on 16 cards, a change of
the example policy delayed packets by 2-11 ms. Any load of a 10,000-rule policy delayed them by 420-550 ms, even if one
port had changed, and once refused connections.

A new generation sends each record's next packet through the slow path and the whole classifier. 40% of the packets go
to cold records, so for about a second 60 M packets/s cost an estimated 450 ns instead of 70.

## Options

| Option | Outcome |
|---|---|
| Answer from the old verdict until the sweep arrives | Not built: `policy load` promises that no card answers under the old policy |
| Check all records while the policy is staged | Not built: each load would take 10 s, and a record needs another bit |
| Keep the generation if the change denies nothing | Not built: it helps only changes that add accepting rules |
| **Revalidate within the steady visitor** | Built |
| **First evaluate only the rules that can end a connection** | Built, as the retention filter |

The filter holds the accepting rules that are gone, and the dropping rules that are new or have moved ahead of an
accepting one. It is valid only for a record of the previous generation. The simulator did not notice when that check
was removed, in 3,000 seeds, so a unit test covers it.

## Gain

Both changes together; they were not measured apart. One port is added to a dropping rule of 10,007, with 12 M connections
at 55 M packets/s on 8 + 4 cards. The runs alternated, on a guest whose host was short of CPUs.

| | Before | After |
|---|---|---|
| Worst delay, ms | 257, 249, 68 | 43, 57, 7.5 |
| p99, ms | 178, 174, 51 | 8.9, 15, 1.7 |
| Refused connections | 3,275, 3,824, 0 | 0, 0, 0 |

Replacing all 10,000 rules gets no filter. It went from 554 to 337 ms, in one run each of the first workload.
Each card now also parses the previous policy's text when it compiles the next.

## Not solved in the chassis

At 147 M packets/s, an edit of 10,000 rules still delays packets by 466 ms, and a replacement by 3.1 s. Neither has been
profiled. The first suspect for the edit is the compilation: 48 threads share the cores of cards that yield. A replacement
needs, by estimate, 150 M lookups of 250 ns, which is 38 core-seconds.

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

# Second round

## A reverted denial

The audit found connections that survived a denial, because another load permitted them before their next packet or the
expiry sweep. A policy change must end the connections that it denies, so this was a wrong verdict that depended on timing.

| Option | Outcome |
|---|---|
| Keep old policies, and evaluate a record under each one since its generation | Not built. The generation would have to be replicated and the texts kept in snapshots, and discarding one still needs a finished sweep. |
| Each card purges all its copies before the next activation | Not built. Writes, backfills and merges that are in flight bring records back. |
| **The next activation waits for an acknowledged sweep by every owner** | Built, as `PolicySweeper` and `PolicyActivator` |

The expiry sweep could not give that proof: its cursor skips blocked partitions, and misses entries that move. The leader
remembers a finished sweep, or every load would wait for any repair. A waiting load would also have blocked the forced
removal that its sweep needs, so it now delays only other loads. The simulator and the audit reject a revived connection.

## Profile and roofline

In the chassis at 147 M packets/s, adding 10,000 rules delayed packets by 150 ms, an edit by 466 ms and a replacement by 3.1 s.
`perf` on half a chassis showed two costs:

- All cards compiled at once, and each parsed the previous text again. The delay rose to 400 ms within 0.5 s.
- After a replacement the classifier took 31% of the machine. A lookup takes 100-190 ns in a loop, but about 1 µs between
  packets, because they evict it: nearly every line that it reads is a dependent miss.

At 70% of the peak, about 7 of the 26 card cores are spare in theory. Cold records get 50 M packets a second, so evaluation
by packets may cost 140 ns, which only a cached classifier reaches. With 150 M records the least work is 15 to 28
core-seconds. **So a replacement must be spread over many seconds**, and the first round was wrong to reject
checking records while the policy is staged. It needs no bit: a record gets the staged policy's generation, which
the active rules accept too. Sharing one compiled copy per host was not built. It needs a relocatable classifier and
coordination between processes, and the lookups would remain.

## Steps

Worst delay in ms, one run each, so all are indicative. The half chassis had 24 + 6 cards and 40 M connections, beside builds
on the other cores. The last three rows also contain other changes to the scheduling of cards.

| Version | Size, M packets/s | Add | Edit | Replace |
|---|---|---|---|---|
| Before | Half, 70 | 252 | 434 | Over 1,720 |
| Prevalidation; compilation in 16 groups; the parsed policy is kept | Half, 70 | 70 | 152 | 2,566 |
| The same | Half, 52 | 25 | 55 | 901 |
| Fewer allocations in the compiler; steps of 1 ms; a lower minimum rate | Half, 52 | 28 | 38 | 266 |
| [Boxes with ranks](policy-classifier.md#boxes-with-address-ranks); a busy card sweeps for 5% of a core | Half, 52 | 23 | 30 | 54 |
| The same | Full, 147 | 153 | 1,050 | 7,170 |
| Each step prefetches the classifier | Full, 125 | 28 | 86 | 1,572 |
| Interface cards flag their backlog; compilation at nice 15; no load shift while staged | Full, 125 | 15 | 58 | 103 |
| One compilation per host at a time; a second pass | Full, 125 | 17 | 23 | 35 |

That day's peak was 176 M packets/s, so 147 M was 84% of it, and with 10,000 rules the backlog did not drain even between loads.
The final version was not run at that rate.

Wrong guesses:

- **A service card's queueing delay is no sufficient signal.** An interface card needs over half of a core, and saturates first.
  Its queue is upstream of the deadline that service cards see, so they kept sweeping. A deep queue also makes each packet
  dearer, so the backlog sustained itself. With the flag, the worst delay during the sweep fell from 1,572 to 24 ms.
- Long steps were meant to keep the classifier cached, but a record still cost 450 ns. A linear prefetch of its 0.5 MB made that
  240 ns. In a loop over 128 copies, 2,300 lookups each took 288-450 ns without it and 122-253 with it, in 18 alternating pairs.
- A low priority does not confine the compilation. Cards move away from its core, and it then takes all of that core.

Fewer allocations cut a compilation from 57, 55 and 71 ms to 46, 39 and 40, alternating.

## Gain

The policy loads of `bench/run.py maintenance --rate 100M --connections 75M --capacity 175M`, 3 s apart, on 48 + 12 cards of
a slower machine. 99ce018 and 38bd803 alternated; they also differ in the scheduling of cards.

| Worst delay, ms | Before | After |
|---|---|---|
| Add | 3,790, 179, 209 | 25, 13, 10 |
| Edit | 5,175, 387, 216 | 33, 21, 36 |
| Replace | 6,719, 1,178, 1,138 | **2,054**, 21, 25 |

In the first pair the guest waited 44 and 18 CPU-seconds for its host, against 0.4 in the others. The old version was 1.9 s behind
before any load. In the new one a card was wrongly suspected, and the run delivered 95% of its rate. Every run of the
old version, and that one, is invalid for missing the rate.

## Cost

In the loaded chassis, a 10,000-rule policy now takes effect after 2.7 s, and a replacement after 19 s. Before, half a
chassis took 0.6 to 0.8 s. A small policy is as fast as before. First packets under 10,000 rules still take 5% of the machine.

## A load during a double fault

An activation waits until the active policy is swept. With both copies of a partition unreachable that never
happens, so `policy load` hung for 600 s, and its policy stayed staged: it then took effect whenever a card returned.

| Option | Verdict |
|---|---|
| Activate without the sweep | A record that the active policy denies would return with the card, if the next policy permits it |
| Refuse at once while a partition is unavailable | Two short stalls would fail a load that can finish |
| Wait for 10 s, then discard the staged policy by a log entry, and name the cards | Chosen. The controller discards it, not the command, so it also happens after a change of leader |

The wait for unreachable cards after the activation has the same limit. That policy is already active, and the error says so.

## As built in 0.4.0

### Staging, activation and the sweep

A policy is part of the log, so a new owner never has an older policy than its predecessor. A load takes two entries:

1. **Stage.** Service cards compile the text in the background, and keep answering under the active policy. If another load replaces the staged policy, the first command fails.
2. **Activate**, once every reachable service card is ready for it, and the active policy has been swept.

A policy is **swept** when the owner of each partition has read all its records in the current term, deleted those that the policy denies, and had that acknowledged by every copy. An owner reports this only with a complete copy and, if it has a replica, no unfinished repair. A partition whose holders are all dead needs no sweep. So no later policy or failover revives a denied connection. Planned moves pause while an activation waits only for the sweep, unless a card is draining or a partition is degraded.

The leader remembers a finished sweep, but the log does not. If a partition has no reachable complete copy and the leader has not seen the sweep finish, the next policy waits. After 10 s the controller discards it, and `policy load` fails with the ids of the cards to bring back or remove by force.

`flowring policy load` returns when every card that could still answer has applied the activation or is dead. That includes a suspected owner, until its retired copies are dropped. If a partition has no reachable complete copy for 10 s meanwhile, the command fails and says that the policy is active.

# Planned stops, and losses that were avoidable

## Hosts that stop together

One run on several machines reported 5,144 wrong verdicts while its driver stopped hosts, and its log was
lost. To reproduce it, four network namespaces ran 2 service cards each, under 50,000 connections and
20,000 packets/s, and two of them stopped. Each row is one run.

| Stop | Lost partitions | Wrong verdicts | Timeouts |
|---|---|---|---|
| `down`, SIGTERM or SIGKILL, one host after the other | 0 | 0 | 0 |
| SIGKILL together. No exit is observed, so the cards stay suspected | 0 | 0 | 14,772 |
| SIGTERM together | 11,008 | 9,050 | 0 |
| `down` together, before | 11,008 | 8,866 | 0 |
| `down` together, with the drain | 0 | 0 | 0 |

Wrong verdicts appeared only with a declared loss, and 16.5% of the connections were lost with 16.8% of
the partitions. A later run on 12 machines repeated the driver's mistake with its logs kept: only the
generators that outlived the first declared loss saw wrong verdicts. The original run cannot be checked.

The protocol was right, but `down` is an orderly stop and should not be a crash.

| Option | Judgement |
|---|---|
| Wait until no partition is degraded | Two hosts pass that check together |
| Remove the host's cards | Breaks the documented `down`, then `card remove --force --host` |
| Drain them, and stop anyway if that is refused or stalls (chosen) | The controller serializes concurrent drains and checks the room. The two `down` commands took 3.5 s in place of 1.6 s |
| Drain on SIGTERM in the daemon | Changes the documented immediate exit. Not built |

Stopping all hosts together now wastes up to about 20 s on drains that cannot finish; `--no-wait` skips them.

## The death of the last reachable card

With (A; B), B suspected and no other card, A serves alone. If A then died, the controller waited for B to
return, because B might still be answering. Then it declared the loss and dropped B's complete copy.

The first guess was that B's copy could simply be merged, since A changed no state alone. That is wrong
twice. A suspected A still answers without a lease, so B's copy is usable only after A's confirmed death.
And A answers from writes that B never acknowledged, so the merge can undo a close or an expiry that a
client has seen.

| Option | Judgement |
|---|---|
| Keep declaring the loss | Loses every connection of the partition to avoid undoing a few writes |
| The owner chooses the older source by itself | The inexact recovery would not be counted |
| A log step, `roll_back`, under the conditions of `declare_loss` (chosen) | Counted. No change in the service card or the snapshot: the time without a replica follows from the copies' versions |

In 30,000 seeds it occurred for 48,877 partitions, beside 87,631 declared losses. The history check had
excused any missing record there. It now permits only a state that was possible at a verdict of the last
card, and a declared loss needs two dead holders. Without the step, 79 of 4,000 seeds fail that check.

## A fault while one of three cards restarts

The repair found no card for a replica, and the survivor refused new connections until the new process joined.

| Option | Judgement |
|---|---|
| Start a spare card before the restart | Needs its memory, and the launcher; moves every record again |
| The last card holds first packets | A held handshake step must also hold the packets behind it, which adds a state to the packet path |
| The controller postpones the repair (chosen) | One condition. Packets already wait for a repair. Saved connections wait too |

The wait ends at half of `max_hold_ms` after the drained card was last heard, so saved connections get
their verdicts even if it never returns. The single-fault profile now has three-card clusters and restarts
with up to 60 ms of downtime. Without the fix only 1 of 4,000 seeds fails, so three scenarios cover it.

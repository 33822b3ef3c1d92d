# A removal that a later command undid

## Problem

Seed 86007661 at 088ad003 ended with "no convergence within 20 s: a command is pending". The pending
command was `card remove` of service card 2. Entry 129 resumed the card, and entry 130 drained it
again for another command, 3 ms later. The card was then a draining member that was not leaving, so
nothing would ever remove it.

The removal detected a resume by the state `kActive`. The controller polls commands only while no
append is in flight, and it proposes the next entry before it polls. So no poll saw entry 129.

The first directed scenario, with the three commands in a row, passed: at a store latency of at most
1 ms, the pacing of entries (5 ms) leaves a poll after each. It fails with up to 20 ms, where the next
entry is due as soon as the last is committed.

## Options

| Option | Result |
|---|---|
| Poll after every entry | Not built. A command that is repeated on a new leader has missed entries in any case. |
| Test the flag that the removal depends on, `is_leaving` | Chosen. It holds for any number of missed entries. |

A drain or a restart keeps the test for `kActive`. It completes whichever command drains the card, so
it cannot wait without limit.

## Open

By the same order of proposing and polling, no command completes while entries follow each other
without a gap, which takes a store slower than the pacing. That only delays a result. It was read from
the code and not measured.

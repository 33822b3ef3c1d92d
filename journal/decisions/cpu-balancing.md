# Cards that move between cores

## Problem

A per-cycle trace of the chassis at 185 M packets/s showed its 16 service cores saturated (75-86 ns per
packet) while 12 interface cores were half idle. Two things keep a fixed placement from using the machine:

- **Granularity.** At 85, 30 and 14 ns per packet, a service card needs 1.8 ns of each packet's budget, an
  interface card 2.5 and one of four generator workers 3.5. That is 64 items for 32 cores, and every packing
  has a core with 5.3 ns, which is 190 M packets/s. The sum would allow 248 M.
- **Unequal cores.** Virtual CPUs differ by up to 1.7 times, and change within seconds. A closed loop runs
  at the pace of the slowest: one interface card on a slow CPU held a run at 153 M packets/s.

The kernel cannot help, because a thread that polls and yields always looks fully busy.

## Fixed layouts

One cluster with 150 M connections and three generator workers, re-pinned every second, eight times each.

| Service, interface cores | M packets/s, range of the quarter seconds |
|---|---|
| 16, 6 | 155-219 |
| 16, 12 | 175-225 |
| 24, 4 | 92-160 |

## Options

| Option | Outcome |
|---|---|
| Sleep between cycles, and let the kernel place each wake-up | Not built: sleeping halved the echo rate (`idle-strategy.md`) |
| Rotate all cards on a timer | Not built: it pays for moves at every load |
| Give cards on emptier cores more of the ring | Not built: 50% more records breaks promise 5 |
| Read the loads from the peers' status pages | Not built: a core that loses its last card is never seen again |
| **A shared table with one round time per core** | Built |

A core's round time, one cycle of each of its cards, is a few microseconds when it has room and hundreds
when it has none. A card that waits over 100 us for its turn moves to a core whose round takes under 60% of
that. Both cores are then locked for 1.5 ms, or all three cards of a core would leave together. A core that
has published nothing for 0.5 ms is probably stalled by the host, and is avoided.

The limits have [since changed](#moves-that-cause-moves).

## Measurements

M packets/s in a closed loop. These are local alternating runs on a noisy guest.

| | Pinned | Balanced |
|---|---|---|
| 6 M connections, two runs; wait 100 us, lock 1 ms, 60% | 197, 112 | 242, 223 (8,000 moves per run) |
| Wait 60 us, lock 0.5 ms, 80% | | 217, 211 (41,000 moves) |
| Wait 150 us, lock 3 ms, 50% | | 225, 229 (1,900 moves) |
| 150 M connections, switched every 2 s in one run, means of five periods | 188, 192, 180, 188, 203 | 210, 210, 212, 215, 216 |

A move takes 100-300 us, most of it the wait for a turn on the new core.

At a fixed 180 M packets/s, p99 was 6, 243 and 37 ms pinned, and 25, 25 and 51 ms balanced. Balancing removes
the collapse, but not the tail: in the trace, interface cards that were alone on a core drained their backlog
after a stall only 13% faster than it arrived.

## Moves that cause moves

A flood of 7% more packets multiplied the chassis's p99 by three to six. A temporary build recorded each card's
core, busy time and input per 500 us. In 30 of 34 backlogs over 1.25 ms, the card was an interface card, and the sequence was usually this:

1. An interface card needs 45-80% of a core, depending on the virtual CPU. Alone on a slow one, it has the shortest
   round, so another card moves there.
2. The interface card now waits, and moves to a core with two service cards, which it saturates.
3. Those leave in turn, 1.5 ms apart. Often a second interface card takes the core that looks emptiest.

Variants were switched every 0.4 s within one run on a slower, idle guest: 48 + 12 cards at 103 M packets/s, 72% of their
peak. Cells are the geometric mean of the p99 of 14 periods, in us, and of six for the closed loop. Rows from the third on add one change to the second.

| | No flood | 10 M SYN/s | Closed loop: M packets/s, p99 |
|---|---|---|---|
| Before | 895 | 1,578 | 150, 4,067 |
| **An interface card leaves only another one, for a core without one** | 901 | 1,188 | 159, 2,401 |
| **Cores are locked for 0.7 ms** | 759 | 1,102 | 157, 2,320 |
| A move requires 2 ms of saturation | 726 | 1,215 | 158, 2,488 |
| A core that has just lost a card is less preferred | 875 | 1,406 | 158, 2,330 |
| An interface card with a backlog keeps its core for 500 us | 722 | 1,041 | 153, 2,527 |
| Service cards also move every 300 ms, if that evens out the rounds | 749 | 1,179 | |

Only the second row's gain is clear. Forbidding a core that has lost a card for 50 ms was much worse, 4.9 ms against 0.6 at half size:
those are the cores with room. Time slices of 0.1 and 2 ms, half the input per cycle, and choosing the target by a long-term mean gained nothing.

Wrong guess: that moving earlier would shorten the tail. At 148 M packets/s with the flood, a waiting time of 50 us
instead of 100 doubled both the p50 and the p99, because a move's own delay starts the next. The same happens with 100 us at a
higher load. One run at 184 M packets/s with the flood, 20 periods of 0.2 s each:

| Waiting time, us | 100 | **150** | 200 | 300 |
|---|---|---|---|---|
| p50 | 520 | 336 | 330 | 340 |
| p99 | 2,560 | 1,868 | 1,669 | 2,734 |

An interface card's full cycle can take as little as 130-170 us, so a limit of 200 could leave its neighbour there for good.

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

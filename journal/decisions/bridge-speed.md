# Millions of frames a second per bridge core

Packet sockets forward 0.25 to 0.33 M frames/s per core. The target is 5 M, or 70% of `testpmd`, and twice
Open vSwitch per core of the whole system. Times are from 32-vCPU guests on AMD family 25 hosts.

## Roofline

| Work for one frame of 64 to 82 bytes | Instructions | ns |
|---|---|---|
| The memif driver: two copies, whose lines are in another core's cache. This is all that `testpmd` does. | 360 | 100–130 |
| Parse, verify checksums, keep the flow's order, exchange descriptor and verdict; at 3 instructions a cycle and 3 GHz | 430 | 48 |
| A bridge core with standalone steering | 790 | 150–180: 5.6 to 6.7 M/s |
| Steering, from an interface card's busy time | | 48 |
| A service card's busy time, at 11 M packets/s each and with the opening included | | 100 |
| The whole system | | 300–330: 3.0 to 3.3 M/s per core |

Measured: 5.0 to 5.7 M/s, and 2.1 to 2.6 M/s. In a profile, the driver has 65% of a bridge core and Flowring 31%.
Its receive loop takes about one cache miss per frame, which a caller cannot prefetch. A network card's
driver copies nothing, so the rate should be higher there; none was available.

## The bridge's own work

The first version gave each frame to the per-packet calls that the packet socket used: 2.5, 3.0 and 3.3 M/s.
With all the changes below it was 3.4, 4.5 and 4.6 M/s, and 5.4 and 5.6 M/s on a later host. Each change was
counted with callgrind, in instructions per frame, and not timed by itself. The parts are now inlined into two loops
of 252 and 59 instructions, whose division below is estimated from the disassembly.

| Part | Before | After | Change |
|---|---|---|---|
| Classify and parse | 520 | about 180 | One inline path writes into the array of descriptors. Every UDP frame had taken the general parser, for its checksum. |
| Hash the flow | 110 | 30 | Three keyed multiplications replace `std::hash`. |
| Keep the order | 220 | about 100 | An intrusive chained index replaces `boost::unordered_flat_map`. |
| Submit, and take the verdict | 160 | 15 | Consecutive packet ids: one copy for a batch, and verdicts in groups. |

## What made no measurable difference

Identical runs differ by up to a factor of two, probably as the host moves virtual CPUs between core
complexes. Twelve runs of 0.6 s each, with 60,000 connections, three variants at a time on rotating CPUs:

| Variant | M frames/s: median (range) |
|---|---|
| Copying memif, as built | 4.0 (3.0–5.5) |
| Buffers in transparent huge pages | 3.9 (3.2–6.1) |
| Bursts of 32, not 64 | 3.7 (3.2–7.2) |
| Zero-copy memif, as built: prefetch each frame's first line | 4.7 (3.5–7.7) |
| Prefetch two lines | 4.3 (3.9–6.9) |
| Prefetch two lines, eight frames ahead of the parser | 5.0 (4.4–6.6) |

None was kept. The last deserves a test on a network card. The pool is a stack so that a backlog does not leave the
bridge cycling through 1 GB, but in steady state a ring was no slower (3.3, 4.7, 5.1 against 3.4, 4.5, 4.6).

Zero-copy memif was expected to double the rate. It only moves the cache misses: the parser's share rose from 18% to
38%, and the driver kept 45%.

Not built: releasing all frames in order of arrival, and tracking flows only behind a late verdict. It
would save about 130 of the 790 instructions, but every frame would wait for the replication of others' first packets.

## Embedded steering

| | One thread, M/s | Whole system | M/s per core |
|---|---|---|---|
| Standalone | 5.0, 5.6, 5.7 | 8 threads, 3 + 2 cards | 2.3, 2.5 (earlier hosts) |
| | | 8 threads, 3 + 1 cards | 1.8 |
| **Embedded** | 3.4, 4.6, 5.2 | 9 threads, 3 cards | 2.1, 2.5, 2.6 |

Per core of the system, the two cannot be told apart. Embedded steering is the default with DPDK because its
capacity grows with the threads, whereas one interface card too few costs a quarter. Packet sockets keep standalone
steering: an idle thread sleeps for 10 ms, and its system calls cost far more than the hop.

## Buffers

A waiting frame holds 2,304 bytes, so the packet socket's 64 MB would last 6 ms at 5 M/s. With DPDK the default is
1 GB. After a failover the backlog exceeds the transmit queue, so accepted frames wait for room.

With DPDK's usual pool and small pages, AF_XDP received nothing and counted every frame as dropped. That pool
leaves gaps at page boundaries, and the driver evidently assumes none: with buffers that cross pages, it works.

## The benchmark

- It reuses the generator's workers, with another `Environment`. An arriving frame counts as its expected verdict,
  because a frame shows no reason.
- The generator makes bursts of one address family. They are interleaved at random, or branches would be too predictable.
- Linux and Open vSwitch at first failed the check: they forwarded the mix's TCP segments without a
  connection. They now run with `tcp_loose=0` and with a rule against new connections without SYN.
- Open vSwitch transmits on a queue of its own choice, so it has one generator worker.
- Three workers feed one core. With `testpmd` each carries 2.6 to 3.3 M/s, and at most 4.2 M/s was seen
  with other links, so `testpmd`'s figure may be partly the generator's.
- A full memif ring delays the generator, where a network card would discard frames. That delay counts as latency.

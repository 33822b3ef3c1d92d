# A generator that checks 300 M verdicts a second

## Problem

Four cores must generate, check and time 300 M packets a second over 150 M connections: 13 ns a
packet, the client library included. One prefetched cache miss costs about 19 ns when all cores are
busy, so a table of connections is ruled out before any other work.

## Decisions

| Question | Chosen | Rejected, and why (not built unless there are figures below) |
|---|---|---|
| Which connections are open? | A sliding range of indices, and a sparse bitmap of failures that is consulted only while it is not empty | A state byte for each connection: 37 MB a worker, so a cache miss for 40% of the packets |
| When may a connection close? | Two epochs count the batches in flight; a connection that left the range closes once the older epoch is empty | A delay of `max_hold`: it is a setting, a re-sent packet can exceed it, and it keeps 1.4 M extra connections open |
| How is a verdict matched? | The packet id holds the index and use count of a batch of 64, with one pending bit for each packet. Batches are reused last in, first out | A ring indexed by packet id: one packet held for 1 s makes it 75 M entries long, and it is always cold in the cache |
| When do handshake steps go? | At once, taking the next slots of the packet schedule | Waiting for a slot: at a low rate the half-open record would expire |
| How do runs avoid each other's tuples? | A random run id in the tuples | The seed alone: a second run finds the first one's established records, and its SYNs are not `new` |
| Which interface card? | The parity of the index selects the even or odd cards for the original direction | Subscribers always on the even cards: a six-packet connection loads them 2 to 1 |

The costs: connections end in the order in which they opened, hot connections never end, and
acknowledgement numbers are constant, since an exact RST would need each connection's last one.

Independent Zipf distributions in 8 streams would divide the hottest connection's load by about 5, and
flatter the fullest card. So the streams interleave their ranks: each has the weights (r + offset)^-0.8.

## Cost per data packet

`traffic_generator_bench`, bursts of 512, five alternating runs on a busy 32-vCPU machine, so the
figures are indications. They include about 1 ns for the benchmark's own echo.

| Version | ns a packet, five runs | Best | Worst |
|---|---|---|---|
| Scalar and branch-free, Zipf from a table of 640 quantiles (`experiments/generator_scalar/`) | 15.3, 10.7, 11.8, 10.1, 16.4 | 10.1 | 16.4 |
| + descriptors computed 8 at a time, one word a register, then transposed | 11.4, 8.5, 11.5, 11.8, 10.5 | 8.5 | 11.8 |
| + ranks drawn 8 at a time; with exponent 0.8 the inverse distribution is a fifth power, so no table | 9.3, 10.1, 7.4, 10.3, 10.4 | 7.4 | 10.4 |
| + histogram updates in a loop of their own | 10.2, 6.9, 6.5, 10.5, 6.2 | 6.2 | 10.5 |

The cost does not grow with the connection count: the scalar version took 10.4 ns with 37.5 M.
Matching and timing the verdicts is now 45% of the time, descriptors 19% and ranks 11%.

## Wrong guesses and failures

- The scalar loops were expected to take 1 to 1.5 ns each. They took 3 to 6.
- The first explanation was that the hypervisor disables speculative store bypass. A test
  (`experiments/generator_scalar/store_bypass.cpp`) refuted it: 1.53 ns with late store addresses
  between loads, 2.36 ns with the loop split. The loops were bound by their instruction count.
- The test that withholds one verdict hung. The close that waited for it kept the draining phase
  alive, and keepalives kept the "no verdict for 15 s" check satisfied. The check now also looks at
  the age of each pending batch.
- The default connection rate was first derived from the packets sent. With every connection failed,
  nothing was sent, so nothing was opened again. At a fixed rate it now follows the clock.
- The benchmark driver's `--generate-arguments` also replaced T4's profile, so T4 first measured the
  `mobile` load. Its summary showed 150 packets for each connection.

## On a real cluster

One worker drove 36 M packets a second through 4 interface and 6 service cards (300 k connections,
window 64 k, one run on a busy machine). About 40% of its time was the generator, and about 45% the
client library and the links. So 13 ns a packet is not reached, and 300 M needs about eight such
workers. The largest two items, 17% and 12%, are the same job done twice: the generator and the client
library each match a verdict with its batch. `verdict-groups.md` removes both.

The first closed-loop run found wrong verdicts in the product. With three of four cards suspected, a
handshake ACK was dropped as invalid after its SYN-ACK had been accepted, and a replied UDP connection
was `new` again. The second is visible only because the checker compares the reason as well as the
action.

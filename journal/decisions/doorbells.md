# Doorbells

## Problem

After the changes of [crowded-hosts.md](crowded-hosts.md), 987 service cards carried 19 M packets/s, and 48 about 250 M. An interface
card spent a quarter of its time scanning 987 queues. A message on a link that was no longer polled cost three system calls.

## Design

Each node's status page has a bit for each link and channel. A writer publishes its messages, sets the bit, and signals the node's
eventfd only if the node sleeps. The reader exchanges each nonzero word for zero, and reads those links. A doorbell costs two more
cache-line transfers, so up to 96 data queues that have had a message since the last sleep are polled instead.

| Race or fault | Why no message is missed |
|---|---|
| The reader starts to sleep during a send | It stops polling, stores its sleep id, fences, and checks the doorbells and the formerly polled queues. The writer publishes, fences, and then loads both flags. |
| A cycle's budget ends before a queue does | The reader schedules that link itself. |
| A writer exits between publishing and ringing | The reader drains both queues before it reports the exit. |
| A writer is paused or killed while it wakes the reader | It signals before it clears the sleep id, so other writers still signal. |
| The handshake is incomplete | The writer sends a byte on the link's socket. |
| The reader reuses a link's index | The old writer's bit causes one read of an empty queue. |
| Either side restarts | The new process has a new node id, status page and links. |

## Related changes

| Change | Own gain |
|---|---|
| Doorbells | Not recorded |
| Cards are forked from one process, so that their code has the same addresses | With 238 cards, 86 M packets/s before and 148 and 166 after; with 987, 35.6 and 40.4. The runs did not alternate, and other commits lie between them. |
| Three turns for an interface card in each round of its CPU | 4% with 48 cards, 10% with 238 |
| At most 128 links sent to in a cycle, with prefetches | Not recorded |
| 64 links instead of 128 | About 3% with 238 |
| The balancer's samples are limited to 1 ms, not 400 µs | About 3% with 238 |
| Prefetched table views for small messages | 2% with 987 |
| No heap reserve on a crowded host | 2.8 GB with 238, whose page faults cut the rate by a third for seconds |
| A CPU for a crowded host's controller | Not recorded |

The limits of 96 polled queues and 256 exit checks a millisecond, and the omission of yields from the socket interval, have no recorded
gain of their own either.

## Result

12 interface cards, 1 M connections and a closed loop for 2 s, on 32 vCPUs. Every verdict was right. These are single runs of a build
with disabled timing probes. The second with 238 cards ran under `perf`.

| Service cards | 48 | 238 | 987 |
|---|---|---|---|
| M packets/s | 290 | 148, 166 | 40.4 |
| Share of the first; the targets are 60% and 20% | | 51%, 57% | 14% |
| p99, ms | 3.2 | 6.1, 3.6 | 8.9 |
| Resident MiB of an empty card, median and largest | 22.8, 22.9 | | 28.2, 32.7 |

Both rates **miss** their targets, and the largest empty card exceeds 32 MiB. With 238 cards the profile is flat: reading the links and
the context switch lead with about 6% each of the samples outside the idle loop.

## As built in 0.4.0

Within a host, a sender announces its messages by setting the link's bit, its **doorbell**, in the receiver's
shared status page. A duty cycle reads those links, and polls at most 96 recently used ones, so idle links
add no polling. A message on an open link needs a system call only if its receiver sleeps.

`up`, `join` and `card add` fork their cards from one fork server, which then exits. These cards have the same random
address layout, so those that share a core also share its branch predictions.

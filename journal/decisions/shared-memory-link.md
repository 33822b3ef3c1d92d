# Shared memory link

Figures are from `bench/link_echo` on a 32-vCPU AMD EPYC guest that was also running builds (load
average 5 to 22), so they are indications. Variants ran alternately, three times for 0.5 s each.
Compare figures within a row only: the same binary varied by 35% between experiments.

## Problem

A chassis has about 3,400 queues in use, and a packet crosses four of them within a budget of about
100 ns of CPU. A 1,000-card cluster has interface cards with 900 mostly idle links.

## Queue layout

A ring with a write index costs two cache-line transfers for a small message. Here the message's own
header publishes it, which costs one. Old payload can then look like a header. The usual remedy is
to clear the next header with every message, but that is a second transfer again. The writer instead
*reads* the next header and overwrites it only if it holds the next sequence number.

A queue is 32 blocks of 32 KiB, and the writer takes the lowest free one. With a prompt reader it
alternates between two pages, yet it holds about 500 KB of backlog.

| Change, by itself | Workload | Without | With | Kept |
|---|---|---|---|---|
| Read the next header instead of clearing it | A: p50, µs | 1.75, 1.84, 1.88 | 1.53, 1.45, 1.44 | yes |
| Lowest free block instead of cycling through all | B, 2 KB: M echoes/s | 3.3, 5.3, 3.8 | 5.3, 4.8, 4.4 | yes |
| Same | B, 300 B | 9.0, 9.4, 9.5 | 8.4, 9.3, 9.9 | |
| Reader prefetches the first 1 KB of a message | B, 2 KB | 3.6, 4.4, 4.0 | 5.3, 4.8, 4.4 | yes |
| Reader prefetches all of it, not 1 KB | C, 2 KB | 2.6, 3.0, 3.0 | 2.7, 3.2, 3.0 | no |
| Prefetch all links' headers before reading any | B, 300 B | 9.2, 9.3, 9.8 | 8.4, 9.3, 9.9 | yes |
| Streaming stores | C, 2 KB | 2.6, 3.0, 3.0 | 2.9, 3.6, 3.0 | no |
| Same | D, 2 KB | 2.1, 2.3, 2.0 | 2.0, 1.8, 1.7 | |
| `rep movsb` instead of `memcpy` | C, 2 KB | 2.6, 3.0, 3.0 | 3.3, 4.2, 3.4 | from 1 KB |
| Same, repeated later | C, 2 KB | 2.6, 2.6, 2.8 | 2.7, 2.8, 3.0 | |
| Same | A, 500 B: p50, µs | 1.50, 1.50, 1.53 | 1.77, 1.92, 1.79 | |
| `prefetchw` of the next message's lines | C, 2 KB | 2.6, 3.0, 3.0 | 3.3, 3.8, 3.0 | yes |
| The last two together | C, 2 KB | 3.1, 2.7, 3.3 | 3.7, 3.7, 3.5 | |

Workloads, as clients + relays + servers. A: 1 + 1 + 1 on three cores, one 56-byte request at a time.
B: 6 + 6 + 24, with relays and servers on 8 cores. C: 3 + 3 + 12, with those on 6 cores.
D: 2 + 1 + 3, a core each.

The small footprint was expected to be the large gain. In speed it is within the noise at this
scale; it is kept for memory (a relay with 900 used links is 31 MB resident). The header prefetch
shows no gain either with 30 links per relay; it was not measured with a card's 60. Streaming stores
lose on dedicated cores (`experiments/queue_streaming_stores.cpp`).

## Many links

Only links with data traffic in the last 40 ms are polled. Any other link announces input with one
byte on its Unix socket, which an awake receiver sees within 100 µs. That needs no shared bitmap.

With 900 servers and 20,000 echoes/s, the 40 ms kept about 800 links polled, and checking for exits
at doubling intervals woke each server six times per echo. With more than 96 polled links the timeout
is now 2 ms, and there are two checks. Measured together: p50 went from 99, 118, 104 µs to 75, 75,
73 µs, and sleeps from 271,000 to 141,000.

The same test had a p99 of 26 to 229 ms in three runs of seven. The cause was not polling: in a
process with threads, each doubling of the descriptor table waits for an RCU grace period (38 to
48 ms per `dup()` in a separate test). That exceeds the suspicion timeout. The transport now grows
the table to 4,096 before it starts its thread; the worst latency in three runs was then 7.7 ms.

## Detecting an exit

Time from `SIGKILL` of a process with 2 GiB resident, seen by a sleeping peer:

| | Huge pages | 4 KiB pages |
|---|---|---|
| Its descriptors close | 15.0, 15.6, 16.1 ms | 291, 348, 391 ms |
| Its robust mutex is seen released | 0.7, 2.2, 2.3 ms | 2.3, 2.4, 2.2 ms |

So polled links check the mutex every millisecond, and the socket covers idle links.

## A bug that random removals found

When both sides connect at once there are two links, and the first version polled both from the
start. A wrote on its own link, removed the peer, then accepted B's link and wrote there; B read the
second message first. Now a link is first read only after a check that the peer has closed no other.

## Streaming stores, second attempt

With one fence per duty cycle and the header's line written normally, they gain 10% of a cluster's throughput.
See `interface-and-client-speed.md`.

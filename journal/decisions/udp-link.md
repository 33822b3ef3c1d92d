# UDP link

Real-time figures are from a shared 32-vCPU AMD EPYC guest, so they are indications. Simulated
figures come from `reliable_link_test.cpp` (`--gtest_output=xml` prints them).

## Problem

A datagram costs about 5 µs of kernel time, and the targets are 2 M verdicts/s per core and 35 µs
over four hops. A loss must cost much less than the 25 ms suspicion timeout.

## Choices

- **A byte stream per channel**, cut into equal segments, so that a cycle's output to a peer is one
  GSO call. Whole messages per datagram would have unequal sizes, which GSO cannot combine.
- **Acknowledgements wait 400 µs** for a segment to carry them. A request and reply exchange sends no
  other datagram (1,000 frames for 1,000 messages in simulation).
- **A timeout sends an empty probe, not the data.** On shared cores most timeouts mean that the
  receiver was descheduled. This costs one more round trip when the last segment of a burst is lost,
  and gave no retransmission in 624,000 datagrams with 10 processes on 2 cores.
- **Back-off by an eighth of the silence**, up to 500 ms. With doubling, a 40 ms outage could last
  80 ms.
- **The congestion window has a floor of 32 KB** and grows by 16 KB per round trip. By the usual
  square-root estimate, Reno would carry about 17 MB/s at 1% loss and 1 ms. This link is meant for a
  private fabric and is not fair to TCP.
- **No handshake.** A handshake would reject the replay of a closed link without state, but adds a
  round trip to the first message to a new replica, which is during a failover. The receiver keeps
  16 bytes per closed peer instead.

| Simulated, 200 MB/s path for the goodput rows | Result |
|---|---|
| 1% loss, 1 ms round trip, a message every 50 µs | One-way p99.5 1.75 ms, maximum 3.0 ms (0.5 ms without loss) |
| The same, isolated messages | p99.5 3.1 ms, maximum 6.3 ms |
| Goodput at 1% loss, 1 ms round trip | 121 MB/s |
| Goodput through an overflowing 40 KB queue, 40 µs round trip | 192 MB/s |

| `link_echo --transport udp`, four hops, three cores, MTU 1,500 | Result |
|---|---|
| One 56-byte request at a time | p50 22.3, 22.7, 23.4 µs; 27.5 µs in an earlier run |
| 2 KB requests (50 descriptors), 128 outstanding | 419,000 echoes/s |
| The same with 1% loss (an nftables rule) | 314,000 echoes/s |
| 5,000 requests/s with 1% loss | p99 277 µs, maximum 499 µs |

## Authentication

OpenSSL 3.0's EVP interface looks up parameters by name for every nonce and tag. Its
`CRYPTO_gcm128` functions compute the same GMAC (a test compares them) without that.

| `transport_gmac`, ns per datagram | 160 B | 1,472 B | 8,972 B |
|---|---|---|---|
| EVP | 336 | 669 | 2,480 |
| `CRYPTO_gcm128` | 105 | 416 | 2,207 |

What remained was GHASH at 4.2 GB/s. In T5 the four interface cards are the limit, and it had 20% of their profile. The kernel had
50%, spread over hundreds of functions, and the product 28%. OpenSSL 3.0 multiplies 128 bits at a time. intel-ipsec-mb, which
DPDK's crypto driver uses too, uses VPCLMULQDQ and computes the same tags. On a family 26 guest:

| ns per datagram | 160 B | 1,472 B | 8,972 B |
|---|---|---|---|
| `CRYPTO_gcm128` | 82 | 232 | 1,543 |
| intel-ipsec-mb, its three GMAC calls | 41 | 94 | 416 |
| **One GCM call with an empty plaintext** | 26 | 81 | 390 |
| The same with its AVX2 code, as on older CPUs | 39 | 250 | 1,929 |

T5 with 3 M connections for 2 s, alternating, in M verdicts/s per core: 2.97, 2.58 and 2.87 before; 3.02, 3.08 and 3.74 after.

**What limits T5** is the kernel's half of an interface card. With no time at all in the product and the tags, the rate would be
under twice as high, and the 12 cores of the service cards and the generator, which mostly poll, still count.

## io_uring against `sendmmsg`

`experiments/udp_io_uring.h` replaced the socket's two system calls: one submission for a batch of
`sendmsg`, and a multishot `recvmsg` with a buffer ring, so that an empty poll needs no system call.
GSO and GRO stayed on. Each of 16 guests with 8 vCPUs ran both three times, alternately, on loopback.
The table has the median and range of the guests' medians. Every verdict was right.

| | `sendmmsg`, `recvmmsg` | io_uring | Ratio per guest |
|---|---|---|---|
| Four-hop echo, p50, µs | 27.5 (24.3–31.0) | 36.7 (33.2–41.0) | 1.35 (1.23–1.45) |
| 3 + 2 cards on UDP, MTU 1,500, M packets/s | 21.9 (18.2–27.0) | 20.1 (16.9–23.1) | 0.93 (0.70–1.03) |

`sendmmsg` stays. A cycle already needs only one call each way. My reading, not profiled, is that a
completion adds a wake-up and task work to the same socket code. `SQPOLL` would cost a core per card
and was not tried.

## Virtual nodes against peers

Each neighbour on the ring is a replication link with leases. 8 hosts of 14 + 2 cards, MTU 9,000,
three alternating runs. The two columns used different guests.

| Ring | Peers per card | Direct links, M packets/s per host | With relays | Fullest card |
|---|---|---|---|---|
| 32 virtual nodes in a free order | 53 | 1.80, 2.02, 1.78 | 4.59, 4.68, 4.36 | +2.1% |
| 32 virtual nodes that repeat 16 neighbours (kept) | 16 | 2.56, 2.60, 2.56 | 4.30, 5.08, 4.51 | +1.8% |
| `--virtual-nodes 4` | 16 | 2.28, 2.45, 2.43 | 4.18, 4.92, 4.66 | +2.4% |

Peers cost throughput, and virtual nodes do not: 16 peers gain 38% on direct links, and halve the p99.
A relay combines the small messages, so there the number does not matter. Asking for 4 virtual nodes
gave no fewer peers.

## Offloads, and acknowledgements and leases in other frames

A segment carries the acknowledgements, and a control segment, such as a lease, takes waiting data into its
frame. `experiments/udp_separate_frames.patch` turns off one feature at a time. The load is T5's 8 + 4 cards with
1 M connections, for 2.5 s, on a slower guest with 32 vCPUs. Cells are the median and range of six alternating runs.

| Variant | M verdicts/s per core, MTU 1,500 | MTU 9,000 | p50 at 10,000 packets/s, µs |
|---|---|---|---|
| **Everything on** | 1.89 (1.79–1.95) | 2.14 (1.96–2.93) | 43 (37–45) |
| No GRO | 1.36 (1.17–1.55) | | |
| Neither GSO nor GRO | 0.93 (0.80–1.08) | 2.07 (1.79–2.56) | |
| Each cycle acknowledges in a frame of its own | 1.58 (1.53–2.20) | | 62 (54–74) |
| Leases in frames of their own | 1.98 (1.95–2.47) | | |
| One system call per message, instead of a batch | 2.02 (1.75–2.55) | | |

The offloads double the rate at MTU 1,500. At 9,000 they gain nothing measurable; probably most of a cycle's output
to a peer fits in one datagram. Carried acknowledgements gain about 20%, and a third of the latency.

Wrong guess: that the last two rows would lose too. Their medians are even higher, within a spread that two
speeds of the guest dominate; the first row also always ran first. A lease is renewed about a hundred times a
second, beside over 10,000 segments to the same peer. The shared frame stays for relays, whose datagram rate
is limited ([scale-out.md](scale-out.md)).

## A client that polls rarely

A client's round trips included the time that an acknowledgement waited in its socket, and so did those of its
interface cards. Above 30 ms, `DelayWindow` took that for a queue and shrank to 2 KB in both directions.

| Option | Outcome |
|---|---|
| Subtract the time since the last poll | Not built: it underestimates the round trip, whose minimum is the base of the queueing delay |
| Kernel receive timestamps on every node | Not built: between daemons on shared cores, the probe timers and the coalescing rely on seeing the wait for a CPU |
| **Kernel receive timestamps in clients** | Below. The echoed timestamp corrects the interface card's samples too. |

A client submitted 60,000 IPv6 packets in 6 s to an idle cluster. Each cell has two runs, with suspicion timeouts of
150 and 16 ms.

| Polling interval | Refused or timed out: before | After | Worst delay after, ms |
|---|---|---|---|
| 10 ms | 0, 0 | 0, 0 | 12, 17 |
| 30 ms | 22%, 38% | 0, 0 | 35, 67 |
| 50 ms | 95%, 98% | 0, 0 | 59, 109 |
| 200 ms | 98%, 99% | 0, 0 | 1,068, 2,577 |

The p50 of a busy client at 10,000 packets/s was 35.3 to 36.9 µs before and 35.8 to 37.4 after, in three alternating runs.

## Latency at low load

At 10,000 packets/s, T5's p50 is 33 to 39 µs against a target of 35, and the empty echo's is 5 µs less. A quarter of
the service cards are asleep at any time, so the guess was that wake-ups raise the median. Polling for up to 8 ms instead
of 2 gave 34.8 to 38.4 µs, as did the unchanged build, in four alternating runs. It lowered only the p99, from 162–252 µs to
105–124, and was not kept, because a card would then spin from about 300 packets a second.

## Isolation in the dedicated layout

`T7 --failures isolation` had shown delays of 250 ms, wrong suspicions, and a client that abandoned one session every
30 ms. A temporary build recorded each card's input per 500 µs, and logged abandonments, losses, window reductions and long round trips.
Wrong guess: that coalescing or `DelayWindow` sustained a long round trip. The slow periods showed no reduced window.

| Symptom | Trace | Change |
|---|---|---|
| Five wrong suspicions for overdue links, all while the table filled | A saturated service card took 1 to 2 ms per cycle, and a cycle reads 24 KB from only four of up to 27 links. A link's turn could thus be over 10 ms away. | A turn is 4 KB or one message. The next two fills had no suspicion. |
| One isolation took 66 ms, of which 45 came before the repair | A probe is extended for up to 250 ms while `/proc` shows the card runnable. An isolated card wakes four times a millisecond for its links' timers, and a third of the samples found it runnable. | A card that has slept three times since the last sample counts as sleeping. |
| Repeated abandonment | Seen only while the table filled. The interface card ran no cycle for 8 to 12 ms at a time, presumably behind the threads that fault in pages on its core. So each abandonment was right, and the card then answered the next hello. | None. A back-off would remove every card when all are starved, as they were here. |
| Delays of up to 1.8 s | Round trips were at most 135 ms, so the rest was the generator's lag. 47 M packets/s is near the peak of three workers. | None |

The second change was compared within one run, by the parity of the card's id. Without it, 7 of 11 probes were extended
further, and the worst delay was 44 ms. With it, none of 9 was, and the worst was 34 ms. The 250 ms itself did not recur,
but it equals the extension's limit.

That run had 35 M packets/s and 10 M connections. Its median was 27 ms, and 20 returns took at most 15 ms.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### UDP links

With relays, the links between hosts are those of the relays. Cards reach their own relays through shared memory.

Every datagram carries a 128-bit AES-GCM tag over all its bytes. By default it is **not encrypted**:
an observer on the path can read the addresses and ports of tracked connections, and the policy.
`flowring key rotate --encrypt-links` turns encryption on, and `--no-encrypt-links` turns it off. For a new cluster,
use `key generate --encrypt-links`. The setting belongs to the key, so no peer can bypass it. It costs 5 to 9% of the
throughput per core between hosts.

| Property | Mechanism |
|---|---|
| Separate keys | A key is derived from the sender's and the receiver's random incarnation identifiers and the sender's link epoch. The epoch rises with every link that the sender opens. |
| No repeated nonce | The nonce is a 64-bit frame number. A retransmission gets a new one. Frames outside a link (discovery, reset, exit) use epoch 0 and one counter per process. |
| No replay within a link | The receiver accepts each frame number once, within a window of 4,096. |
| No replay of a closed link | The receiver keeps the last closed epoch of each peer (one 16-byte entry per incarnation, for the life of the process) and accepts only higher ones. |
| No replay after a restart | The new process has a new identifier, and so new keys. |
| No redirection by a replay | A link sends to the source of its highest-numbered authentic frame, so a standalone client may be behind a NAT. A copy that overtakes its original diverts the answers until the next frame. |
| No amplification | Only authentic datagrams are answered. A replayed discovery query or frame of a closed link changes no state; its answer is 56 bytes, the smallest datagram size. |

Each dropped datagram increments one counter:

| Counter | Cause |
|---|---|
| `udp_dropped_malformed` | Too short, or not a Flowring frame |
| `udp_dropped_wrong_version` | Another transport version. Logged with both versions, at most once in 10 s. |
| `udp_dropped_wrong_receiver` | Addressed to another incarnation. Normal for a short time after a restart. |
| `udp_dropped_forged` | Wrong tag: modified, or sent with another cluster key. Logged at most once in 10 s. |
| `udp_dropped_replayed` | Replayed, duplicated by the network, or a second answer to a discovery query |
| `udp_dropped_closed_link` | Belongs to a link that either side has closed |

## Not tried

Delay, duplication and reordering were tested
only in simulation, because the test kernel had no netem.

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

What remains is GHASH at 4.2 GB/s: about 40 ns per packet over two hops, signing and verifying.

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

## Acknowledgements and leases in other frames

Acknowledgements ride on segments, and a control segment now takes waiting data into its frame. That
arrived with the host links of [scale-out.md](scale-out.md), and has no figure of its own.

## Not tried

Delay, duplication and reordering were tested
only in simulation, because the test kernel had no netem.

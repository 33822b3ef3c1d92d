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

## Not tried

io_uring. [scale-out.md](scale-out.md) adds relays, coalescing and a delay window.
Delay, duplication and reordering were tested
only in simulation, because the test kernel had no netem.

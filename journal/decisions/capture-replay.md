# Capture replay

## Problem

`replay` must decide each connection's packets in capture order, although its two directions use
different interface cards, and reach 5 M packets/s in bounded memory.

## Design

- **Order.** Connections hash to 65,536 FIFO queues, so there is no connection map to grow or expire.
  A queue releases a whole run of packets in one direction at once.
- **Fragments.** In compressed time, a later fragment can overtake its queued first fragment by more
  than 500 ms. Replay first had its own matcher for that, which hid a fault of every other client
  (`fragments.md`). It now only keeps the order of a datagram's fragments (`bugs/fragments/replay-delays-and-refuses-fragments.md`).
- **Output.** An orphan fragment delays every later line by 500 ms, which is 2.5 M packets at the
  target. Results wait in their own ring of 4 bytes each, so that packet slots are reused meanwhile.
- **Reader.** libpcap rejects pcapng files whose interfaces differ in link type, so the decoder is ours.

## Speed

50 M packets from `bench/make_capture.py`, 4 service and 2 interface cards, none pinned. The machine
had 32 cores and a load average of 25 to 180, so the figures are weak, and comparable only within a
row. The peak resident size was 55 MB, and 105 MB for a capture of consecutive connections.

| Change | User CPU before | After | Load average |
|---|---|---|---|
| One ingress index per interface card. The client batches by index, so hashed indexes gave tiny messages | 23.7, 24.7, 29.1 s | 15.5, 16.7, 19.8 s | 37 before, 40 to 106 after; not alternated |
| Prefetch the queues of a batch, then append to them | 15.5, 16.7, 19.8 s | 14.2, 15.3, 15.9 s | 40 to 106 |
| Decode records in place; copying the optional stalled | 19.7, 20.9 s | 13.7, 16.8 s | 135 to 180 |
| Parse 64 packets before scheduling them: no clear gain, not kept | 13.7, 16.8 s | 13.2, 18.4 s | 135 to 180 |

Prefetching the queues of completed packets follows the profile (8% of samples on that load); its gain
is unmeasured. The best wall-clock rate of those runs was 2.8 M packets/s, from the
first version at a load average of 28. Every later version ran only on a busier machine.

At a load average of 36 to 47, with the same capture and cards, one run each:

| Change, cumulative | M packets/s | User CPU |
|---|---|---|
| After `verdict-groups.md` | 5.1 | 9.9 s |
| CRC32 selects the queue; the keyed hash's 30 AES rounds stalled each IPv6 packet | 6.4 | 8.0 s |
| Prefetch free, ready and successor slots: no gain, not kept (sampled at 300 Hz) | 6.1 | 8.3 s |

At a load average of 65, beside a build, a version close to the first row's reached 1.7 M packets/s.

## Busy two-way connections

Each change of direction cost a round trip, so five connections with half of the packets limited the
capture to 2.2 M packets/s. Sending both directions through one interface card would keep their order,
but the command promises different cards; it was not built.

Data packets commute once three runs of them have been decided in order: for UDP, the first may be
denied, the second creates the record and the third replies. The last one must also stay last, because
an RST is judged by the packet before it. The comparison with a sequential tracker detects the loss of
either rule. It missed the first until its flows began behind an ICMP error.

20 M packets, 4 + 2 cards on an idle machine with 32 vCPUs, alternating runs, M packets/s:

| Version | `--hot-connections 5` | Even |
|---|---|---|
| 1f1bd9e | 2.20, 2.25, 2.20 | 7.03, 7.03, 6.95 |
| Data packets commute | 5.61, 5.74, 6.10 | 6.26, 6.66, 6.30 |
| 1f1bd9e, second machine | 2.20, 2.26, 2.23 | 7.28, 6.51, 6.69 |
| Also parsing directly into the slot; the cards use flow ids | 5.94, 5.45, 6.24 | 6.08, 6.37, 6.54 |

The even capture is 5 to 10% slower than before. By callgrind, releasing a packet takes 79 instructions
where it took 34; moving the comparison of tuples out of line gave 73 and was not kept. Parsing into
the slot shows no clear gain in these runs.

A profile then showed two stalls: the hash of the endpoints loaded what the parser had just stored, and a free slot
was rarely cached. 10 M packets of the even capture, three alternating runs, M packets/s:

| Version | Runs |
|---|---|
| 1f1bd9e | 7.0, 7.6, 9.7 |
| Before | 8.0, 7.8, 6.5 |
| Packets are classified in a loop of their own | 8.2, 7.9, 7.5 |
| That, and the fourth next free slot is prefetched | 8.7, 8.7, 7.4 |

## Port scans

A window of 4,096 packets is a standing queue, so after 200 ms the cards refused a scan's source as a
flood: 95 and 98% of 3 M SYNs in two runs on a loaded machine.

| Option | Result |
|---|---|
| Shrink the window after a refusal | Not built: only 64 packets are safe, which is 64,000 a second at a round trip of 1 ms, and every probe for more costs 5 s of refusals. |
| Pause for 60 ms after each 100 ms of mostly new connections, and retry what is still refused | All 3 M accepted in 2.4 s, at a load average of 34. |

A SYN and a packet with two steps are each a run of their own, so that a retry changes no later verdict.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Replaying a capture

```
flowring replay CAPTURE [--speed FACTOR] [--zone N] [--bridged] [--verify-checksums]
zcat trace.pcap.gz | flowring replay -
```

`replay` prints `index`, verdict, reason and `latency_us`, separated by tabs, for each packet in
capture order. A frame that is not IP gets `skip`.

- It reads pcap and pcapng, with Ethernet (any VLAN tags), Linux cooked (SLL, SLL2), raw IP and
  loopback frames, also mixed in one file and cut to a snapshot length.
- Connections run in parallel. Each one's packets and ICMP errors are decided in capture order, and
  its two directions use different interface cards. Opposite data packets of a busy connection may overtake
  each other where that changes no verdict.
- Without `--speed`, it awaits its verdicts and pauses for 60 ms after every 100, or sooner on slow cards, while most packets open connections, so that a
  port scan is not refused as a flood. After one refusal for `overload` it keeps
  pausing, and submits refused first packets again unless the overload has lasted 15 s.
- It reassembles the headers of a datagram's fragments itself, in capture order. A datagram that stays incomplete for 30 s of the capture, for
  500 ms without further input, or until the end, is then submitted as fragments.
- `--verify-checksums` also accepts what a capture shows of a checksum that its sender offloaded: 0, or the
  sum of the pseudo-header. It is off by default, because anonymized and synthetic captures have arbitrary checksums.
- `--iifname`, `--iifgroup`, `--oifname` and `--oifgroup` name the devices of every packet. For a capture of
  both directions, add `--input-sources 100.64.0.0/10,2001:db8:1000::/36`: packets from other sources travel the opposite way.
- Latency counts from submission, not from when the packet was read.
- `--speed 1` follows the capture's timestamps. Timeouts always run on the cluster's clock.
- The firewall acts as a router: a packet whose hop limit is 0 or 1 is `invalid` and opens nothing.
  `--bridged` ignores hop limits.
- A truncated or corrupt capture gives the verdicts of the complete packets, then an error and a
  non-zero exit status.

# Capture replay

## Problem

`replay` must decide each connection's packets in capture order, although its two directions use
different interface cards, and reach 5 M packets/s in bounded memory.

## Design

- **Order.** Connections hash to 65,536 FIFO queues, so there is no connection map to grow or expire.
  A queue releases a whole run of packets in one direction at once. A capture of a single connection
  is therefore limited to one change of direction per round trip.
- **Fragments.** Compressed time breaks the cluster's assumptions: a later fragment can overtake its
  queued first fragment by more than 500 ms, or meet the record of an earlier datagram with the same
  identifier. Replay therefore queues later fragments behind their first.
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

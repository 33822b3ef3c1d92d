# The packet parser

## Problem

`replay` must reach 5 M packets/s, which is 200 ns for reading, parsing, ordering, submitting and
printing. The first parser took 66 to 83 ns for a plain TCP packet; the guess had been 15.

`perf annotate` put most samples on wide loads of small structs that had just been written field by
field. Each is a failed store-to-load forwarding.

## Changes

`bench/conntrack_packet`, one cached packet, on a shared machine: indications only. Each row adds one
change to the row above.

| Change | IPv4 | IPv6 |
|---|---|---|
| First version: structs and optionals returned across functions | 66 ns | 68 ns |
| Unfragmented TCP and UDP inlined into one function | 38 ns | 40 ns |
| The descriptor copied into the result field by field | 27 ns | 32 ns |
| `PacketView` holds a pointer and a length, not a `std::span` | 13 ns | 14 ns |
| Local structs not `const`, so GCC 12 splits them into registers | 9.7 ns | 10.9 ns |

Passing views by reference, tried in place of the last row, gained nothing (15.6 and 13.9 ns).

## Design

Bytes beyond the snapshot length read as zero, so no read can fail and the code checks lengths only
where a protocol has a rule about them.

Cards see only fixed-size descriptors. An ICMP error needs two tuples, the quoted one for the lookup
and its own for the policy, and a first fragment needs two records. The parser therefore returns up
to three steps, which the client submits in turn. That costs these rare packets a round trip, and
saves the common path a larger descriptor.

#!/usr/bin/env python3
"""Write a pcap of interleaved, complete TCP connections to standard output, for timing `replay`.

The example policy accepts every packet. Half of the connections are IPv6.
"""

import argparse
import random
import struct
import sys
from collections.abc import Iterator

FIN, SYN, ACK = 0x01, 0x02, 0x10
OPENING_PACKETS = [(0, SYN), (1, SYN | ACK), (0, ACK)]
CLOSING_PACKETS = [(0, FIN | ACK), (1, FIN | ACK), (0, ACK)]
IPV4_HEADERS = bytes(12) + bytes.fromhex("0800 45000028 00000000 40060000")
IPV6_HEADERS = bytes(12) + bytes.fromhex("86dd 60000000 00140640")


def build_connection(packet_count: int) -> Iterator[bytes]:
    """Return the pcap records of one connection, whose data packets have random directions."""
    if random.getrandbits(1):
        headers = IPV4_HEADERS
        addresses = [bytes([100, 64]) + random.randbytes(2), bytes([198, 18]) + random.randbytes(2)]
    else:
        headers = IPV6_HEADERS
        addresses = [bytes.fromhex(f"20010db8{net}") + random.randbytes(11) for net in (10, 20)]
    ports = [random.randrange(1024, 65536), 443]

    def build_record(side: int, flags: int) -> bytes:
        segment = struct.pack("!HHIIBBH4x", ports[side], ports[1 - side], 1, 1, 0x50, flags, 65535)
        frame = headers + addresses[side] + addresses[1 - side] + segment
        return struct.pack("<8xII", len(frame), len(frame)) + frame

    records = [build_record(*packet) for packet in OPENING_PACKETS]
    records += random.choices([build_record(0, ACK), build_record(1, ACK)], k=packet_count - 6)
    return iter(records + [build_record(*packet) for packet in CLOSING_PACKETS])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--packets", type=int, default=50_000_000)
    parser.add_argument("--concurrent-connections", type=int, default=10_000)
    parser.add_argument("--hot-connections", type=int, default=0,
                        help="long connections that share --hot-fraction of the packets")
    parser.add_argument("--hot-fraction", type=float, default=0.5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    connections: list[Iterator[bytes]] = [iter([])] * arguments.concurrent_connections
    output = sys.stdout.buffer
    output.write(struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65535, 1))
    for _ in range(arguments.packets):
        is_hot = arguments.hot_connections > 0 and random.random() < arguments.hot_fraction
        index = int(random.random() * (arguments.hot_connections if is_hot else len(connections)))
        while (record := next(connections[index], None)) is None:
            mean_length = 1_000_000 if index < arguments.hot_connections else 144
            connections[index] = build_connection(6 + int(random.expovariate(1 / mean_length)))
        output.write(record)


if __name__ == "__main__":
    main()

"""Builds raw IP packets and pcap files. Only SCTP and fragments lack a transport checksum."""

import ipaddress
import struct
from typing import NamedTuple

FIN, SYN, RST, PSH, ACK = 0x01, 0x02, 0x04, 0x08, 0x10
TCP, UDP, AH = 6, 17, 51
# By protocol.
CHECKSUM_OFFSETS = {TCP: 16, UDP: 6, 1: 2, 58: 2}


class Direction(NamedTuple):
    """One direction of a flow."""

    source: str
    destination: str
    source_port: int = 40000
    destination_port: int = 443

    def get_reverse(self):
        return Direction(self.destination, self.source, self.destination_port, self.source_port)

    def is_ipv6(self):
        return ":" in self.source

    def get_icmp_protocol(self):
        return 58 if self.is_ipv6() else 1

    def build_ip(self, protocol, payload, fragment=None, hop_limit=64):
        """`fragment` is (identifier, offset, has_more_fragments)."""
        addresses = b"".join(ipaddress.ip_address(address).packed for address in self[:2])
        identifier, offset, has_more = fragment or (0, 0, False)
        if not fragment and protocol in CHECKSUM_OFFSETS:
            pseudo_header = addresses + struct.pack("!II", protocol, len(payload))
            payload = insert_checksum(payload, CHECKSUM_OFFSETS[protocol],
                                      b"" if protocol == 1 else pseudo_header)
        if not self.is_ipv6():
            fields = (20 + len(payload), identifier, has_more << 13 | offset // 8)
            header = struct.pack("!4HBBH", 0x4500, *fields, hop_limit, protocol, 0)
            return insert_checksum(header + addresses, 10) + payload
        if fragment:
            payload = struct.pack("!BxHI", protocol, offset | has_more, identifier) + payload
            protocol = 44
        header = struct.pack("!IHBB", 6 << 28, len(payload), protocol, hop_limit)
        return header + addresses + payload

    def build_fragments(self, protocol, payload, identifier, size=64):
        return [
            self.build_ip(
                protocol,
                payload[offset:][:size],
                (identifier, offset, offset + size < len(payload)),
            )
            for offset in range(0, len(payload), size)
        ]

    def pack_ports(self):
        return struct.pack("!HH", self.source_port, self.destination_port)

    def pack_tcp(self, flags, sequence=0, acknowledgement=0, length=0):
        numbers = (sequence % 2**32, acknowledgement % 2**32 if flags & ACK else 0)
        header = self.pack_ports() + struct.pack("!IIBBH4x", *numbers, 0x50, flags, 65535)
        return header + bytes(length)

    def pack_udp(self, length=0):
        return self.pack_ports() + struct.pack("!H2x", 8 + length) + bytes(length)

    def build_tcp(self, *fields):
        return self.build_ip(TCP, self.pack_tcp(*fields))

    def build_udp(self):
        return self.build_ip(UDP, self.pack_udp())

    def build_icmp(self, *fields):
        return self.build_ip(self.get_icmp_protocol(), pack_icmp(*fields))


def insert_checksum(data, offset, pseudo_header=b""):
    if len(data) < offset + 2:
        return data
    before, after = data[:offset], data[offset + 2:]
    word_sum = int.from_bytes(pseudo_header + before + after + bytes(len(data) % 2), "big")
    return before + struct.pack("!H", 0xFFFF - word_sum % 0xFFFF) + after


def insert_authentication_header(packet):
    """Returns the unfragmented IPv6 `packet` in AH's transport mode. It is otherwise unchanged."""
    header = struct.pack("!BB2xII12x", packet[6], 4, 0x100, 1)
    fields = struct.pack("!HB", len(packet) - 40 + len(header), AH)
    return packet[:4] + fields + packet[7:40] + header + packet[40:]


def corrupt_packet(packet):
    return packet[:-1] + bytes([packet[-1] ^ 1])


def pack_icmp(icmp_type, code=0, identifier=0, payload=b""):
    return struct.pack("!BBxxHxx", icmp_type, code, identifier) + payload


def pack_capture(packets, times_s=None):
    """Return a pcap file of raw IP packets."""
    parts = [struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65535, 101)]
    for packet, time_s in zip(packets, times_s or [0] * len(packets), strict=True):
        timestamp = divmod(round(time_s * 1e6), 10**6)
        parts += [struct.pack("<4I", *timestamp, len(packet), len(packet)), packet]
    return b"".join(parts)

"""Random flows for comparison with Linux conntrack. Each generator returns one flow's packets."""

import struct

from synthetic_packets import ACK, FIN, PSH, RST, SYN, TCP, UDP, Direction, pack_icmp

GRE, SCTP = 47, 132
DATA, INIT, INIT_ACK, SACK, HEARTBEAT, HEARTBEAT_ACK, ABORT, SHUTDOWN, SHUTDOWN_ACK = range(9)
ERROR, COOKIE_ECHO, COOKIE_ACK, SHUTDOWN_COMPLETE = 9, 10, 11, 14
SCTP_HANDSHAKE = [INIT, INIT_ACK, COOKIE_ECHO, COOKIE_ACK]
SCTP_CLOSE = [SHUTDOWN, SHUTDOWN_ACK, SHUTDOWN_COMPLETE]
SCTP_BUNDLES = {
    DATA: [SACK, DATA],
    HEARTBEAT: [HEARTBEAT, DATA],
    ABORT: [SACK, ABORT],
    SHUTDOWN: [SACK, SHUTDOWN],
    COOKIE_ECHO: [COOKIE_ECHO, DATA],
    COOKIE_ACK: [COOKIE_ACK, SACK, DATA],
}


def generate_tcp_flags(random, directions):
    """Any flags in any order, with the sequence numbers of a connection that carries no data."""
    initial_numbers = [random.getrandbits(32) for _ in directions]
    events = [(0, SYN), (1, SYN | ACK), (0, ACK)][: random.randrange(4)]
    for _ in range(8):
        flags = [SYN, SYN | ACK, ACK, ACK, FIN | ACK, RST, RST | ACK, random.randrange(256)]
        events.append((random.randrange(2), random.choice(flags)))
    packets = []
    has_pending_syn = [False, False]
    awaits_acknowledgement = [False, False]
    for side, flags in events:
        sequence = initial_numbers[side] + (0 if flags & SYN else 1)
        if flags & RST:
            choice = random.choice([sequence, sequence, 0, sequence - 5000, sequence + 10**6])
            # Kernels disagree on whether a wrong RST without ACK ends its sender's SYN_RECV.
            if flags & ACK or not awaits_acknowledgement[side]:
                sequence = choice
        elif flags & SYN and flags & ACK:
            awaits_acknowledgement[side] |= has_pending_syn[1 - side]
        elif flags & SYN:
            has_pending_syn[side] = True
        elif flags == ACK and awaits_acknowledgement[1 - side]:
            has_pending_syn[side] = awaits_acknowledgement[1 - side] = False
        packets.append(directions[side].build_tcp(flags, sequence, initial_numbers[1 - side] + 1))
    return packets


def generate_tcp_connection(random, directions):
    next_numbers = [random.getrandbits(32) for _ in directions]
    events = [(0, SYN), (1, SYN | ACK), (0, ACK)]
    events += [(random.randrange(2), random.choice([ACK, ACK | PSH])) for _ in range(5)]
    closer = random.randrange(2)
    events += [(closer, FIN | ACK), (1 - closer, ACK), (1 - closer, FIN | ACK), (closer, ACK)]
    if random.random() < 0.5:
        events = events[: random.randrange(3, 12)] + [(closer, random.choice([RST, RST | ACK]))]
    for side, flags in events:
        length = 100 if flags & PSH else 0
        yield directions[side].build_tcp(flags, next_numbers[side], next_numbers[1 - side], length)
        next_numbers[side] += length + bool(flags & (SYN | FIN))


def apply_network_faults(random, sent_packets):
    """Return the packets after loss, duplication and reordering."""
    packets = []
    for packet in sent_packets:
        for _ in range(random.choices([0, 1, 2], [1, 18, 1])[0]):
            packets.insert(len(packets) - (random.random() < 0.05), packet)
    return packets


def generate_lossy_tcp(random, directions):
    """Two connections on one tuple."""
    packets = (packet for _ in range(2) for packet in generate_tcp_connection(random, directions))
    return apply_network_faults(random, packets)


def generate_icmp_queries(random, directions):
    types = [128, 129, 139, 140] if directions[0].is_ipv6() else [8, 0, 8, 0, *range(13, 19)]
    return [
        random.choice(directions).build_icmp(
            random.choice([*types, random.randrange(256)]),
            random.random() < 0.1,
            random.randrange(2),
        )
        for _ in range(12)
    ]


def build_opening_packet(random, direction):
    protocol, payload = random.choice(
        [
            (TCP, direction.pack_tcp(SYN)),
            (UDP, direction.pack_udp()),
            (direction.get_icmp_protocol(), pack_icmp(128 if direction.is_ipv6() else 8)),
            (50, bytes(8)),
        ]
    )
    return direction.build_ip(protocol, payload, hop_limit=random.choice([1, 2, 64]))


def generate_icmp_errors(random, directions):
    packets = [build_opening_packet(random, directions[0]) for _ in range(3)]
    for _ in range(6):
        quoted = random.choice(directions)
        quote = build_opening_packet(random, quoted)[: random.choice([99, random.randrange(60)])]
        sender = quoted.get_reverse() if random.random() < 0.9 else quoted
        packets.append(sender.build_icmp(random.choice([1, 2, 3, 4, 5, 11, 12]), 0, 0, quote))
    return packets


def build_sctp(random, directions, side, chunk_type, tags):
    """`tags` holds the verification tag of each side's packets."""
    is_reflected = chunk_type in (ABORT, SHUTDOWN_COMPLETE) and random.random() < 0.5
    tag = 0 if chunk_type == INIT else tags[side ^ is_reflected]
    chunk_types = random.choice([[chunk_type], SCTP_BUNDLES.get(chunk_type, [chunk_type])])
    payload = directions[side].pack_ports() + struct.pack("!I4x", tag)
    for bundled_type in chunk_types:
        payload += struct.pack("!BBHI12x", bundled_type, is_reflected, 20, tags[1 - side])
    return directions[side].build_ip(SCTP, payload)


def build_sctp_exchange(random, directions, first_side, chunk_types, tags):
    return [
        build_sctp(random, directions, (first_side + index) % 2, chunk_type, tags)
        for index, chunk_type in enumerate(chunk_types)
    ]


def generate_sctp_chunks(random, directions):
    """Any chunks in any order, from any state. A third tag is often wrong and sometimes learned."""
    tags = [random.getrandbits(31) + 1 for _ in range(3)]
    opening = random.choice([SCTP_HANDSHAKE + SCTP_CLOSE, [HEARTBEAT, HEARTBEAT_ACK]])
    packets = build_sctp_exchange(random, directions, 0, opening[: random.randrange(8)], tags)
    for _ in range(random.randrange(1, 16)):
        chunk_type = random.choice([*range(12), SHUTDOWN_COMPLETE, *range(6)])
        packet_tags = tags if random.random() < 0.7 else random.choices(tags, k=2)
        packets.append(build_sctp(random, directions, random.randrange(2), chunk_type, packet_tags))
    return packets


def generate_lossy_sctp(random, directions):
    """Two associations on one tuple. One that starts with a heartbeat opened on another path."""
    packets = []
    for opening_side in (0, random.randrange(2)):
        tags = [random.getrandbits(31) + 1 for _ in directions]
        heartbeat = [HEARTBEAT, HEARTBEAT_ACK]
        opening = random.choice([SCTP_HANDSHAKE, SCTP_HANDSHAKE, heartbeat])
        packets += build_sctp_exchange(random, directions, opening_side, opening, tags)
        exchanges = random.choices([[DATA, SACK], heartbeat], k=3)
        for exchange in [*exchanges, random.choice([SCTP_CLOSE, [ABORT], []])]:
            packets += build_sctp_exchange(random, directions, random.randrange(2), exchange, tags)
    return apply_network_faults(random, packets)


def generate_other_protocols(random, directions):
    protocol = random.choice([1, 4, 33, 41, GRE, GRE, 50, 58, 59, 89, 136, 253])
    payloads = [random.randbytes(24), random.randbytes(24)]
    if protocol == GRE:
        payloads += [struct.pack("!4H", 0x3001, 0x880B, 0, call_id) for call_id in (1, 2)]
    return [random.choice(directions).build_ip(protocol, random.choice(payloads)) for _ in range(6)]


def generate_bad_lengths(random, directions):
    packets = []
    for _ in range(6):
        direction = random.choice(directions)
        protocol, payload, length_offset = random.choice(
            [
                (TCP, direction.pack_tcp(SYN, 0, 0, 8), 12),
                (UDP, direction.pack_udp(20), 5),
                (direction.get_icmp_protocol(), pack_icmp(128 if direction.is_ipv6() else 8), 7),
            ]
        )
        payload = bytearray(payload)
        if random.random() < 0.5:
            payload[length_offset] = random.randrange(256) >> random.choice([0, 3])
        else:
            payload = payload[: random.randrange(len(payload))]
        packets.append(direction.build_ip(protocol, bytes(payload)))
    return packets


def generate_fragments(random, directions):
    """Datagrams with few identifiers, whose fragments are shuffled and sometimes duplicated."""
    packets = []
    for _ in range(5):
        direction = random.choice(directions)
        quote = direction.get_reverse().build_udp() + bytes(150)
        protocol, payload = random.choice(
            [
                (UDP, direction.pack_udp(200)),
                (TCP, direction.pack_tcp(SYN, 0, 0, 200)),
                (direction.get_icmp_protocol(), pack_icmp(3, 0, 0, quote)),
            ]
        )
        if direction.is_ipv6() and random.random() < 0.3:
            protocol, payload = 60, struct.pack("!BxBB4x", protocol, 1, 4) + payload
        fragments = direction.build_fragments(protocol, payload, random.randrange(3))
        random.shuffle(fragments)
        packets += fragments[: random.random() < 0.2] + fragments
    return packets


FLOW_GENERATORS = [
    generate_tcp_flags,
    generate_lossy_tcp,
    generate_icmp_queries,
    generate_icmp_errors,
    generate_sctp_chunks,
    generate_lossy_sctp,
    generate_other_protocols,
    generate_bad_lengths,
    generate_fragments,
]


def generate_flow(random, generator, flow_index):
    """Return the packets of one flow, whose client address is unique to `flow_index`."""
    high, low = divmod(flow_index, 256)
    addresses = random.choice(
        [(f"100.64.{high}.{low}", "203.0.113.1"), (f"2001:db8::{high}:{low}", "2001:db8:1::1")]
    )
    direction = Direction(*addresses, random.choice([40000, 443]), random.choice([443, 443, 22]))
    return generator(random, [direction, direction.get_reverse()])

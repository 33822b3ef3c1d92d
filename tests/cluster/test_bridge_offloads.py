"""Combined frames that a packet socket cannot transmit, and drivers that alter frames."""

import random
import struct
import sys

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import (
    build_frame, can_ping, exchange_ordered_frames, make_curl_command, serve_file, start_bridge,
    stop_bridge)
from driver.bridge_topology import FIREWALL_DEVICES, SERVER_ADDRESSES, SUBSCRIBER_ADDRESSES
from random_flows import SCTP
from synthetic_packets import ACK, Direction
from test_bridge_operation import on_one_backend
from test_devices import load_rules

FLOW = Direction("100.64.0.9", "203.0.113.9")
SEGMENT_SENDER_SCRIPT = """
import random, socket, sys
sender = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_UDP, 103, 1201)  # UDP_SEGMENT
for _ in range(10):
    sender.sendto(random.Random(1).randbytes(12000), (sys.argv[1], 443))
"""
SEGMENT_RECEIVER_SCRIPT = """
import socket
receiver = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, 33, 1 << 22)  # SO_RCVBUFFORCE
receiver.settimeout(10)
receiver.bind(("::", 443))
print(flush=True)
print(b"".join(receiver.recv(1201) for _ in range(100)).hex())
"""


def check_transfers(topology, cluster, address, tmp_path):
    """Sends combined UDP and TCP frames. The receivers' kernels verify every checksum."""
    for host in (topology.subscriber, topology.server):
        host.run("ethtool", "-K", "eth0", "rx", "off")
    content = serve_file(topology.server, tmp_path, 1_000_000)
    load_rules(cluster, "accept")
    bridge = start_bridge(cluster)
    assert can_ping(topology.subscriber, address)
    receiver = topology.server.start(sys.executable, "-c", SEGMENT_RECEIVER_SCRIPT)
    receiver.stdout.readline()
    topology.subscriber.run(sys.executable, "-c", SEGMENT_SENDER_SCRIPT, address)
    assert bytes.fromhex(receiver.stdout.readline()) == random.Random(1).randbytes(12000) * 10
    topology.subscriber.run(*make_curl_command(address, tmp_path))
    assert (tmp_path / "download").read_bytes() == content
    for counts in stop_bridge(bridge):
        assert counts["transmit_error"] == counts["unsupported"] == 0
    assert "Csum" not in topology.subscriber.run("nstat", "-as").stdout


@on_one_backend
@pytest.mark.parametrize("version", [4, 6])
def test_frames_of_a_gro_list_are_forwarded(topology, cluster, tmp_path, version):
    topology.disable_host_offloads()
    for device in FIREWALL_DEVICES:
        topology.firewall.run("ethtool", "-K", device, "gro", "on", "rx-gro-list", "on")
    check_transfers(topology, cluster, SERVER_ADDRESSES[version], tmp_path)


@on_one_backend
@pytest.mark.parametrize(("version", "checksum_option", "inner_prefix"), [
    (4, "noudpcsum", "192.0.2."), (4, "udpcsum", "2001:db9::"), (6, "udpcsum", "192.0.2.")])
def test_combined_tunnel_frames_are_forwarded(
        topology, cluster, tmp_path, version, checksum_option, inner_prefix):
    addresses = SUBSCRIBER_ADDRESSES[version], SERVER_ADDRESSES[version]
    for index, host in enumerate((topology.subscriber, topology.server)):
        host.configure(
            f"link add tunnel mtu 1400 up type vxlan id 5 local {addresses[index]}"
            f" remote {addresses[1 - index]} dstport 4789 {checksum_option}",
            f"address add {inner_prefix}{index + 1}/{'64 nodad' if ':' in inner_prefix else 24}"
            " dev tunnel")
    for device in FIREWALL_DEVICES:  # As on a wire, no frame may leave combined.
        topology.firewall.run("ethtool", "-K", device, "tx", "off")
    check_transfers(topology, cluster, f"{inner_prefix}2", tmp_path)


@on_one_backend
@pytest.mark.parametrize("tags", [(), (0x88A8, 5), (0x8100, 5, 0x8100, 6)],
                         ids=["untagged", "802.1ad", "two_tags"])
def test_partly_refused_combined_frame_duplicates_no_segment(topology, cluster, tags):
    # With GRO, a veth device drops the frames beyond its ring of 256. It combines none with URG.
    topology.server.run("ethtool", "-K", "eth0", "gro", "on")
    topology.firewall.run("ethtool", "-K", "outside", "tso", "off")
    load_rules(cluster, "accept")
    start_bridge(cluster)
    urgent_flag = 0x20
    frame = build_frame(FLOW.build_tcp(ACK | urgent_flag, 0, 1, 40_000), *tags, 0x0800)
    tcp_offset = 34 + 2 * len(tags)
    # NEEDS_CSUM, GSO_TCPV4, header length, segment size, checksum start and offset.
    offload_header = struct.pack("<BB4H", 1, 1, tcp_offset + 20, 100, tcp_offset, 16)
    segments = exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], 400, offload_header)
    sequences = [int.from_bytes(segment[tcp_offset + 4:][:4], "big") for segment in segments]
    assert sequences == list(range(0, 40_000, 100))


@on_one_backend
def test_combined_frame_with_an_outer_tag_needs_no_larger_mtu(topology, cluster):
    topology.firewall.run("ethtool", "-K", "outside", "tso", "off")
    load_rules(cluster, "accept")
    start_bridge(cluster)
    frame = build_frame(FLOW.build_tcp(ACK, 0, 1, 5 * 1460), 0x88A8, 5, 0x0800)
    offload_header = struct.pack("<BB4H", 1, 1, 58, 1460, 38, 16)
    segments = exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], 5, offload_header)
    assert [len(segment) for segment in segments] == [1518] * 5


@on_one_backend
@pytest.mark.parametrize("protocol", ["tcp", "udp"])
def test_segments_with_an_outer_tag_equal_those_of_the_kernel(topology, cluster, protocol):
    """Without the offloads, the subscriber's kernel segments the frame and computes checksums."""
    if protocol == "tcp":
        packet = bytearray(FLOW.build_tcp(ACK, 0, 1, 12 + 5 * 1448 - 7))
        packet[32] = 8 << 4  # Makes the first 12 bytes of the payload options.
        packet[40:52] = bytes([1]) * 12
        offload_header, field_offset = struct.pack("<BB4H", 1, 1, 70, 1448, 38, 16), 36
    else:
        payload = bytes(range(255)) * 28
        packet = bytearray(
            FLOW.build_ip(17, struct.pack("!4H", 4000, 443, 8 + len(payload), 0) + payload))
        offload_header, field_offset = struct.pack("<BB4H", 1, 5, 46, 1472, 38, 6), 26
    pseudo_header_sum = int.from_bytes(packet[12:20], "big") + packet[9] + len(packet) - 20
    struct.pack_into("!H", packet, field_offset, pseudo_header_sum % 0xFFFF)
    frame = build_frame(bytes(packet), 0x88A8, 5, 0x0800)
    topology.firewall.run("ethtool", "-K", "outside", "tx", "off")
    load_rules(cluster, "accept")
    start_bridge(cluster)
    segments = exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], 5, offload_header)
    topology.subscriber.run("ethtool", "-K", "eth0", "tx", "off")
    topology.firewall.configure("link set outside mtu 1504")
    assert segments == exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], 5, offload_header)


@on_one_backend
def test_offloaded_sctp_checksum_is_a_crc(topology, cluster):
    topology.firewall.run("ethtool", "-K", "outside", "tx", "off")
    load_rules(cluster, "accept")
    start_bridge(cluster)
    frame = build_frame(FLOW.build_ip(SCTP, bytes(32)), 0x0800)
    offload_header = struct.pack("<BB4H", 1, 0, 0, 0, 34, 8)
    received = exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], 1, offload_header)
    # The CRC32c of 32 zero bytes (RFC 3720, appendix B.4).
    assert received == [frame[:42] + bytes.fromhex("aa36918a") + frame[46:]]


def pack_chunk(chunk_type, length):
    value = random.Random(length).randbytes(length - 4)
    return struct.pack("!BxH", chunk_type, length) + value + bytes(-length % 4)


def insert_crc(packet):
    crc = 0xFFFFFFFF
    for byte in packet:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ crc % 2 * 0x82F63B78
    return packet[:8] + struct.pack("<I", crc ^ 0xFFFFFFFF) + packet[12:]


@on_one_backend
@pytest.mark.parametrize(("flow", "words", "thread_count"), [
    (FLOW, [0x0800], 1), (Direction("2001:db8::1", "2001:db8::2"), [0x8100, 5, 0x86DD], 3)])
def test_combined_sctp_frame_is_split(topology, cluster, flow, words, thread_count):
    """Without SCTP sockets, only a larger MTU lets a peer send the bytes of such a frame."""
    topology.subscriber.configure("link set eth0 mtu 9000")
    topology.firewall.configure("link set inside mtu 9000")
    load_rules(cluster, "accept")
    start_bridge(cluster, "--threads", thread_count)
    data, sack, auth = 0, 3, 15
    bundles = [
        pack_chunk(sack, 16) + pack_chunk(data, 1001), pack_chunk(data, 1440),
        pack_chunk(data, 600) + pack_chunk(data, 599), pack_chunk(data, 100),
        pack_chunk(auth, 28) + pack_chunk(data, 700) + pack_chunk(data, 700),
        pack_chunk(auth, 28) + pack_chunk(data, 20)]
    header = flow.pack_ports() + struct.pack("!I4x", 7)

    def build_packet_frame(packet, index):
        fields = None if flow.is_ipv6() else (index, 0, False)
        return build_frame(flow.build_ip(SCTP, packet, fields), *words)

    frame = build_packet_frame(header + b"".join(bundles), 0)
    offload_header = struct.pack("<BB4H", 1, 0, 0, 0, frame.index(header), 8)
    expected = [build_packet_frame(insert_crc(header + bundle), index)
                for index, bundle in enumerate(bundles)]
    assert expected == exchange_ordered_frames(
        topology.subscriber, topology.server, [frame], len(expected), offload_header)


@pytest.mark.parametrize("backend", ["dpdk"])
def test_queues_that_would_reorder_fragments_are_refused(topology, cluster):
    topology.firewall.configure(
        "link add first numrxqueues 2 numtxqueues 2 type veth"
        " peer name second numrxqueues 2 numtxqueues 2")
    assert "would reorder" in cluster.run_failing(
        "bridge", *cluster.bridge_options, "--queues=2", "first", "second")


@pytest.mark.parametrize("backend", ["dpdk"])
def test_driver_that_alters_tags_is_refused(cluster):
    devices = [f"net_af_packet{index},iface={name}" for index, name in enumerate(FIREWALL_DEVICES)]
    assert "802.1ad" in cluster.run_failing("bridge", *cluster.bridge_options, *devices)

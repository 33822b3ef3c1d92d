"""The devices, order and buffering of fragments in `flowring bridge`."""

import sys

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import (build_frame, exchange_frames, exchange_ordered_frames, start_bridge,
                            stop_bridge, wait_for_frame_count)
from synthetic_packets import RST, SYN, TCP, UDP, Direction
from test_devices import load_rules

FLOW = Direction("100.64.0.9", "203.0.113.9")

# Sends 1,000 last fragments without a first from each of a range of addresses.
ORPHAN_SENDER_SCRIPT = """
import socket, struct, sys
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
frame = bytearray.fromhex(sys.argv[1])
for host in range(int(sys.argv[2]), int(sys.argv[3])):
    for identifier in range(1000):
        frame[37], frame[58:62] = host, struct.pack("!I", identifier)
        link.sendto(frame, ("eth0", 0))
"""


def build_fragment_frames(flow, identifier, words=(0x0800,)):
    return [build_frame(fragment, *words)
            for fragment in flow.build_fragments(UDP, flow.pack_udp(100), identifier)]


def test_fragment_does_not_pass_from_a_denied_device(topology, cluster):
    cluster.run("settings", "set", "max_hold_ms=6000")
    load_rules(cluster, "iifgroup 1 accept")
    bridge = start_bridge(cluster)
    first, last = build_fragment_frames(FLOW, 1)
    hosts = topology.subscriber, topology.server
    exchange_frames(topology.server, topology.subscriber, [last], 0)
    marker = build_frame(FLOW.build_udp(), 0x0800)
    assert exchange_frames(*hosts, [first, marker], 1) == {marker}
    assert exchange_frames(*hosts, [last], 2) == {first, last}
    wait_for_frame_count(cluster, 1, ["dropped"], 1)
    stop_bridge(bridge)


@pytest.mark.parametrize("backend", ["socket"])
def test_threads_keep_the_order_of_one_source(topology, cluster):
    """Linux limits the distance between a datagram's fragments for each source address."""
    load_rules(cluster, "iifgroup 1 accept")
    bridge = start_bridge(cluster, "--threads", 4)
    # Neighbor solicitations need no verdict, so one thread keeps their order.
    frames = [
        build_frame(Direction("2001:db8::1", f"2001:db8::2:{index:x}").build_ip(
            58, bytes([135]) + bytes(23), hop_limit=255), 0x86DD) for index in range(200)]
    hosts = topology.subscriber, topology.server
    assert exchange_ordered_frames(*hosts, frames, len(frames), stopped_process=bridge) == frames


@pytest.mark.parametrize("backend", ["socket"])
def test_threads_keep_fragmented_and_whole_datagrams_in_order(topology, cluster):
    load_rules(cluster, "iifgroup 1 accept")
    start_bridge(cluster, "--threads", 4)
    for tags in [(), (0x88A8, 1, 0x8100, 2)]:
        for flow, ether_type in [(FLOW, 0x0800), (Direction("2001:db8::1", "2001:db8::2"), 0x86DD)]:
            frames = []
            for identifier in range(len(tags) * 10, len(tags) * 10 + 10):
                frames += [*build_fragment_frames(flow, identifier, (*tags, ether_type)),
                           build_frame(flow.build_udp(), *tags, ether_type)]
            hosts = topology.subscriber, topology.server
            assert exchange_ordered_frames(*hosts, frames, len(frames)) == frames


def test_packet_does_not_overtake_a_datagram_with_spaced_fragments(topology, cluster):
    cluster.run("settings", "set", "max_hold_ms=6000")
    start_bridge(cluster)
    first, last = FLOW.build_fragments(TCP, FLOW.build_tcp(SYN, 0, 0, 100)[20:], identifier=1)
    first, marker, last, reset = (build_frame(packet, 0x0800) for packet in (
        first, FLOW.build_udp(), last, FLOW.build_tcp(RST, 1)))
    hosts = topology.subscriber, topology.server
    assert exchange_frames(*hosts, [first, marker], 1) == {marker}
    assert exchange_ordered_frames(*hosts, [last, reset], 3) == [first, last, reset]


# The first case reaches the limit of a client, and the second that of the service cards.
@pytest.mark.parametrize(("thread_count", "host_count"), [(1, 40), (4, 60)])
@pytest.mark.parametrize("backend", ["socket"])
def test_early_fragment_displaces_the_oldest_orphan(
        topology, create_cluster, thread_count, host_count):
    cluster = create_cluster(topology.firewall.command_prefix)
    cluster.bridge_options = ()
    cluster.run_up("--service-cards", 3)
    cluster.run("settings", "set", "max_hold_ms=30000",
                *(f"{name}_timeout_ms=600000" for name in (
                    "tcp_half_open", "tcp_half_closed", "tcp_closed",
                    "udp_unreplied", "udp_replied", "icmp", "other", "dns")))
    load_rules(cluster, "iifgroup 1 accept")
    start_bridge(cluster, "--threads", thread_count)
    orphan = build_fragment_frames(Direction("2001:db8::1", "2001:db8::2"), 0, [0x86DD])[1]
    for host in range(0, host_count, 10):
        topology.subscriber.run(
            sys.executable, "-c", ORPHAN_SENDER_SCRIPT, orphan.hex(), host, host + 10)
    wait_for_frame_count(cluster, 0, ["refused"], 3000)
    first, last = build_fragment_frames(FLOW, 1)
    hosts = topology.subscriber, topology.server
    marker = build_frame(FLOW._replace(source_port=1).build_udp(), 0x0800)
    assert exchange_frames(*hosts, [last, marker], 1) == {marker}
    assert exchange_frames(*hosts, [first], 2) == {first, last}

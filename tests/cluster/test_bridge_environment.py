"""`flowring bridge` with unusual names, tags, offloads, transmit queues and logs."""

import os
import signal
import time

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import (build_frame, can_ping, exchange_frames, exchange_ordered_frames,
                            read_log_until, start_bridge, stop_bridge, wait_for_frame_count)
from driver.bridge_topology import FIREWALL_DEVICES, SERVER_ADDRESSES
from synthetic_packets import SYN, TCP, UDP, Direction
from test_bridge_operation import on_one_backend, wait_for_state
from test_devices import load_rules

FLOW = Direction("100.64.0.9", "203.0.113.9")
OTHER_FLOW = FLOW._replace(source_port=1)
# A virtio_net_hdr that leaves the UDP checksum to the device.
CHECKSUM_OFFLOAD_HEADER = bytes.fromhex("01 00 0000 0000 2200 0600")


def test_rules_match_the_primary_name_of_a_device(topology, cluster):
    topology.firewall.configure("link property add dev inside altname enp3s0")
    load_rules(cluster, 'iifname "inside" udp sport 1 drop', "iifgroup 1 accept")
    bridge = cluster.start("bridge", *cluster.bridge_options, "enp3s0", "outside")
    read_log_until(bridge, "bridging")
    frames = [build_frame(flow.build_udp(), 0x0800) for flow in (OTHER_FLOW, FLOW)]
    assert exchange_frames(topology.subscriber, topology.server, frames, 1) == {frames[1]}
    assert stop_bridge(bridge)[0]["dropped"] == 1


@on_one_backend
def test_priority_tag_does_not_hide_the_vlan_zone(topology, cluster):
    bridge = start_bridge(cluster, "--vlan-zones")
    request = build_frame(FLOW.build_udp(), 0x0800)
    assert exchange_frames(topology.subscriber, topology.server, [request], 1) == {request}
    replies = [build_frame(FLOW.get_reverse().build_udp(), 0x8100, 0xA000, *tags, 0x0800)
               for tags in [(0x8100, 20), ()]]
    assert exchange_frames(topology.server, topology.subscriber, replies, 1) == {replies[1]}
    assert stop_bridge(bridge)[1]["dropped"] == 1


@on_one_backend
def test_offloaded_frame_needs_a_valid_ip_header(topology, cluster):
    bridge = start_bridge(cluster)
    corrupt_packet = bytearray(OTHER_FLOW.build_udp())
    corrupt_packet[10] ^= 1
    frames = [build_frame(packet, 0x0800) for packet in (corrupt_packet, FLOW.build_udp())]
    exchange_frames(topology.subscriber, topology.server, frames, 1, CHECKSUM_OFFLOAD_HEADER)
    assert stop_bridge(bridge)[0]["dropped"] == 1
    assert "sport=1 " not in cluster.run("conntrack", "-L").stdout


@on_one_backend
@pytest.mark.parametrize("is_pipe", [False, True])
def test_bridge_forwards_with_an_unwritable_log(topology, cluster, is_pipe):
    if is_pipe:
        bridge = start_bridge(cluster)
        bridge.stderr.close()
        bridge.stderr = None
    else:
        with open("/dev/full", "w") as log:
            bridge = cluster.start("bridge", *FIREWALL_DEVICES, stderr=log)
    wait_for_state(cluster, "forwarding")
    topology.firewall.configure("link set outside down")
    wait_for_state(cluster, "link_down")
    topology.firewall.configure("link set outside up")
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    cluster.run("down")  # The bridge then warns that it cannot withdraw its report.
    stop_bridge(bridge)


@on_one_backend
def test_full_traffic_class_delays_no_other(topology, cluster):
    for command in ("qdisc add dev outside root handle 1: htb default 1",
                    "class add dev outside parent 1: classid 1:1 htb rate 1gbit quantum 1514",
                    "class add dev outside parent 1: classid 1:2 htb rate 1kbit quantum 1514",
                    "qdisc add dev outside parent 1:2 pfifo limit 2",
                    "filter add dev outside parent 1: protocol all u32"
                    " match ip sport 1 0xffff flowid 1:2"):
        topology.firewall.run("tc", *command.split())
    bridge = start_bridge(cluster)
    shaped_frames = [build_frame(OTHER_FLOW.build_udp(), 0x0800) + bytes(1000)] * 20
    frames = [build_frame(FLOW.build_udp(), 0x0800)] * 20
    exchange_frames(topology.subscriber, topology.server, (shaped_frames + frames) * 5, 0)
    wait_for_frame_count(cluster, 0, ["forwarded", "transmit_error"], 200)
    assert 50 < stop_bridge(bridge)[0]["transmit_error"] < 100


@on_one_backend
def test_idle_bridge_has_no_outage_while_a_service_card_answers(topology, cluster):
    cluster.run("card", "add", "--count", 2)
    bridge = start_bridge(cluster, "--threads", 2)
    status = cluster.get_status()
    pids = [member["pid"] for member in status["controllers"] + status["service_cards"][2:]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(6)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    bridge.terminate()
    assert "no verdict" not in bridge.communicate()[1]


@on_one_backend
def test_burst_waits_for_the_transmit_queue(topology, cluster):
    topology.firewall.run("tc", "qdisc", "add", "dev", "outside", "root", "tbf", "rate", "10mbit",
                          "burst", "2k", "limit", "8k")
    bridge = start_bridge(cluster)
    frames = [build_frame(FLOW.build_udp(), 0x0800) + bytes(1000)] * 200
    bridge.send_signal(signal.SIGSTOP)
    exchange_frames(topology.subscriber, topology.server, frames, 0)
    bridge.send_signal(signal.SIGCONT)
    wait_for_frame_count(cluster, 0, ["forwarded", "transmit_error"], len(frames))
    assert stop_bridge(bridge)[0]["transmit_error"] == 0


@on_one_backend
def test_backlog_keeps_the_order_of_fragments_and_whole_datagrams(topology, cluster):
    topology.firewall.run("tc", "qdisc", "add", "dev", "outside", "root", "tbf", "rate", "2mbit",
                          "burst", "2k", "limit", "3k")
    start_bridge(cluster)
    packets = []
    for identifier in range(30):
        packets += FLOW.build_fragments(UDP, FLOW.pack_udp(1000), identifier, size=1000)
        packets += [FLOW.build_ip(UDP, FLOW.pack_udp(identifier))]
    frames = [build_frame(packet, 0x0800) for packet in packets]
    received = exchange_ordered_frames(topology.subscriber, topology.server, frames, len(frames))
    assert received == frames


@on_one_backend
def test_frame_that_the_device_refuses_delays_no_other(topology, cluster):
    topology.server.configure("link set eth0 mtu 1280")
    bridge = start_bridge(cluster)
    frame = build_frame(FLOW.build_udp(), 0x0800)
    frames = [frame + bytes(1400)] * 5 + [frame]
    assert exchange_frames(topology.subscriber, topology.server, frames, 1) == {frame}
    assert stop_bridge(bridge)[0]["transmit_error"] == 5


@on_one_backend
def test_corrupt_fragmented_packet_creates_no_record(topology, cluster):
    cluster.run("settings", "set", "tcp_half_open_timeout_ms=600000")
    bridge = start_bridge(cluster)
    fragments = FLOW.build_fragments(TCP, FLOW.pack_tcp(SYN, length=100), identifier=1)
    frames = [build_frame(packet, 0x0800) for packet in (*fragments, FLOW.build_udp())]
    assert exchange_frames(topology.subscriber, topology.server, frames, 1) == {frames[-1]}
    stop_bridge(bridge)
    listing = cluster.run("conntrack", "-L", "-p", "tcp").stdout
    assert "SYN_SENT" not in listing

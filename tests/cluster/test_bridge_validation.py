"""Fragments and corrupt packets through `flowring bridge`, between private network namespaces."""

import json
import sys

from bridge_support import *  # noqa: F401,F403
from bridge_support import build_frame, can_ping, exchange_frames, start_bridge, stop_bridge
from driver.bridge_topology import SERVER_ADDRESSES
from synthetic_packets import ACK, RST, SYN, Direction, corrupt_packet

POLICY = """
table inet firewall {
    chain forward {
        type filter hook forward priority filter; policy accept;
        udp dport 9999 drop
    }
}
"""
DATAGRAM_COUNT = 10_000
# Each connected socket has its own identifier counter, so those of 200 sockets overlap.
DATAGRAM_SENDER_SCRIPT = """
import socket, sys, time
sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(200)]
for index, sender in enumerate(sockets):
    sender.connect((sys.argv[1], 9998 + index % 2))
for index in range(int(sys.argv[2])):
    sockets[index % len(sockets)].send(bytes(3000))
    if index % 10 == 0:
        time.sleep(0.001)
"""
DATAGRAM_RECEIVER_SCRIPT = """
import contextlib, socket, sys
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, 33, 1 << 26)  # SO_RCVBUFFORCE
receiver.bind(("", 9998))
print(flush=True)
input()
receiver.settimeout(10)
count = 0
with contextlib.suppress(TimeoutError):
    while count < int(sys.argv[1]):
        count += len(receiver.recv(4000)) == 3000
print(count)
"""


def test_reused_identifiers_keep_the_verdicts_of_their_datagrams(topology, cluster, tmp_path):
    server, address, permitted_count = topology.server, SERVER_ADDRESSES[4], DATAGRAM_COUNT // 2
    (tmp_path / "policy.nft").write_text(POLICY)
    cluster.run("policy", "load", tmp_path / "policy.nft")
    start_bridge(cluster)
    assert can_ping(topology.subscriber, address)
    receiver = server.start(sys.executable, "-c", DATAGRAM_RECEIVER_SCRIPT, permitted_count)
    receiver.stdout.readline()
    topology.subscriber.run(sys.executable, "-c", DATAGRAM_SENDER_SCRIPT, address, DATAGRAM_COUNT)
    received_count = int(receiver.communicate("\n")[0])
    counters = json.loads(server.run("nstat", "-asjz", "IpReasmReqds").stdout)["kernel"]
    assert (received_count, counters["IpReasmReqds"]) == (permitted_count, 3 * permitted_count)


def test_corrupt_packets_neither_create_nor_close_a_record(topology, cluster):
    cluster.run("settings", "set", "tcp_half_open_timeout_ms=600000")
    bridge = start_bridge(cluster)
    flows = [Direction("100.64.0.9", "203.0.113.9"),
             Direction("2001:db8:1000::9", "2001:db8:2000::9")]
    for flow, ether_type in zip(flows, (0x0800, 0x86DD)):
        other_flow = flow._replace(source_port=1)
        corrupt_packets = other_flow.build_tcp(SYN), other_flow.build_udp(), flow.build_tcp(RST, 1)
        packets = [flow.build_tcp(SYN), *map(corrupt_packet, corrupt_packets), flow.build_udp()]
        frames = [build_frame(packet, ether_type) for packet in packets]
        assert exchange_frames(topology.subscriber, topology.server, frames, 2) == {
            frames[0], frames[-1]}
    assert stop_bridge(bridge)[0]["dropped"] == 6
    assert cluster.run("conntrack", "-L", "-p", "tcp").stdout.count("SYN_SENT") == 2
    assert "sport=1 " not in cluster.run("conntrack", "-L").stdout


def test_corrupt_segment_is_not_picked_up(topology, cluster):
    cluster.run("settings", "set", "tcp_pickup_duration_ms=600000")
    start_bridge(cluster)
    flow = Direction("100.64.0.9", "203.0.113.9")
    packets = corrupt_packet(flow._replace(source_port=1).build_tcp(ACK)), flow.build_tcp(ACK)
    frames = [build_frame(packet, 0x0800) for packet in packets]
    assert exchange_frames(topology.subscriber, topology.server, frames, 1) == {frames[1]}
    assert cluster.run("conntrack", "-L", "-p", "tcp").stdout.count("ESTABLISHED") == 1

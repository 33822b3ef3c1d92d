"""Real packets through `flowring bridge`, between private network namespaces."""

import json
import os
import random
import re
import signal
import struct
import sys

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import (
    build_frame, can_ping, exchange_frames, make_curl_command, serve_file, start_bridge,
    stop_bridge,
)
from cluster import COMMAND_TIMEOUT_S, wait_until
from driver.bridge_topology import FIREWALL_DEVICES, SERVER_ADDRESSES, SUBSCRIBER_ADDRESSES
from synthetic_packets import UDP, Direction

# DPDK receives frames as they are on the wire.
needs_offloads = pytest.mark.parametrize("backend", ["socket"])


@pytest.mark.parametrize("version", [4, 6])
def test_subscriber_reaches_server(backend, topology, cluster, tmp_path, version):
    subscriber, server, address = topology.subscriber, topology.server, SERVER_ADDRESSES[version]
    content = serve_file(server, tmp_path, 5_000_000)
    server.start_server(
        53, "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
        "--address=/flowring.test/192.0.2.9",
    )
    # A server refuses the next client until it has cleaned up after the previous one.
    for port in (5201, 5202):
        server.start_server(port, "iperf3", "--server", f"--port={port}")
    # DPDK opens only one queue of a veth device.
    bridge = start_bridge(cluster, "--threads", 2 if backend == "socket" else 1)

    assert can_ping(subscriber, address)
    assert can_ping(subscriber, address, "-s20000")  # 14 fragments each way.
    assert subscriber.run("dig", "+short", f"@{address}", "flowring.test").stdout == "192.0.2.9\n"
    subscriber.run(*make_curl_command(address, tmp_path))
    assert (tmp_path / "download").read_bytes() == content
    report = json.loads(subscriber.run("iperf3", "-J", "-P4", "-n100M", "-c", address).stdout)
    assert report["end"]["sum_received"]["bytes"] > 50_000_000
    udp_options = "-uR", "-l100", "-b8M", "-t1", "-p5202"
    report = json.loads(subscriber.run("iperf3", "-J", *udp_options, "-c", address).stdout)
    assert report["end"]["sum_received"]["bytes"] > 0
    assert report["end"]["streams"][0]["udp"]["out_of_order"] == 0
    for counts in stop_bridge(bridge):
        assert counts["forwarded"] > 0
        assert counts["transmit_error"] == counts["unsupported"] == 0


@pytest.mark.parametrize("version", [4, 6])
def test_unsolicited_and_denied_connections_are_blocked(topology, cluster, tmp_path, version):
    serve_file(topology.subscriber, tmp_path, 10)
    serve_file(topology.server, tmp_path, 10, port=23)
    bridge = start_bridge(cluster)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[version])

    assert not can_ping(topology.server, SUBSCRIBER_ADDRESSES[version], timeout_s=1)
    for host, address, port in [
        (topology.server, SUBSCRIBER_ADDRESSES[version], 80),
        (topology.subscriber, SERVER_ADDRESSES[version], 23),
    ]:
        command = make_curl_command(address, tmp_path, "--connect-timeout", 1, port=port)
        assert host.run(*command, check=False).returncode == 28  # A timeout.
    assert cluster.run("conntrack", "-L", "-p", "tcp").stdout == ""
    inside, outside = stop_bridge(bridge)
    assert inside["dropped"] >= 1 and outside["dropped"] >= 2


def test_download_survives_added_card_and_killed_owner(topology, cluster, tmp_path):
    content = serve_file(topology.server, tmp_path, 100_000_000)
    start_bridge(cluster)
    os.mkfifo(tmp_path / "download")  # The download advances only while the test reads it.
    address = SERVER_ADDRESSES[4]
    curl = topology.subscriber.start(
        *make_curl_command(address, tmp_path, "--local-port", 40000, "-m", COMMAND_TIMEOUT_S)
    )

    def get_owner():
        record = cluster.run_json(
            "conntrack", "-G", "-p", "tcp", "-s", SUBSCRIBER_ADDRESSES[4], "-d", address,
            "--sport", 40000, "--dport", 80,
        )
        assert record["state"] == "ESTABLISHED"
        return cluster.get_member(record["owner"])

    with open(tmp_path / "download", "rb") as download:
        chunks = [download.read(1_000_000)]
        addition = cluster.start("card", "add")

        def read_until_added():
            chunks.append(download.read(100_000 if len(chunks) < 200 else 0))
            return addition.poll() is not None

        wait_until(read_until_added)
        assert addition.returncode == 0
        owner = get_owner()
        chunks.append(download.read(5_000_000))
        os.kill(owner["pid"], signal.SIGKILL)
        chunks.append(download.read(15_000_000))
        assert get_owner()["id"] != owner["id"]
        chunks.append(download.read())
    assert curl.wait() == 0
    assert b"".join(chunks) == content


@needs_offloads
@pytest.mark.parametrize(
    "host_features, firewall_features",
    [("tx on", "tx off"), ("tx off", "gro off"), ("tx off", "gro on tx off")],
    ids=["segmented on output", "no offload", "combined on input"],
)
def test_offloads_keep_checksums_valid(
    topology, cluster, tmp_path, host_features, firewall_features
):
    for host, device in zip((topology.subscriber, topology.server), FIREWALL_DEVICES):
        host.run("ethtool", "-K", "eth0", "rx", "off", *host_features.split())
        topology.firewall.run("ethtool", "-K", device, *firewall_features.split())
    content = serve_file(topology.server, tmp_path, 10_000_000)
    bridge = start_bridge(cluster)
    for address in SERVER_ADDRESSES.values():
        topology.subscriber.run(*make_curl_command(address, tmp_path))
        assert (tmp_path / "download").read_bytes() == content
    counters = json.loads(topology.subscriber.run("nstat", "-asjz", "TcpInCsumErrors").stdout)
    assert counters["kernel"] == {"TcpInCsumErrors": 0}
    assert [counts["transmit_error"] for counts in stop_bridge(bridge)] == [0, 0]


def test_vlan_tags_are_kept_and_select_zones(topology, cluster):
    bridge = start_bridge(cluster, "--vlan-zones")
    flow = Direction("100.64.0.9", "203.0.113.9")
    queries = [
        build_frame(flow.build_udp(), 0x8100, 0xA000 | 10, 0x0800),
        build_frame(flow.build_udp(), 0x88A8, 20, 0x8100, 10, 0x0800),
    ]
    assert exchange_frames(topology.subscriber, topology.server, queries, 2) == set(queries)
    reply = flow.get_reverse().build_udp()
    replies = [build_frame(reply, 0x8100, vlan, 0x0800) for vlan in (30, 20, 10)]
    assert exchange_frames(topology.server, topology.subscriber, replies, 2) == set(replies[1:])
    assert stop_bridge(bridge)[1]["dropped"] == 1


@needs_offloads
def test_tagged_combined_frame_is_segmented_with_valid_checksums(topology, cluster):
    topology.firewall.run("ethtool", "-K", "outside", "tx", "off", "tx-udp-segmentation", "off")
    start_bridge(cluster)
    flow = Direction("2001:db8:1000::9", "2001:db8:2000::9")
    packet = bytearray(flow.build_ip(UDP, flow.pack_udp(3000)))

    def sum_words(packet):
        """Returns the ones' complement sum of the UDP pseudo-header, header and payload."""
        return (int.from_bytes(packet[8:], "big") + UDP + len(packet) - 40) % 0xFFFF

    packet[46:48] = sum_words(packet[:40] + bytes(3008)).to_bytes(2, "big")
    # NEEDS_CSUM, GSO_UDP_L4, header length, segment size, checksum start and offset.
    offload_header = struct.pack("<BB4H", 1, 5, 66, 1200, 58, 6)
    packet[48:] = random.Random(1).randbytes(3000)
    frames = [build_frame(packet, 0x8100, 10, 0x86DD)]
    segments = exchange_frames(topology.subscriber, topology.server, frames, 3, offload_header)
    assert sorted(len(segment) - 66 for segment in segments) == [600, 1200, 1200]
    for segment in segments:
        assert segment[:18] == frames[0][:18] and sum_words(segment[18:]) == 0


def test_only_arp_and_listed_ether_types_bypass_the_policy(topology, cluster):
    bridge = start_bridge(cluster, "--pass-ether-type", "0x88cc")
    blocked = [build_frame(bytes(50), *words) for words in [[0x8847], [0x8100, 5, 0x8864], [50]]]
    passed = [build_frame(bytes(50), *words) for words in [[0x88CC], [0x8100, 5, 0x0806]]]
    assert exchange_frames(topology.server, topology.subscriber, blocked + passed, 2) == set(passed)
    assert stop_bridge(bridge)[1]["not_ip"] == len(blocked)


def test_fails_closed_and_recovers(topology, cluster):
    bridge = start_bridge(cluster)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    cluster.run("down")
    assert not can_ping(topology.subscriber, SERVER_ADDRESSES[4], timeout_s=2)
    cluster.run_up()
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    topology.firewall.configure("link set inside down", "link set inside up")
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    bridge.kill()
    bridge.wait()
    assert not can_ping(topology.subscriber, SERVER_ADDRESSES[4], timeout_s=1)
    start_bridge(cluster)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])


def test_unusable_devices_are_reported(topology, cluster):
    def run_failing(*arguments):
        return cluster.run_failing("bridge", *cluster.bridge_options, *arguments)

    assert "does not exist" in run_failing("inside", "absent")
    assert "not an Ethernet device" in run_failing("inside", "lo")
    assert "given twice" in run_failing("inside", "inside")
    assert "not IPv4" in run_failing("--pass-ether-type=0x800", *FIREWALL_DEVICES)
    topology.firewall.configure("link add br0 type bridge", "link set inside master br0")
    assert "bypass the policy" in run_failing(*FIREWALL_DEVICES)
    topology.firewall.configure("link delete br0")
    bridge = start_bridge(cluster)
    topology.firewall.configure("link delete outside")
    assert "no longer exists" in bridge.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    assert bridge.returncode == 1


def test_conntrack_lines_equal_the_kernels(topology, cluster, tmp_path):
    subscriber = topology.subscriber
    subscriber.run(
        "nft", "table inet t { chain c { type filter hook output priority 0; ct state new; }; }"
    )
    serve_file(topology.server, tmp_path, 10)
    start_bridge(cluster)
    script = """
import socket, sys
address = sys.argv[1]
family = socket.AF_INET6 if ":" in address else socket.AF_INET
connection = socket.create_connection((address, 80))
socket.socket(family, socket.SOCK_DGRAM).sendto(b"query", (address, 9))
socket.socket(family, socket.SOCK_RAW, 253).sendto(bytes(20), (address, 0))
print(flush=True)
sys.stdin.read()
"""
    for address in SERVER_ADDRESSES.values():
        assert can_ping(subscriber, address)
        subscriber.start(sys.executable, "-c", script, address).stdout.readline()

    def list_lines(host, *options):
        output = host.run("conntrack", "-L", *options).stdout
        output = re.sub(r"\d+( [A-Z_]+)? src=(.*) use=\d+", r"TIMEOUT\1 src=\2", output)
        return sorted(output.splitlines())

    wait_until(lambda: len(list_lines(cluster)) == 8)
    for options in ["", "-o extended", "-f ipv6", "-u UNREPLIED", "-p tcp --state ESTABLISHED",
                    "-s 100.64.0.0/10", "-p icmp --icmp-type 8", "-p udp --reply-port-src 9"]:
        assert list_lines(cluster, *options.split()) == [
            f"{line} iifname=inside iifgroup=1 oifname=outside oifgroup=2"
            for line in list_lines(subscriber, *options.split())]

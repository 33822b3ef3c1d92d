"""A policy with source validation, rejects, limits and expiring elements, on one cluster.

FLOWRING_EDGE_POLICY names another file with the same devices and prefixes for the comparison.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from cluster import REPOSITORY_DIRECTORY, finish_traffic, wait_until
from replay_client import DENIED, ESTABLISHED, NEW, replay_packets
from synthetic_packets import ACK, FIN, RST, SYN, Direction
from test_metrics import fetch_metrics, select_values

POLICY = REPOSITORY_DIRECTORY / "examples/subscriber_edge.nft"
INSIDE_PREFIXES = ("100.64.0.0/10", "198.51.100.0/28", "2001:db8:1000::/36", "2001:db8:f000::/124")
# By IP version: a subscriber, a public server and a host of the Internet.
ADDRESS_FORMATS = (("100.64.0.{}", "198.51.100.{}", "203.0.113.{}"),
                   ("2001:db8:1000:{}00::1", "2001:db8:f000::{}", "2001:db8:8000::{}"))
DEVICES = ("inside", "outside")


def send_packets(cluster, packets, is_spoofed=False):
    """A spoofed packet arrives on the device that its source is not behind."""
    return replay_packets(cluster, packets, f"--iifname={DEVICES[is_spoofed]}",
                          f"--oifname={DEVICES[not is_spoofed]}",
                          "--input-sources=" + ",".join(INSIDE_PREFIXES))


def list_steps(random):
    """Returns pairs of `is_spoofed` and one (is_from_inside, packet) for each connection."""
    steps = [(is_spoofed, []) for is_spoofed in (0, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0)]
    for index in range(300):
        formats = random.choice(ADDRESS_FORMATS)
        client, server = random.choice([(0, 2), (0, 2), (2, 1), (2, 0)])
        flow = Direction(*(formats[role].format(random.randint(1, 9)) for role in (client, server)),
                         2000 + index, random.choice([23, 53, 443, 443, 445, 1900, 2152]))
        is_tcp = random.random() < 0.6
        is_reply = random.random() < 0.5
        segments = [(False, SYN), (True, SYN | ACK), (False, ACK), (True, ACK), (False, ACK),
                    (is_reply, ACK), (not is_reply, ACK), (is_reply, RST), (False, ACK),
                    (True, ACK), (False, FIN | ACK)]
        for (_, packets), (is_reverse, flags) in zip(steps, segments, strict=True):
            direction = flow.get_reverse() if is_reverse else flow
            sequence, acknowledgement = (501, 101) if is_reverse else (101, 501)
            packet = (direction.build_tcp(flags, sequence - (flags & SYN != 0),
                                          acknowledgement if flags & ACK else 0)
                      if is_tcp else direction.build_udp())
            packets.append(((client != 2) != is_reverse, packet))
    return steps


def test_spoofed_rejected_and_valid_packets_get_the_kernel_verdicts(start_cluster):
    if os.geteuid() != 0 or not os.path.exists("/dev/net/tun"):
        pytest.skip("requires root and /dev/net/tun")
    policy = os.environ.get("FLOWRING_EDGE_POLICY", POLICY)
    steps = list_steps(Random(1))
    lines = [f"{DEVICES[is_from_inside == is_spoofed]} {packet.hex()}\n"
             for is_spoofed, packets in steps for is_from_inside, packet in packets]
    expected = subprocess.run(
        ["unshare", "--net", sys.executable, Path(__file__).parent / "kernel_router.py", policy,
         " ".join(INSIDE_PREFIXES)],
        input="".join(lines), stdout=subprocess.PIPE, text=True, check=True).stdout.split()
    cluster = start_cluster("--policy", policy)
    verdicts = [verdict.split()[0] for is_spoofed, packets in steps
                for verdict in send_packets(cluster, [packet for _, packet in packets], is_spoofed)]
    assert verdicts == expected
    assert 0.3 < expected.count("accept") / len(expected) < 0.7
    trace = cluster.run_json("trace", "-p", "udp", "-s", "100.64.0.1", "-d", "203.0.113.1",
                             "--sport", 1, "--dport", 1900, "--iifname", "inside")
    assert (trace["verdict"], trace["reply"]) == ("drop", "destination unreachable, code 13")


def test_spoofed_packets_are_dropped_by_the_next_owner_too(start_cluster):
    cluster = start_cluster("--policy", POLICY)
    flows = [Direction("100.64.0.1", "203.0.113.1", 2000 + index) for index in range(200)]
    requests = [flow.build_udp() for flow in flows]
    assert set(send_packets(cluster, requests)) == {NEW}
    replies = [flow.get_reverse().build_udp() for flow in flows]
    assert set(send_packets(cluster, replies)) == {ESTABLISHED}
    cluster.run("card", "add")
    assert set(send_packets(cluster, requests[::2] + replies[1::2], is_spoofed=True)) == {DENIED}
    assert set(send_packets(cluster, requests + replies)) == {ESTABLISHED}


def test_generator_passes_while_elements_expire_and_counters_continue(start_cluster):
    cluster = start_cluster("--policy", POLICY, "--metadata-store", "etcd")
    banned, other = (Direction("100.64.0.1", f"203.0.113.{host}") for host in (1, 2))

    def send_datagrams(*flows, is_spoofed=False):
        return send_packets(cluster, [flow.build_udp() for flow in flows], is_spoofed)

    def count_spoofed_packets():
        return sum(select_values(fetch_metrics(cluster), "counted_packets_total",
                                 counter="wrong_source"))

    assert send_datagrams(banned, banned.get_reverse(), banned) == [NEW, ESTABLISHED, ESTABLISHED]
    assert send_datagrams(*[banned] * 5, is_spoofed=True) == [DENIED] * 5
    traffic = cluster.start_traffic(3, arguments=("--iifname=inside", "--oifname=outside"))
    cluster.run("policy", "add", "banned_ipv4", banned.destination)
    cluster.run("policy", "add", "banned_ipv4", other.destination, "--timeout", 1)
    wait_until(lambda: other.destination not in cluster.run("policy", "show").stdout)
    assert send_datagrams(banned, other) == [DENIED, NEW]
    cluster.run("policy", "delete", "banned_ipv6", "2001:db8:8000::/64")
    finish_traffic(traffic)
    assert send_datagrams(other, is_spoofed=True) == [DENIED]
    wait_until(lambda: count_spoofed_packets() == 6)
    assert "flags timeout" in cluster.run_failing("policy", "add", "own_ipv4", "1.1.1.1",
                                                  "--timeout", 1)

    cluster.run("policy", "add", "banned_ipv4", other.destination, "--timeout", 2)
    os.kill(cluster.get_leader()["pid"], signal.SIGKILL)
    wait_until(lambda: send_datagrams(other) == [NEW])

    cluster.run("policy", "add", "banned_ipv4", other.destination, "--timeout", 2)
    cluster.run("down")
    cluster.run_up()
    wait_until(lambda: send_datagrams(other) == [NEW])
    assert send_datagrams(banned) == [DENIED]
    assert f"{banned.destination} timeout 3" in cluster.run("policy", "show").stdout

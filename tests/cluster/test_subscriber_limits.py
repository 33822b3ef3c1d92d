"""`ct count` and `limit rate` on a real cluster. The simulator tests the bounds of their excess."""

import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import wait_until
from dashboard_page import open_dashboard, wait_for_text
from replay_client import DENIED, ESTABLISHED, NEW, replay_packets
from synthetic_packets import ACK, FIN, RST, SYN, Direction
from test_metrics import fetch_metrics, select_values

LIMIT = 500
POLICY = f"""table inet filter {{
  set connections {{ type ipv6_addr; flags dynamic; }}
  set rates {{ type ipv4_addr; flags dynamic, timeout; timeout 1m; }}
  chain forward {{
    type filter hook forward priority 0; policy drop;
    ct state established accept
    ct state invalid drop
    add @connections {{ ip6 saddr & ffff:ffff:ffff:ffff:: ct count over {LIMIT} }} drop
    update @rates {{ ip saddr limit rate over 1/hour burst 100 packets }} drop
    accept
  }}
}}
"""


class Subscriber:
    """Opens TCP connections from one address, or from many addresses of one /64.

    `send_packets(packets, is_reply)` returns whether each packet is accepted.
    """

    def __init__(self, send_packets, source_format, destination):
        self.send_packets = send_packets
        self.new_flows = (
            Direction(source_format.format(port), destination, port) for port in itertools.count(1)
        )
        self.flows = []

    def open_connections(self, count):
        flows = list(itertools.islice(self.new_flows, count))
        results = self.send_packets([flow.build_tcp(SYN) for flow in flows], False)
        self.flows += itertools.compress(flows, results)
        return sum(results)

    def wait_until_limited(self):
        wait_until(lambda: self.open_connections(1) == 0)

    def send_segments(self, flags, is_reply, count=None, sequence=1, acknowledgement=1):
        directions = [flow.get_reverse() if is_reply else flow for flow in self.flows[:count]]
        packets = [flow.build_tcp(flags, sequence, acknowledgement) for flow in directions]
        assert all(self.send_packets(packets, is_reply))


def start_limited_cluster(start_cluster, path):
    """Returns the cluster, and its function for a Subscriber."""
    path.write_text(POLICY)
    cluster = start_cluster("--policy", path, "--set", "tcp_half_open_timeout_ms=3600000")

    def send_packets(packets, _is_reply):
        verdicts = replay_packets(cluster, packets)
        assert set(verdicts) <= {NEW, ESTABLISHED, DENIED}
        return [verdict != DENIED for verdict in verdicts]

    return cluster, send_packets


def measure_limits(send_packets):
    """Returns how many connections a subscriber has opened when it is first denied."""
    counted = Subscriber(send_packets, "2001:db8:0:1::{:x}", "2001:db8:f::1")
    metered = Subscriber(send_packets, "100.64.0.1", "192.0.2.1")

    def fill_limit(subscriber, count):
        subscriber.open_connections(count)
        subscriber.wait_until_limited()
        return len(subscriber.flows)

    counts = {"burst": fill_limit(metered, 95), "count": fill_limit(counted, LIMIT - 5)}
    counted.send_segments(SYN | ACK, True, sequence=0)
    counted.send_segments(ACK, False)
    counted.send_segments(FIN | ACK, False, 100)
    time.sleep(0.3)
    counts["half-closed"] = fill_limit(counted, 0)
    counted.send_segments(FIN | ACK, True, 100, acknowledgement=2)
    counted.send_segments(ACK, False, 100, sequence=2, acknowledgement=2)
    time.sleep(0.3)
    # Linux removes only a few closed connections from the count for each clock tick.
    deadline = time.monotonic() + 60
    while len(counted.flows) < LIMIT + 95 and time.monotonic() < deadline:
        counted.open_connections(5)
        time.sleep(0.01)
    counts["closed"] = fill_limit(counted, 0)
    return counts


def test_limits_begin_where_the_kernel_begins(start_cluster, tmp_path):
    if os.geteuid() != 0 or not os.path.exists("/dev/net/tun"):
        pytest.skip("requires root and /dev/net/tun")
    path = tmp_path / "limits.nft"
    counts = measure_limits(start_limited_cluster(start_cluster, path)[1])
    command = ["unshare", "--net", sys.executable, "-u", Path(__file__).parent / "kernel_router.py",
               path, "100.64.0.0/10 2001:db8::/48"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as router:

        def send_packet(packet, is_reply):
            print("outside" if is_reply else "inside", packet.hex(), file=router.stdin, flush=True)
            return router.stdout.readline() == "accept\n"

        expected = measure_limits(
            lambda packets, is_reply: [send_packet(packet, is_reply) for packet in packets])
    print(counts, expected)
    assert expected == {"burst": 100, "count": LIMIT, "half-closed": LIMIT, "closed": LIMIT + 100}
    assert all(count <= counts[name] <= count + 20 for name, count in expected.items())


def test_limits_hold_through_a_pause_a_crash_and_a_policy_load(start_cluster, tmp_path, browser):
    path = tmp_path / "limits.nft"
    cluster, send_packets = start_limited_cluster(start_cluster, path)
    counted = Subscriber(send_packets, "2001:db8:0:1::{:x}", "2001:db8:f::1")
    neighbor = Subscriber(send_packets, "2001:db8:0:2::{:x}", "2001:db8:f::1")
    metered = Subscriber(send_packets, "100.64.0.1", "192.0.2.1")
    assert counted.open_connections(LIMIT) == LIMIT
    assert neighbor.open_connections(LIMIT - 10) == LIMIT - 10
    assert metered.open_connections(100) == 100

    def check_limits():
        counted.wait_until_limited()
        metered.wait_until_limited()
        assert len(counted.flows) <= 1.1 * LIMIT and len(metered.flows) <= 120
        assert neighbor.open_connections(1) == 1

    def find_limited_subscribers():
        health = cluster.get_status()["health"]
        counted.open_connections(1)
        return health["limited_subscriber_count"] == 2 and [
            rate["address"] for rate in health["limited_subscribers"] if ":" in rate["address"]
        ]

    check_limits()
    assert wait_until(find_limited_subscribers) == ["2001:db8:0:1::/64 @connections"]
    wait_until(lambda: "limited subscribers: 2" in cluster.run("status").stdout)
    wait_until(lambda: select_values(fetch_metrics(cluster, cluster.get_controller_endpoint()),
                                     "limited_subscribers") == [2])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#limit-panel", "2 at a limit")

    for card_id, fault in ((1, signal.SIGSTOP), (2, signal.SIGKILL)):
        pid = cluster.get_member(card_id)["pid"]
        os.kill(pid, fault)
        wait_until(lambda: cluster.get_member(card_id)["state"] != "active")
        wait_until(lambda: cluster.get_status()["degraded_partition_count"] == 0)
        check_limits()
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
            wait_until(lambda: cluster.get_member(card_id)["state"] == "active")
            cluster.wait_until_balanced()
            check_limits()

    path.write_text(POLICY.replace("ct state invalid drop", "ct state invalid counter drop"))
    cluster.run("policy", "load", path)
    check_limits()
    metered.send_segments(SYN | ACK, True, sequence=0)

    counted.send_segments(RST | ACK, True, len(counted.flows) - LIMIT + 50, sequence=0)
    time.sleep(0.3)
    assert counted.open_connections(50) == 50

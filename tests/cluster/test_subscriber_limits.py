"""`ct count` and `limit rate` on a real cluster. The simulator tests the bounds of their excess."""

import itertools
import os
import signal
import time

from cluster import wait_until
from dashboard_page import open_dashboard, wait_for_text
from replay_client import DENIED, ESTABLISHED, NEW, replay_packets
from synthetic_packets import ACK, RST, SYN, Direction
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
    """Opens TCP connections from one address, or from many addresses of one /64."""

    def __init__(self, cluster, source_format, destination):
        self.cluster = cluster
        self.new_flows = (
            Direction(source_format.format(port), destination, port) for port in itertools.count(1)
        )
        self.flows = []

    def open_connections(self, count):
        flows = list(itertools.islice(self.new_flows, count))
        verdicts = replay_packets(self.cluster, [flow.build_tcp(SYN) for flow in flows])
        assert set(verdicts) <= {NEW, DENIED}
        self.flows += [flow for flow, verdict in zip(flows, verdicts) if verdict == NEW]
        return verdicts.count(NEW)

    def wait_until_limited(self):
        wait_until(lambda: self.open_connections(1) == 0)

    def send_replies(self, flags, count=None):
        packets = [flow.get_reverse().build_tcp(flags, 0, 1) for flow in self.flows[:count]]
        return set(replay_packets(self.cluster, packets))


def test_limits_hold_through_a_pause_a_crash_and_a_policy_load(start_cluster, tmp_path, browser):
    path = tmp_path / "limits.nft"
    path.write_text(POLICY)
    cluster = start_cluster("--service-cards=4", "--policy", path,
                            "--set", "tcp_half_open_timeout_ms=3600000")
    counted = Subscriber(cluster, "2001:db8:0:1::{:x}", "2001:db8:f::1")
    neighbor = Subscriber(cluster, "2001:db8:0:2::{:x}", "2001:db8:f::1")
    metered = Subscriber(cluster, "100.64.0.1", "192.0.2.1")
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
    assert metered.send_replies(SYN | ACK) == {ESTABLISHED}

    counted.send_replies(RST | ACK, len(counted.flows) - LIMIT + 50)
    time.sleep(0.3)
    assert counted.open_connections(50) == 50

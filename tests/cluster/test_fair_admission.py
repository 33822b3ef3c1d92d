"""Who is refused when room is short."""

import os
import signal

import pytest

from cluster import wait_until
from replay_client import ESTABLISHED, replay_packets
from synthetic_packets import Direction
from test_overload import SETTINGS

CAPACITY = 100_000


def open_flows(cluster, flows):
    """Opens 40,000 UDP flows a second, each answered at once. Returns how many were admitted."""
    packets = [side.build_udp() for flow in flows for side in (flow, flow.get_reverse())]
    times_s = [index / 80_000 for index in range(len(packets))]
    return replay_packets(cluster, packets, "--speed=1", times_s=times_s).count(ESTABLISHED)


@pytest.mark.parametrize("heavy_source, light_source, destination", [
    ("100.64.0.1", "100.64.0.2", "203.0.113.1"),
    ("2001:db8:1000:1::{:x}", "2001:db8:1000:2::1", "2001:db8:2000::1"),
])
def test_source_that_fills_the_table_locks_out_only_itself(
    start_cluster, heavy_source, light_source, destination
):
    cluster = start_cluster("--capacity", CAPACITY, *SETTINGS,
                            "--set=udp_replied_timeout_ms=600000")

    def open_heavy_flows(count, first_port):
        return open_flows(cluster, [
            Direction(heavy_source.format(index % 1000), destination, 1024 + index % 50_000,
                      first_port + index // 50_000)
            for index in range(count)
        ])

    def check_admission(port):
        heavy_count = open_heavy_flows(5000, port)
        flows = [Direction(light_source, destination, 1024 + index, port) for index in range(20)]
        assert open_flows(cluster, flows) == 20
        assert heavy_count < 2500

    assert open_heavy_flows(152_000, 5000) >= CAPACITY
    check_admission(6000)
    cluster.run("card", "set-weight", 4, 1.1)
    cluster.wait_until_balanced()
    check_admission(7000)
    os.kill(cluster.get_member(1)["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_member(1)["state"] == "dead")
    cluster.wait_until_balanced()
    check_admission(8000)


def test_card_of_low_weight_holds_only_its_share_of_a_flood(start_cluster):
    cluster = start_cluster("--service-cards=5", "--capacity=200k", *SETTINGS)
    cluster.run("card", "set-weight", 1, 0.1)
    cluster.wait_until_balanced()
    cluster.run("generate", "--connections=0", "--packet-rate=0", "--syn-flood-rate=40k",
                "--duration=4")
    status = cluster.get_status()
    assert status["connection_count"] > 50_000
    share = status["connection_count"] * 0.1 / 4.1
    assert status["service_cards"][0]["owned_record_count"] <= 1.15 * share

"""Floods, full tables, hot connections and the balance of records."""

import ipaddress
import os
import re
import signal
import statistics
import time
from collections import Counter

import pytest

from cluster import finish_traffic, wait_until
from synthetic_packets import ACK, SYN, Direction, pack_capture

# No failover may begin on a loaded machine, and no half-open record may expire during a test.
SETTINGS = [
    f"--set={assignment}"
    for assignment in (
        "suspicion_timeout_ms=1000", "lease_duration_ms=500", "max_hold_ms=3000",
        "heartbeat_timeout_ms=3000",
        "tcp_half_open_timeout_ms=600000", "udp_unreplied_timeout_ms=600000",
    )
]
FLOOD_CAPACITY = 200_000


def make_flow(index, destination_port=443):
    """Each index has its own source and destination, so no address is heavy."""
    addresses = (str(ipaddress.ip_address(base) + index) for base in ("100.64.0.1", "16.0.0.1"))
    return Direction(*addresses, destination_port=destination_port)


def replay_packets(cluster, packets):
    """Returns the (verdict, reason) of each packet."""
    path = cluster.directory / "packets.pcap"
    path.write_bytes(pack_capture(packets))
    lines = cluster.run("replay", path).stdout.splitlines()
    return [tuple(line.split("\t")[1:3]) for line in lines]


def sum_verdict_counts(cards):
    counts = Counter()
    for card in cards:
        for action, reason_counts in card["verdict_counts"].items():
            counts += {(action, reason): count for reason, count in reason_counts.items()}
    return counts


def assert_even_records(cluster):
    cards = cluster.wait_until_balanced()["service_cards"]
    owned_counts = [card["owned_record_count"] for card in cards]
    held_counts = [card["owned_record_count"] + card["replica_record_count"] for card in cards]
    for counts in (owned_counts, held_counts):
        assert 0 < max(counts) <= 1.15 * statistics.mean(counts)


def start_flood(cluster, *arguments):
    """Returns the generator's process once the flood has reached the quota."""
    generator = cluster.start(
        "generate", "--json", "--connections=5k", "--packet-rate=20k", "--connection-rate=1k",
        "--syn-flood-rate=40k", "--duration=150", *arguments,
    )
    wait_for_flood_refusals(cluster)
    return generator


def wait_for_flood_refusals(cluster):
    def count_refusals():
        counts = sum_verdict_counts(cluster.get_status()["interface_cards"])
        return counts["refused", "unconfirmed_quota"]

    initial_count = count_refusals()
    wait_until(lambda: count_refusals() > initial_count + 40_000)


def finish_flood(cluster, generator):
    wait_for_flood_refusals(cluster)
    generator.send_signal(signal.SIGINT)
    report = finish_traffic(generator)
    assert report["refused_saved_packet_count"] == 0
    new_connection_count = report["saved_connections_per_second"] * report["duration_s"]
    assert report["refused_connection_count"] <= new_connection_count / 1000
    return report


@pytest.mark.parametrize(
    "flood_argument",
    ["--flood-kind=spoofed", "--flood-kind=few-sources", "--flood-kind=udp",
     "--flood-ipv6-fraction=1"],
)
def test_flood_is_refused_near_the_quota_and_counted_exactly(start_cluster, flood_argument):
    cluster = start_cluster("--capacity", FLOOD_CAPACITY, *SETTINGS)
    report = finish_flood(cluster, start_flood(cluster, flood_argument))

    status = cluster.get_status()
    gauges = [card["gauges"] for card in status["service_cards"]]
    unconfirmed_count = sum(gauge["unconfirmed_record_count"] for gauge in gauges)
    assert FLOOD_CAPACITY / 4 < unconfirmed_count <= FLOOD_CAPACITY / 3

    outcomes = ("accepted", "dropped", "refused")
    assert report["sent_packet_count"] == sum(report[f"{name}_packet_count"] for name in outcomes)
    client_counts = {
        tuple(name.split("/")): count for name, count in report["verdict_counts"].items()
    }
    assert sum(client_counts.values()) == report["sent_packet_count"]
    assert sum_verdict_counts(status["interface_cards"]) == client_counts
    assert sum_verdict_counts(status["service_cards"]) == client_counts


@pytest.mark.parametrize("change", ["add", "kill", "remove"])
def test_flood_spares_other_connections_while_cards_change(start_cluster, change):
    cluster = start_cluster("--capacity", FLOOD_CAPACITY, *SETTINGS)
    generator = start_flood(cluster)
    card = cluster.get_status()["service_cards"][0]
    if change == "kill":
        os.kill(card["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_member(card["id"])["state"] == "dead")
    else:
        cluster.run("card", *(["add"] if change == "add" else ["remove", card["id"]]))
    cluster.wait_until_balanced()
    finish_flood(cluster, generator)


def test_flood_spares_saved_connections_to_its_destination(start_cluster):
    cluster = start_cluster("--capacity", FLOOD_CAPACITY, *SETTINGS)
    flows = [Direction(f"100.64.0.{index}", "198.51.100.1", destination_port=443)
             for index in range(1, 201)]
    packets = [flow.build_udp() for flow in flows]
    replay_packets(cluster, packets + [flow.get_reverse().build_udp() for flow in flows])
    generator = start_flood(cluster, "--flood-kind=udp")
    assert set(replay_packets(cluster, packets)) == {("accept", "established")}
    # The new owner cannot answer the first packet of a record on its steady path.
    os.kill(cluster.get_member(1)["pid"], signal.SIGKILL)
    wait_for_flood_refusals(cluster)
    assert set(replay_packets(cluster, packets)) == {("accept", "established")}
    finish_flood(cluster, generator)


def test_flood_records_expire_while_a_card_keeps_failing(start_cluster):
    cluster = start_cluster("--capacity", FLOOD_CAPACITY, *SETTINGS)
    cluster.run("generate", "--connections=0", "--packet-rate=0", "--syn-flood-rate=10k",
                "--duration=1")
    assert cluster.get_member(1)["owned_record_count"] > 0
    cluster.run("settings", "set", "tcp_half_open_timeout_ms=8000")

    def count_records_after_failover():
        os.kill(cluster.get_member(1)["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_member(1)["state"] == "dead")
        cluster.run("restart", "--crashed")
        return cluster.wait_until_balanced()["connection_count"]

    wait_until(lambda: count_records_after_failover() == 0)
    assert cluster.get_status()["lost_partition_count"] == 0


@pytest.fixture
def small_card_cluster(start_cluster):
    """Card 1 holds 200 records. It fills as the owner of some flows and the replica of others."""
    cluster = start_cluster(*SETTINGS)
    (config_path,) = cluster.directory.rglob("service-card-1.toml")
    config_text = re.sub(r"record_limit = .*", "record_limit = 200", config_path.read_text())
    config_path.write_text(config_text)
    cluster.run("card", "restart", 1)
    assert cluster.get_member(1)["record_limit"] == 200
    return cluster


def fill_small_card(cluster, reason):
    """Returns a flow whose SYN was refused for `reason`."""
    flows = [make_flow(index) for index in range(1000, 3000)]
    verdicts = replay_packets(cluster, [flow.build_tcp(SYN, 100) for flow in flows])
    assert set(verdicts) == {
        ("accept", "new"), ("refused", "table_full"), ("refused", "replica_full"),
    }
    return [flow for flow, verdict in zip(flows, verdicts) if verdict == ("refused", reason)][-1]


@pytest.mark.parametrize("reason", ["table_full", "replica_full"])
def test_full_table_refuses_only_new_connections_until_expiry(small_card_cluster, reason):
    cluster = small_card_cluster
    established_flows = [make_flow(index) for index in range(50)]
    data_packets = [flow.build_tcp(ACK, 101, 501) for flow in established_flows]
    replay_packets(cluster, [flow.build_tcp(SYN, 100) for flow in established_flows])
    replay_packets(
        cluster, [flow.get_reverse().build_tcp(SYN | ACK, 500, 101) for flow in established_flows]
    )
    replay_packets(cluster, data_packets)

    syn = fill_small_card(cluster, reason).build_tcp(SYN, 100)
    status = cluster.get_status()
    assert set(replay_packets(cluster, data_packets)) == {("accept", "established")}
    assert replay_packets(cluster, [syn]) == [("refused", reason)]
    final_status = cluster.get_status()
    assert final_status["connection_count"] == status["connection_count"]
    counts, final_counts = (
        sum_verdict_counts(item["service_cards"]) for item in (status, final_status)
    )
    assert final_counts - counts == {("accept", "established"): 50, ("refused", reason): 1}

    cluster.run("settings", "set", "tcp_half_open_timeout_ms=3500")
    wait_until(lambda: replay_packets(cluster, [syn]) == [("accept", "new")])
    assert set(replay_packets(cluster, data_packets)) == {("accept", "established")}


def test_full_table_evicts_nothing_and_listing_refreshes_nothing(small_card_cluster):
    cluster = small_card_cluster
    timeout_s = 10
    cluster.run("settings", "set", f"udp_replied_timeout_ms={1000 * timeout_s}")
    active_flows = [make_flow(index, 5001) for index in range(50)]
    idle_flows = [make_flow(index, 5002) for index in range(50, 100)]
    start_time = time.monotonic()
    replay_packets(cluster, [
        direction.build_udp()
        for flow in active_flows + idle_flows for direction in (flow, flow.get_reverse())
    ])
    fill_small_card(cluster, "table_full")

    def count_idle_flows():
        replies = [flow.get_reverse().build_udp() for flow in active_flows]
        assert set(replay_packets(cluster, replies)) == {("accept", "established")}
        count = cluster.run("conntrack", "-L", "-p", "udp", "--dport", 5002).stdout.count("\n")
        assert count == len(idle_flows) or time.monotonic() - start_time >= timeout_s
        return count

    wait_until(lambda: count_idle_flows() == 0)


@pytest.mark.parametrize("virtual_node_count", [1, 4])
def test_few_virtual_nodes_keep_records_even(start_cluster, virtual_node_count):
    cluster = start_cluster("--virtual-nodes", virtual_node_count, *SETTINGS)
    finish_traffic(cluster.start_traffic(0.5))
    assert_even_records(cluster)
    cluster.run("card", "add")
    assert_even_records(cluster)
    cluster.run("card", "remove", 2)
    assert_even_records(cluster)


def test_tuples_that_differ_in_one_port_spread_evenly(start_cluster):
    cluster = start_cluster(*SETTINGS)
    packets = [make_flow(0)._replace(source_port=port).build_udp() for port in range(0, 65536, 4)]
    assert set(replay_packets(cluster, packets)) == {("accept", "new")}
    assert_even_records(cluster)


def test_status_names_a_connection_too_hot_for_any_placement(start_cluster):
    cluster = start_cluster(*SETTINGS)
    generator = cluster.start(
        "generate", "--json", "--connections=1k", "--packet-rate=100k", "--duration=150",
        "--hot-connections=1", "--hot-fraction=0.7", "--ipv6-fraction=0", "--workers=1",
    )
    (hot,) = wait_until(lambda: cluster.get_status()["unplaceable_connections"])
    assert re.fullmatch(r"[\d.:]+ <-> [\d.:]+ protocol=(6|17) zone=0", hot["connection"])
    wait_until(lambda: f"connection {hot['connection']} on" in cluster.run("status").stdout)
    generator.send_signal(signal.SIGINT)
    finish_traffic(generator)
    wait_until(lambda: not cluster.get_status()["unplaceable_connections"])

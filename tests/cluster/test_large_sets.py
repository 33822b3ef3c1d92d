"""Block lists that exceed the size of a log entry, and changes of single elements."""

import pytest

from replay_client import DENIED, ESTABLISHED, NEW, replay_packets
from synthetic_packets import Direction

RULES = """chain forward {
    type filter hook forward priority 0; policy drop;
    ct state established accept
    ip daddr @blocked drop
    ip saddr 100.64.0.0/10 udp dport != @ports accept
}
"""


def write_policy(directory, prefix_count):
    """Blocks 10.0.0.0/31, 10.0.0.4/31 and so on."""
    hosts = range(0, 4 * prefix_count, 4)
    prefixes = "".join(f"10.{host >> 16}.{host >> 8 & 255}.{host & 255}/31,\n" for host in hosts)
    (directory / "feed.nft").write_text("elements = {\n" + prefixes + "}\n")
    path = directory / "policy.nft"
    path.write_text(
        'table inet filter {\nset blocked { type ipv4_addr; flags interval; include "feed.nft"; }\n'
        "set ports { type inet_service; }\n" + RULES + "}\n"
    )
    return path


def send_datagrams(cluster, *destinations):
    packets = [Direction("100.64.0.1", address).build_udp() for address in destinations]
    return replay_packets(cluster, packets)


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_million_prefixes_and_their_changes_survive_a_restart(start_cluster, tmp_path, store):
    cluster = start_cluster("--metadata-store", store, "--service-cards", 3)
    cluster.run("policy", "load", write_policy(tmp_path, 1_000_000))
    assert send_datagrams(cluster, "10.0.0.1", "10.61.8.253", "10.61.9.0") == [DENIED, DENIED, NEW]
    cluster.run("policy", "add", "blocked", "10.30.0.0/16")
    cluster.run("policy", "delete", "inet filter blocked", "10.0.0.1")
    cluster.run("down")
    cluster.run_up("--service-cards", 3)
    assert send_datagrams(cluster, "10.30.0.2", "10.61.8.253", "10.0.0.1") == [DENIED, DENIED, NEW]
    assert cluster.run("policy", "show").stdout.count("/31,") == 1_000_000 - 16_384 - 2


def test_added_element_ends_only_its_connections_on_old_and_new_cards(start_cluster, tmp_path):
    cluster = start_cluster("--policy", write_policy(tmp_path, 100_000), "--transport", "udp")
    servers = [f"192.0.2.{host}" for host in range(100)]
    assert send_datagrams(cluster, *servers) == [NEW] * 100
    cluster.run("card", "add")
    commands = [cluster.start("policy", "add", "blocked", server) for server in servers[:8]]
    assert [command.wait() for command in commands] == [0] * 8
    path = tmp_path / "elements.txt"
    path.write_text("192.0.2.0/24\n192.0.2.999\n")
    assert "line 2" in cluster.run_failing("policy", "add", "blocked", "--file", path)
    cluster.run("policy", "delete", "blocked", "192.0.2.0/24")
    replies = [Direction("100.64.0.1", server).get_reverse().build_udp() for server in servers]
    assert replay_packets(cluster, replies) == [DENIED] * 8 + [ESTABLISHED] * 92
    assert send_datagrams(cluster, *(f"10.1.{host}.0" for host in range(100))) == [DENIED] * 100
    cluster.run("policy", "add", "ports", "https")
    assert replay_packets(cluster, replies) == [DENIED] * 100

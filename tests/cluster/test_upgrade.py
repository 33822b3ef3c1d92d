"""Cluster directories of earlier releases.

releases/VERSION has the host.json, metadata.db and, from 0.3.0, started-generation that `up`,
`settings set` and `down` of that release wrote. Never regenerate them with a later release.
0.3.0-devices also has the files of stop_old_release().
"""

import json
import shutil
from pathlib import Path

import pytest

from cluster import EXECUTABLE, finish_traffic
from replay_client import DENIED, ESTABLISHED, NEW, UNKNOWN, replay_packets
from synthetic_packets import ACK, SYN
from test_devices import ESTABLISHED_RULE, LAN_TO_WAN, load_rules, make_flows

RELEASES_DIRECTORY = Path(__file__).parent / "releases"


def copy_release(version, cluster):
    shutil.copytree(RELEASES_DIRECTORY / version, cluster.directory)
    cluster.directory.chmod(0o700)


def check_policy_and_settings(cluster):
    assert "tcp dport 8443 accept" in cluster.run("policy", "show").stdout
    settings = cluster.run("settings", "show").stdout.split()
    assert {"udp_replied_timeout_ms=77000", "unconfirmed_quota_percent=21"} <= set(settings)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
@pytest.mark.parametrize("moves_to_etcd", [False, True])
def test_directory_of_an_earlier_release_keeps_its_policy_and_settings(
        namespace_prefix, create_cluster, version, moves_to_etcd):
    cluster = create_cluster(namespace_prefix)  # Parallel tests would share the stored ports.
    copy_release(version, cluster)
    if moves_to_etcd:
        cluster.run("init", "--force", "--metadata-store=etcd")
    cluster.run_up()
    check_policy_and_settings(cluster)
    assert len(cluster.get_status()["controllers"]) == (3 if moves_to_etcd else 1)
    assert len({member["id"] for member in cluster.get_members()}) == (9 if moves_to_etcd else 7)


def test_store_stays_if_its_policy_would_not_load_again(create_cluster):
    """The policy of 0.3.0-lenient has `accept }`, which that release accepted."""
    cluster = create_cluster()
    copy_release("0.3.0-lenient", cluster)
    assert "--policy" in cluster.run_failing("init", "--force", "--metadata-store=etcd")
    cluster.run_up()
    assert "tcp dport 8443 accept" in cluster.run("policy", "show").stdout


def test_single_host_of_an_earlier_release_needs_no_init(namespace_prefix, create_cluster):
    cluster = create_cluster(namespace_prefix)
    copy_release("0.3.0", cluster)
    key_path = cluster.directory / "cluster.key"
    cluster.run("key", "generate", key_path)
    key_path.with_suffix(".key.unused").unlink()
    cluster.run_up("--host=edge1", "--address=192.0.2.1")
    check_policy_and_settings(cluster)


def stop_old_release(cluster, flows):
    """Opens a TCP and a UDP connection for each flow, lists them, and stops the cluster."""
    cluster.run("up", "--host=edge1", "--service-cards=3", "--interface-cards=2", "--capacity=1M")
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "lan" oifname "wan" accept')
    packets = [packet for flow in flows for packet in (
        flow.build_tcp(SYN, 100), flow.get_reverse().build_tcp(SYN | ACK, 200, 101),
        flow.build_tcp(ACK, 101, 201), flow.build_udp(), flow.get_reverse().build_udp())]
    assert set(replay_packets(cluster, packets, *LAN_TO_WAN)) == {NEW, ESTABLISHED}
    (cluster.directory / "policy.nft").write_text(cluster.run("policy", "show").stdout)
    (cluster.directory / "connections.txt").write_text(cluster.run("conntrack", "-L").stdout)
    cluster.run("down", "--no-wait")


def test_stop_and_load_keeps_the_connections_under_device_rules(
        namespace_prefix, create_cluster, request):
    """The steps of docs/cutover.md, from the stored files of 0.3.0 or from --old-executable."""
    cluster = create_cluster(namespace_prefix)
    flows = make_flows(5001, count=4)
    if old_executable := request.config.getoption("--old-executable"):
        cluster.executable = old_executable
        stop_old_release(cluster, flows)
        cluster.executable = EXECUTABLE
    else:
        copy_release("0.3.0-devices", cluster)
    listing = cluster.directory / "connections.txt"
    dry_run = ("conntrack", "--load-file", listing, "--dry-run",
               "--policy", cluster.directory / "policy.nft")
    if "iifname" not in listing.read_text():
        assert "--iifname" in cluster.run_failing(*dry_run)
    cluster.run(*dry_run, *LAN_TO_WAN)

    cluster.run_up()
    replies = [packet for flow in flows for packet in (
        flow.get_reverse().build_tcp(ACK, 201, 101), flow.get_reverse().build_udp())]

    def send_replies():
        return set(replay_packets(cluster, replies, *LAN_TO_WAN))

    assert all(verdict.startswith("drop") for verdict in send_replies())
    cluster.run("conntrack", "--load-file", listing, *LAN_TO_WAN)
    assert send_replies() == {ESTABLISHED}
    # The records have their devices, so a later policy can tell them apart.
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "lan" accept')
    assert send_replies() == {ESTABLISHED}
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "dmz" accept')
    assert send_replies() <= {DENIED, UNKNOWN}


def test_cluster_of_another_wire_version_gets_no_new_process(cluster):
    pids = cluster.get_pids()
    state = cluster.get_host_state()
    del state["wire_version"]  # As in release 0.1.0.
    (cluster.directory / "host.json").write_text(json.dumps(state))

    for command in ("restart --rolling", "restart --crashed", "card restart 1", "card add"):
        assert "transport version 1" in cluster.run_failing(*command.split())
    assert cluster.get_pids() == pids

    cluster.run("down")
    cluster.run_up()
    cluster.run("card", "add")
    finish_traffic(cluster.start_traffic(0.5))

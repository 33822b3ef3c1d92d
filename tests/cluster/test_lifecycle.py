"""up, down, status, policy and settings."""

import os
import signal
import socket
import stat
import subprocess
from pathlib import Path

import pytest

from cluster import finish_traffic, is_process_running, wait_until

POLICY = """table inet filter {
  chain forward {
    type filter hook forward priority 0; policy drop;
    tcp dport 22 accept
  }
}
"""


def write_policy(directory, text=POLICY):
    path = directory / "policy.nft"
    path.write_text(text)
    return path


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_cluster_serves_and_holds_two_copies(start_cluster, transport):
    cluster = start_cluster("--transport", transport)
    finish_traffic(cluster.start_traffic(1))
    status = cluster.wait_until_balanced()
    cards = status["service_cards"]
    assert status["connection_count"] >= 20_000
    assert sum(card["owned_record_count"] for card in cards) == status["connection_count"]
    assert sum(card["replica_record_count"] for card in cards) >= 20_000
    assert all(card["packet_count"] and card["busy_seconds"] for card in cards)
    assert {member["pid"] for member in cluster.get_members()} == set(cluster.get_pids().values())
    assert "controller (leader)" in cluster.run("status").stdout


def test_cards_share_one_address_layout_and_have_their_own_command_lines(cluster):
    first_mappings = set()
    for name, pid in cluster.get_pids().items():
        if "card" in name:
            first_mappings.add(Path(f"/proc/{pid}/maps").read_text().split()[0])
            assert f"/{name}.toml\0" in Path(f"/proc/{pid}/cmdline").read_text()
            assert os.getpgid(pid) == pid
    assert len(first_mappings) == 1


def test_directory_is_private(cluster):
    for path in [cluster.directory, *cluster.directory.rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_down_stops_paused_processes(cluster):
    pids = cluster.get_pids().values()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.run("down")
    assert not any(map(is_process_running, pids))
    assert "no cluster is running" in cluster.run_failing("status")
    assert "stopped 0" in cluster.run("down").stdout


def test_down_does_not_signal_a_reused_pid(cluster):
    pid_path = cluster.directory / "processes/service-card-1.pid"
    start_stamp = pid_path.read_text().split()[1]
    cluster.run("down")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        pid_path.write_text(f"{other_process.pid}\n{start_stamp}\n")
        cluster.run("down")
        assert other_process.poll() is None


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_down_then_up_keeps_policy_and_settings(start_cluster, tmp_path, store):
    cluster = start_cluster("--metadata-store", store)
    cluster.run("policy", "load", write_policy(tmp_path))
    cluster.run("settings", "set", "dns_timeout_ms=12000", "udp_port_5060_timeout_ms=90000")
    settings = cluster.run_json("settings", "show")
    cluster.run("down")
    cluster.run_up("--service-cards", 3)
    assert cluster.run("policy", "show").stdout == POLICY
    assert cluster.run_json("settings", "show") == settings
    assert "udp_port_5060_timeout_ms=90000" in cluster.run("settings", "show").stdout
    assert len(cluster.get_status()["service_cards"]) == 3


def test_directory_switches_between_metadata_stores(start_cluster, tmp_path):
    cluster = start_cluster("--metadata-store", "etcd", "--policy", write_policy(tmp_path))
    for store in ("sqlite", "etcd"):
        cluster.run("down")
        assert "other metadata store" in cluster.run_up("--metadata-store", store).stderr
        assert (cluster.run("policy", "show").stdout == POLICY) == (store == "etcd")


def test_up_options_replace_stored_values_only_once(cluster, tmp_path):
    cluster.run("down")
    cluster.run_up("--policy", write_policy(tmp_path), "--virtual-nodes", 8)
    assert cluster.run("policy", "show").stdout == POLICY
    assert cluster.run_json("settings", "show")["virtual_node_count"] == 8
    cluster.run("policy", "load", write_policy(tmp_path, POLICY.replace("22", "80")))
    cluster.run("card", "restart", cluster.get_leader()["id"])
    assert "dport 80" in cluster.run("policy", "show").stdout


def test_clusters_start_concurrently(create_cluster):
    clusters = [create_cluster() for _ in range(3)]
    arguments = ("up", "--service-cards", 3, "--interface-cards", 1, "--capacity", "10k")
    launchers = [cluster.start(*arguments) for cluster in [*clusters, clusters[0]]]
    errors = [launcher.communicate()[1] for launcher in launchers]
    assert sorted(launcher.returncode for launcher in launchers) == [0, 0, 0, 1]
    assert "already running" in errors[0] + errors[3]
    assert all(len(cluster.get_members()) == 5 for cluster in clusters)


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--capacity", "900G"], "too little memory"),
        (["--capacity", "many"], "many"),
        (["--service-cards", 2], "at least 3"),
        (["--interface-cards", 0], "at least 1"),
        (["--virtual-nodes", 0], "virtual_node_count=0"),
        (["--set", "max_hold_ms=1"], "max_hold_ms=1"),
        (["--policy", "missing.nft"], "missing.nft"),
        (["--service-cpus", 100_000], "not available"),
        (["--mtu", 100], "--mtu"),
    ],
)
def test_up_rejects_invalid_options(create_cluster, arguments, message):
    cluster = create_cluster()
    assert message in cluster.run_failing("up", *arguments)
    assert not cluster.directory.exists()


@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_up_reports_a_port_in_use(create_cluster, socket_type):
    with socket.socket(type=socket_type) as other_socket:
        other_socket.bind(("127.0.0.1", 0))
        port = other_socket.getsockname()[1]
        errors = create_cluster().run_failing("up", "--port", port)
    assert f"port={port} of address=127.0.0.1 is in use" in errors


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_failed_up_leaves_no_process(create_cluster, is_interrupted):
    cluster = create_cluster()
    launcher = cluster.start(
        "up", "--service-cards", 3, "--interface-cards", 1, "--total-service-cards", 4
    )
    wait_until((cluster.directory / "client.toml").exists)
    pids = cluster.get_pids()
    if is_interrupted:
        launcher.send_signal(signal.SIGINT)
    else:
        os.kill(pids["service-card-2"], signal.SIGKILL)
    message = "interrupted" if is_interrupted else "service-card-2 exited"
    assert message in launcher.communicate()[1]
    assert not any(map(is_process_running, pids.values()))
    assert "no cluster is running" in cluster.run_failing("status")


def test_invalid_policy_changes_nothing(cluster, create_cluster, tmp_path):
    policy = cluster.run("policy", "show").stdout
    path = write_policy(tmp_path, POLICY.replace("accept", "masquerade"))
    assert "line 4" in cluster.run_failing("policy", "load", path)
    assert "line 4" in create_cluster().run_failing("policy", "check", path)
    assert "line 4" in create_cluster().run_failing("up", "--policy", path)
    path = write_policy(tmp_path, "#" * 2_000_000)
    assert "exceeds the limit" in cluster.run_failing("policy", "load", path)
    assert cluster.run("policy", "show").stdout == policy


def test_invalid_setting_changes_nothing(cluster):
    settings = cluster.run_json("settings", "show")
    for assignment in ["colour=1", "max_hold_ms=x", "max_hold_ms=1", "max_hold_ms"]:
        errors = cluster.run_failing("settings", "set", "dns_timeout_ms=12000", assignment)
        assert assignment.split("=")[0] in errors
    assert cluster.run_json("settings", "show") == settings

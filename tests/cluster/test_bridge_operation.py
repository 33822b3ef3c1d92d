"""What an operator sees of a bridge, and how it follows its links and its cluster."""

import re
import shutil
import subprocess

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import can_ping, read_log_until, start_bridge, stop_bridge
from cluster import REPOSITORY_DIRECTORY, wait_until
from driver.bridge_topology import SERVER_ADDRESSES, SUBSCRIBER_ADDRESSES
from test_metrics import check_documented_names, get_monitoring_token, select_values

on_one_backend = pytest.mark.parametrize("backend", ["socket"])


def fetch_metrics(cluster):
    """The controller listens in the firewall's network namespace."""
    return subprocess.check_output(
        [*cluster.command_prefix, "curl", "-sSf", "--noproxy", "*", "--oauth2-bearer",
         get_monitoring_token(cluster), f"http://{cluster.get_controller_endpoint()}/metrics"],
        text=True,
    )


def wait_for_state(cluster, state):
    """Returns the report of the only bridge."""

    def get_report():
        reports = cluster.get_status()["bridges"]
        return [report["state"] for report in reports] == [state] and reports[0]

    return wait_until(get_report)


def wait_for_carriers(topology, *expected):
    """Waits until the subscriber and the server do, or do not, have a carrier."""
    wait_until(lambda: expected == tuple(
        "LOWER_UP" in host.run("ip", "link", "show", "eth0").stdout
        for host in (topology.subscriber, topology.server)
    ))


def test_status_and_metrics_have_live_counters(backend, topology, cluster):
    bridge = start_bridge(cluster)
    report = wait_for_state(cluster, "forwarding")
    assert (report["pid"], report["backend"]) == (bridge.pid, backend)
    topology.subscriber.run("ping", "-c50", "-i0.002", "-w30", SERVER_ADDRESSES[4])
    topology.server.run("ping", "-c7", "-i0.002", "-W0.1", SUBSCRIBER_ADDRESSES[4], check=False)

    def count_frames(**labels):
        return sum(select_values(fetch_metrics(cluster), "bridge_frames_total", **labels))

    wait_until(lambda: count_frames(device="outside", outcome="dropped") == 7)
    assert count_frames(device="inside", outcome="forwarded") >= 50
    text = fetch_metrics(cluster)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    check_documented_names(text, r"flowring_bridge_\w+")
    [row] = [line.split() for line in cluster.run("status").stdout.splitlines()
             if " outside " in line]
    assert row[:5] + row[6:] == [
        report["name"], "forwarding", str(bridge.pid), "outside", "up", "7", "0"
    ]

    topology.server.configure("link set eth0 down")
    assert "'outside' is down" in wait_for_state(cluster, "link_down")["failure_reason"]
    wait_for_carriers(topology, True, False)
    stop_bridge(bridge)
    assert cluster.get_status()["bridges"] == []


@on_one_backend
def test_killed_bridge_is_missing_until_forgotten(cluster):
    bridge = start_bridge(cluster, "--name", "edge")
    wait_for_state(cluster, "forwarding")
    bridge.kill()
    wait_for_state(cluster, "missing")
    assert "bridge edge: no report for" in cluster.run("status").stdout
    assert select_values(fetch_metrics(cluster), "bridge_up", bridge="edge") == [0]
    assert "no bridge has the name" in cluster.run_failing("forget-bridge", "other")
    cluster.run("forget-bridge", "edge")
    assert cluster.get_status()["bridges"] == []


def test_link_state_follows_the_other_link_and_the_cluster(topology, cluster):
    bridge = start_bridge(cluster, "--propagate-link-state")
    wait_for_state(cluster, "forwarding")
    topology.server.configure("link set eth0 down")
    wait_for_carriers(topology, False, False)
    links = [device["link"] for device in wait_for_state(cluster, "link_down")["devices"]]
    assert links == ["disabled", "down"]
    topology.server.configure("link set eth0 up", "route add default dev eth0")
    wait_for_carriers(topology, True, True)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])

    cluster.run("down")
    wait_for_carriers(topology, False, False)
    cluster.run_up()
    wait_for_carriers(topology, True, True)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    stop_bridge(bridge)
    wait_for_carriers(topology, False, False)


@on_one_backend
def test_several_threads_start_on_devices_that_are_down(topology, cluster):
    topology.firewall.configure("link set inside down", "link set outside down")
    bridge = start_bridge(cluster, "--propagate-link-state", "--threads=2")
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    stop_bridge(bridge)


@on_one_backend
def test_changed_key_is_named_as_the_cause_and_then_reloaded(topology, create_cluster):
    cluster, bridge_host = (create_cluster(topology.firewall.command_prefix) for _ in range(2))
    cluster.run_up("--port", 7400)  # With fixed ports, only the key changes.
    bridge_host.directory.mkdir()
    for name in ("client.toml", "cluster.key", "host.json"):
        shutil.copy(cluster.directory / name, bridge_host.directory)
    bridge_host.bridge_options = ()
    bridge = start_bridge(bridge_host)
    cluster.run("down")
    (cluster.directory / "cluster.key").unlink()
    cluster.run("key", "generate", cluster.directory / "cluster.key")
    cluster.run_up("--port", 7400)
    key_path = bridge_host.directory / "cluster.key"
    assert f"{key_path} is not its key" in read_log_until(bridge, "not forwarding")
    key_path.write_text("truncated")
    assert str(key_path) in read_log_until(bridge, "not forwarding")
    shutil.copy(cluster.directory / "cluster.key", key_path)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    assert wait_for_state(cluster, "forwarding")["pid"] == bridge.pid


def test_capabilities_of_the_systemd_unit_suffice_also_after_a_crash(backend, topology, cluster):
    unit = (REPOSITORY_DIRECTORY / "packaging/systemd/bridge.service.in").read_text()
    names = re.findall(r"CAP_(\w+)", re.search("AmbientCapabilities=.*", unit)[0])
    names += ["SYS_ADMIN"] if backend == "dpdk" else []  # As the unit says for AF_XDP.
    capabilities = ",+".join(["-all", *names]).lower()
    cluster.command_prefix += ("setpriv", f"--bounding-set={capabilities}")
    for _ in range(2):
        bridge = start_bridge(cluster, "--propagate-link-state")
        assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
        bridge.kill()
        bridge.wait()


@pytest.mark.parametrize("backend", ["dpdk"])
def test_frames_for_a_dpdk_device_without_a_peer_expire(topology, cluster):
    bridge = cluster.start("bridge", *cluster.bridge_options, "inside", "net_memif0,role=server")
    assert "'net_memif0' is down" in wait_for_state(cluster, "link_down")["failure_reason"]
    assert not can_ping(topology.subscriber, SERVER_ADDRESSES[4], timeout_s=1)
    counts = stop_bridge(bridge)[0]
    assert counts["transmit_error"] > 0 == counts["forwarded"]


@pytest.mark.parametrize("backend", ["dpdk"])
def test_dpdk_options_must_fit_the_devices(topology, cluster):
    def run_failing(*options):
        return cluster.run_failing("bridge", *cluster.bridge_options, *options, "inside", "outside")

    assert "use --queues=1" in run_failing("--threads=2")
    assert "at least --threads=2" in run_failing("--threads=2", "--queues=1")
    assert "must name 1 CPUs" in run_failing("--cpus=0,1")
    topology.firewall.configure("link set inside mtu 3000")
    assert "exceeds --mtu=1500" in run_failing()

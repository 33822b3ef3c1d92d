"""The upgrade procedure of docs/operations.md on three hosts, each with a bridge.

By default it leads from this build to flowring_next (tests/protocol), which has one more protocol
version. With --old-executable it leads from that release to this build.
"""

import contextlib
import os
import signal
import subprocess

import pytest

from bridge_support import start_bridge, stop_bridge
from cluster import EXECUTABLE, finish_traffic, wait_until
from driver.bridge_topology import create_topology
from library_client import LibraryClient
from test_cutover import check_transfers, start_transfers
from test_embedded import LIBRARY_PATH
from unit_hosts import UnitDeployment

NEXT_EXECUTABLE = EXECUTABLE.with_name("flowring_next")
# What flowring_next logs, and the setting that it adds.
NEXT_FORMAT_MESSAGES = ("received big-endian requests", "received big-endian records")
NEXT_SETTING = "generic_timeout_ms"


class BridgedHost:
    """A host whose bridge carries a download, which stalls for ever if its record is lost."""

    def __init__(self, host, zone, topology):
        self.host = host
        host.bridge_options = (f"--zone={zone}",)
        topology.add_addresses()
        self._bridge = start_bridge(host)
        self._receivers = start_transfers(topology, ip_versions=[6 if zone % 2 else 4])

    def stop_bridge(self):
        check_transfers(self._receivers)
        for counts in stop_bridge(self._bridge):
            assert counts["forwarded"] > 0
            assert (counts["dropped"], counts["refused"], counts["timeout"]) == (0, 0, 0)

    def install_release(self, executable):
        self.host.executable = executable
        self.host.run("restart", "--rolling")
        self.stop_bridge()
        self._bridge = start_bridge(self.host)
        check_transfers(self._receivers)


def start_generators(hosts):
    """Returns a generator that uses the interface cards, and one with embedded steering."""
    return [host.start_traffic(1000, "3k", "3k", ["--workers=1", *options])
            for host, options in zip(hosts, [[], ["--embedded"]])]


def stop_generators(generators):
    for generator in generators:
        generator.terminate()
        assert finish_traffic(generator)["refused_saved_packet_count"] == 0


def crash_member(host, member):
    """Returns once the supervisor's replacement has joined and the cluster is balanced."""
    os.kill(member["pid"], signal.SIGKILL)

    def is_replaced():
        successor = host.get_member(member["id"])
        return successor["pid"] != member["pid"] and successor["state"] == "active"

    wait_until(is_replaced)
    assert host.wait_until_balanced()["lost_partition_count"] == 0


def crash_service_card(host):
    crash_member(host, next(card for card in host.get_status()["service_cards"]
                            if card["host"] == host.name))


def check_all_input_was_readable(host):
    """A failover would hide a member that cannot read the log."""
    for member in host.get_members():
        for name in ("rejected_log_message_count", "malformed_data_messages"):
            assert member["counters"].get(name, 0) == 0, member


def get_max_versions(host):
    versions = {}
    for member in host.run_json("upgrade", "status")["members"]:
        if member["id"] < 1_000_000_000:  # The others are embedded cards.
            versions.setdefault(member["host"], set()).add(member["max_protocol_version"])
    return versions


@pytest.fixture
def executables(request):
    """Returns the old and the new one."""
    old_executable = request.config.getoption("--old-executable")
    if not old_executable:
        return EXECUTABLE, NEXT_EXECUTABLE
    if subprocess.run([old_executable, "upgrade", "status", "--help"], text=True,
                      capture_output=True).stdout.count("protocol versions") == 0:
        pytest.skip("a release up to 0.3.0 needs a stop: see test_upgrade.py")
    return old_executable.resolve(), EXECUTABLE


@pytest.fixture
def bridged_hosts(tmp_path, executables):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "etcd")
        for host in deployment.hosts:
            host.executable = executables[0]
        deployment.start_with_fault_settings()
        yield [BridgedHost(host, zone, cleanup.enter_context(
                   create_topology(deployment.network.get_namespace(host.ip_address))))
               for zone, host in enumerate(deployment.hosts, 1)]


def test_hosts_and_bridges_are_upgraded_under_traffic(bridged_hosts, executables):
    old_executable, new_executable = executables
    hosts = first_host, second_host, third_host = [item.host for item in bridged_hosts]
    old_version = first_host.get_status()["protocol_version"]
    old_settings = first_host.run_json("settings", "show")
    old_generators = start_generators([first_host, third_host])

    bridged_hosts[0].install_release(new_executable)
    (new_version,) = get_max_versions(first_host)["host1"]
    # Two real releases can have one version. Nothing is then left to finalize.
    assert new_version == old_version + 1 or new_executable != NEXT_EXECUTABLE
    has_new_version = new_version != old_version
    bridged_hosts[1].install_release(new_executable)
    assert get_max_versions(third_host) == {
        "host1": {new_version}, "host2": {new_version}, "host3": {old_version}}
    if has_new_version:
        error = first_host.run_failing("upgrade", "finalize")
        assert all("{role} {id} with pid={pid} on host host3".format(**member) in error
                   for member in first_host.get_members() if member["host"] == "host3")
        assert "host2" not in error

    # The old members must be able to read a new leader's entries, above all its settings.
    while (leader := first_host.get_leader())["host"] == "host3":
        crash_member(first_host, leader)
    first_host.run("settings", "set", "unconfirmed_quota_percent=40")
    check_all_input_was_readable(first_host)
    assert third_host.run_json("settings", "show") == old_settings | {
        "unconfirmed_quota_percent": 40}
    if new_executable == NEXT_EXECUTABLE:
        assert "upgrade finalize" in first_host.run_failing(
            "settings", "set", f"{NEXT_SETTING}=7200000")
    crash_service_card(second_host)

    bridged_hosts[1].install_release(old_executable)
    assert get_max_versions(first_host)["host2"] == {old_version}
    for item in bridged_hosts[1:]:
        item.install_release(new_executable)
    new_generators = start_generators([second_host, third_host])
    if has_new_version:
        lines = first_host.run_failing("upgrade", "finalize").splitlines()[1:]
        assert sorted(line.split()[0] for line in lines) == ["client", "client", "embedded"]
    stop_generators(old_generators)
    assert first_host.get_status()["protocol_version"] == old_version
    assert not any(text in host.read_logs() for host in hosts for text in NEXT_FORMAT_MESSAGES)

    assert first_host.run_json("upgrade", "finalize") == {"protocol_version": new_version}
    crash_service_card(third_host)
    if new_executable == NEXT_EXECUTABLE:
        first_host.run("settings", "set", f"{NEXT_SETTING}=7200000")
        assert second_host.run_json("settings", "show")["other_timeout_ms"] == 7_200_000
        assert all(text in host.read_logs() for host in hosts for text in NEXT_FORMAT_MESSAGES)
    if has_new_version:
        check_old_release_is_refused(second_host, old_executable, new_version)
    check_all_input_was_readable(first_host)
    stop_generators(new_generators)
    for item in bridged_hosts:
        item.stop_bridge()


def check_old_release_is_refused(host, old_executable, active_version):
    new_executable, host.executable = host.executable, old_executable
    pids = host.get_pids()
    for command in ("restart --rolling", "card add", "conntrack -L", "bridge inside outside"):
        assert f"has protocol version {active_version}" in host.run_failing(*command.split())
    assert host.get_pids() == pids
    host.executable = new_executable


def test_stopped_cluster_can_go_back_until_it_is_finalized(cluster):
    def start_release(executable):
        cluster.run("down")
        cluster.executable = executable
        cluster.run_up()
        return cluster.get_status()["protocol_version"]

    old_version = cluster.get_status()["protocol_version"]
    assert start_release(NEXT_EXECUTABLE) == old_version
    assert start_release(EXECUTABLE) == old_version
    assert start_release(NEXT_EXECUTABLE) == old_version
    assert "`flowring upgrade finalize` activates it" in cluster.run("upgrade", "status").stdout
    cluster.run("upgrade", "finalize")
    cluster.run("down")
    cluster.executable = EXECUTABLE
    assert f"has protocol version {old_version + 1}" in cluster.run_failing("up", "--capacity=1M")
    assert start_release(NEXT_EXECUTABLE) == old_version + 1
    finish_traffic(cluster.start_traffic(0.5))


def test_client_that_missed_the_finalization_says_why_it_is_refused(cluster, capfd):
    with contextlib.closing(LibraryClient(LIBRARY_PATH, cluster.directory)) as client:
        cluster.run("down")  # The client does not poll, so it gets no new session.
        cluster.executable = NEXT_EXECUTABLE
        cluster.run_up()
        version = cluster.run_json("upgrade", "finalize")["protocol_version"]

        def has_warned():
            client.poll_results(10_000_000)
            return f"warning: the cluster has protocol version {version}" in capfd.readouterr().err

        wait_until(has_warned)


def test_old_host_cannot_join_a_new_cluster(create_cluster):
    new_host, old_host = create_cluster(), create_cluster()
    new_host.executable = NEXT_EXECUTABLE
    new_host.run_up("--host=host1", "--address=127.0.0.1")
    assert "install the cluster's release" in old_host.run_failing(
        *new_host.get_join_arguments(), "--host=host2", "--address=127.0.0.2", "--service-cards=1")
    assert {member["host"] for member in new_host.get_members()} == {"host1"}

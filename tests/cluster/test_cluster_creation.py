"""Only `init` creates a cluster, and `up` runs it only where no earlier cluster can exist."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from cluster import REPOSITORY_DIRECTORY, is_process_running, wait_for_steering, wait_until
from test_full_restarts import count_cards_by_host, cut_all_power
from test_host_restarts import (
    count_connections, create_connections, start_without_total_card_count, wait_until_rejoined)
from unit_hosts import (
    UnitDeployment, finish_commands, start_units, wait_for_background_reason, wait_for_reason)

PEER_OPTION = "--controller-peers=192.0.2.2,192.0.2.3"
POLICY = """table inet firewall {
    set blocked { type ipv4_addr; elements = { %s }; }
    chain forward {
        type filter hook forward priority filter; policy drop;
        ip saddr @blocked drop
        tcp dport 8443 accept
    }
}
""" % ", ".join(f"10.{index // 256}.{index % 256}.1" for index in range(20_000))


@pytest.fixture(params=["sqlite"])
def deployment(request, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield UnitDeployment(tmp_path, cleanup, request.param)


@pytest.fixture
def single_host(deployment):
    host = deployment.hosts[0]
    host.start_arguments, host.service_card_count = ["up", "--capacity=200k"], 3
    return host


def back_up_single_host(host, backup_directory):
    host.service_card_count = 3
    original_arguments, host.start_arguments = host.start_arguments, ["up", "--capacity=200k"]
    start_units([host])
    host.run("down")
    shutil.copytree(host.directory, backup_directory)
    host.start_arguments = original_arguments


def start_first_cluster(deployment, backup_directory):
    """Starts all hosts, and creates 20 connections. `backup_directory` may be None."""
    host = deployment.hosts[0]
    if backup_directory:
        back_up_single_host(host, backup_directory)
    start_without_total_card_count(deployment)
    host.run("settings", "set", "unconfirmed_quota_percent=21")
    create_connections(host, range(1000, 1020))


def lose_first_host_disk(deployment, backup_directory):
    start_first_cluster(deployment, backup_directory)
    host = deployment.hosts[0]
    host.cut_power()
    host.replace_disk(backup_directory)
    return host


def list_created_connections(host):
    """Lists the connections of create_connections(), without those of the generator."""
    return host.run("conntrack", "-L", "-s", "100.64.0.1", "-d", "198.51.100.1").stdout


def check_first_cluster_has_survived(deployment, has_traffic=False):
    wait_until_rejoined(deployment)
    assert len(list_created_connections(deployment.hosts[0]).splitlines()) == 20
    assert has_traffic or count_connections(deployment.hosts[0]) == 20
    assert deployment.hosts[0].run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_isolated_host_with_an_empty_disk_serves_no_empty_table(deployment):
    host = lose_first_host_disk(deployment, None)
    with deployment.isolate_host(host):
        command = host.start_unit(timeout_s=15)
        errors = command.communicate()[1]
        assert command.returncode == 1
        assert "no cluster log" in errors and "`flowring init`" in errors
        assert host.get_pids() == {}
    start_units([host])
    check_first_cluster_has_survived(deployment)


@pytest.mark.parametrize("store, service_card_count", [("sqlite", 4), ("etcd", 3)])
def test_isolated_host_with_an_empty_disk_rejoins(deployment, store, service_card_count):
    deployment.hosts[0].start_arguments.append(f"--metadata-store={store}")
    host = lose_first_host_disk(deployment, None)
    host.service_card_count = service_card_count
    with deployment.isolate_host(host):
        command = host.start_unit()
        wait_for_reason(command, "no cluster log")
    finish_commands([command])
    check_first_cluster_has_survived(deployment)


def test_isolated_host_with_a_disk_that_lists_no_other_host_rejoins(deployment, tmp_path):
    host = lose_first_host_disk(deployment, tmp_path / "backup")
    new_host = deployment.create_host("host4")
    matches = [f"iifname eth0 ip {field} 192.0.2.2-192.0.2.3" for field in ("saddr", "daddr")]
    with deployment.network.drop_packets(matches):
        # A host that the log does not list knows nothing of the others.
        start_units([host, new_host])
        wait_for_background_reason(host, "other hosts may still run the cluster")
        new_host.run("down")
    check_first_cluster_has_survived(deployment)


def test_directory_of_an_earlier_release_waits_for_a_host_that_it_lists(deployment):
    first_host, second_host, _ = deployment.hosts
    first_host.start_arguments, first_host.service_card_count = ["up", "--capacity=200k"], 3
    start_units([first_host, second_host])
    second_host.run("down")
    first_host.run("down")
    (first_host.directory / "original").unlink()  # Earlier releases leave no marker.
    command = first_host.start_unit()
    wait_for_reason(command, "other hosts may still run the cluster")
    first_host.run("card", "remove", "--force", "--host", second_host.name)
    finish_commands([command])
    wait_until(lambda: len(first_host.get_members()) == 5)


def test_joined_host_starts_at_a_new_address_after_a_full_stop(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_units(deployment.hosts)
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    moved_host = deployment.create_host("host4")
    third_host.directory.rename(moved_host.directory)
    moved_host.name = third_host.name
    start_units([first_host, second_host, moved_host])
    assert count_cards_by_host(deployment) == [3, 3, 3]


def test_restart_of_crashed_processes_refuses_a_restored_directory(single_host, tmp_path):
    start_units([single_host])
    controller_id = single_host.get_leader()["id"]
    single_host.cut_power()
    shutil.copytree(single_host.directory, tmp_path / "backup")
    single_host.replace_disk(tmp_path / "backup")
    for command in ("restart --crashed", f"card restart {controller_id}"):
        assert "is a copy" in single_host.run_failing(*command.split())
    assert not any(map(is_process_running, single_host.get_pids().values()))


def split_network(deployment, hosts, other_hosts):
    sides = ["{ %s }" % ", ".join(host.ip_address for host in side)
             for side in (hosts, other_hosts)]
    return deployment.network.drop_packets([
        f"iifname eth0 ip saddr {source} ip daddr {destination}"
        for source, destination in (sides, reversed(sides))])


@pytest.mark.parametrize("has_old_disk, extra_member", [
    (False, None), (True, None), (False, "embedded_client"), (True, "embedded_client"),
    (False, "host"),
])
def test_second_cluster_of_a_wrong_init_is_reported_and_ends_no_card(
        deployment, tmp_path, has_old_disk, extra_member):
    host, *old_hosts = deployment.hosts
    backup_directory = tmp_path / "backup" if has_old_disk else None
    start_first_cluster(deployment, backup_directory)
    ring_version = host.get_status()["ring_version"]
    host.cut_power()
    host.replace_disk(backup_directory)
    has_client = extra_member == "embedded_client"
    new_hosts = [host, *([deployment.create_host("host4")] if extra_member == "host" else [])]
    with split_network(deployment, new_hosts, old_hosts):
        host.run_init("--force")
        for new_host in new_hosts:
            start_units([new_host])
        create_connections(host, [2000])
        host.run("card", "restart", host.get_leader()["id"])
        if has_client:
            host.start_traffic(1000, "1k", "1k", ["--embedded", "--workers=1"])
            wait_for_steering(host)
            # The client gets the longer log, which would win within one cluster.
            for index in range(ring_version):
                host.run("settings", "set", f"unconfirmed_quota_percent={22 + index % 2}")
    wait_until(lambda: {"host2", "host3"} == {
        problem["labels"]["host"] for problem in host.get_status()["health"]["problems"]
        if problem["kind"] == "second_cluster"})
    (tmp_path / "listing").write_text(list_created_connections(host))
    for new_host in reversed(new_hosts):
        new_host.run("down")
    host.replace_disk()
    start_units([host])
    check_first_cluster_has_survived(deployment, has_traffic=has_client)
    host.run("conntrack", "--load-file", tmp_path / "listing")
    assert len(list_created_connections(host).splitlines()) == 21
    if has_client:
        wait_for_steering(host)


def lose_first_host_and_its_peer_option(deployment):
    first_host, peer, _ = deployment.hosts
    first_host.cut_power()
    wait_until(lambda: any(controller["leader"] and controller["host"] != first_host.name
                           for controller in peer.get_status()["controllers"]))
    first_host.replace_disk()
    first_host.start_arguments = ["up", "--capacity=200k"]
    first_host.service_card_count = 3


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_up_without_its_controller_peers_starts_no_second_cluster(deployment):
    first_host = deployment.hosts[0]
    start_units(deployment.hosts)
    lose_first_host_and_its_peer_option(deployment)
    command = first_host.start_unit(timeout_s=15)
    # A card that has not heard the new leader yet may still bring the log.
    assert re.search("no cluster log|with --controller-peers", command.communicate()[1])
    assert command.returncode == 1
    finish_commands([first_host.start_unit(PEER_OPTION)])
    assert count_cards_by_host(deployment) == [4, 3, 3]


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_up_without_its_controller_peers_does_not_lead_with_sqlite(deployment):
    first_host, *peers = deployment.hosts
    for peer in peers:
        peer.start_arguments.append("--no-restart")
    start_units(deployment.hosts)
    pids = [pid for peer in peers for name, pid in peer.get_pids().items() if "controller" in name]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    first_host.cut_power()
    first_host.replace_disk()
    first_host.start_arguments.remove(PEER_OPTION)
    command = first_host.start_unit(timeout_s=15)
    assert "192.0.2.2 and 192.0.2.3" in command.communicate()[1]
    assert command.returncode == 1
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    finish_commands([first_host.start_unit(PEER_OPTION)])
    assert count_cards_by_host(deployment) == [3, 3, 3]


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_restarted_card_joins_only_its_own_cluster(deployment):
    first_host, peer, _ = deployment.hosts
    start_units(deployment.hosts)
    added_id = peer.run_json("card", "add")["id"]
    lose_first_host_and_its_peer_option(deployment)
    first_host.run_init()
    start_units([first_host])
    pids = peer.get_pids()
    name = f"service-card-{added_id}"
    os.kill(pids.pop(name), signal.SIGKILL)
    wait_until(lambda: f"restarted {name}" in peer.read_logs("supervisor"))
    time.sleep(3)  # The card asks every controller to admit it, several times a second.
    assert {member["host"] for member in first_host.get_members()} == {"host1"}
    assert peer.get_pids().items() >= pids.items()


def test_single_host_restarts_alone_but_its_copy_needs_init(single_host, tmp_path):
    start_units([single_host])
    single_host.run("settings", "set", "unconfirmed_quota_percent=21")
    single_host.cut_power()
    start_units([single_host])
    assert len(single_host.get_members()) == 5
    single_host.run("down")
    shutil.copytree(single_host.directory, tmp_path / "backup")
    single_host.replace_disk(tmp_path / "backup")
    wait_for_reason(single_host.start_unit(), "init --force")
    single_host.run("down")
    assert "--force" in single_host.run_failing("init")
    single_host.run("init", "--force")
    start_units([single_host])
    assert single_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_down_returns_once_a_waiting_up_has_released_its_ports(single_host):
    command = single_host.start_unit("--total-service-cards=6")
    wait_for_reason(command, "")
    directory_descriptor = os.open(single_host.directory, os.O_RDONLY)
    fcntl.flock(directory_descriptor, fcntl.LOCK_EX)  # `up` must not stop while it has this lock.
    command.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, command.pid, os.WSTOPPED)
    os.close(directory_descriptor)
    down_command = single_host.start("down", "--no-wait")
    wait_until(lambda: not single_host.get_pids())
    with pytest.raises(subprocess.TimeoutExpired):
        down_command.wait(timeout=2)
    command.send_signal(signal.SIGCONT)
    finish_commands([down_command])
    single_host.run("init", "--force")


def test_host_that_remains_alone_restarts_alone(deployment, single_host):
    second_host = deployment.hosts[1]
    start_units([single_host, second_host])
    single_host.run("card", "remove", "--host", second_host.name)
    second_host.run("down")
    single_host.run("down")
    start_units([single_host])
    assert len(single_host.get_members()) == 5


def test_generated_key_creates_one_cluster_and_its_copy_none(single_host, tmp_path):
    copy_directory = tmp_path / "copy"
    copy_directory.mkdir()
    for path in tmp_path.glob("cluster.key*"):
        shutil.copy2(path, copy_directory)
    command = single_host.start("up", "--capacity=10k", "--address=192.0.2.1",
                                "--key-file", copy_directory / "cluster.key")
    wait_for_reason(command, "no cluster log")
    single_host.run("down")
    # A failed first start can be repeated.
    assert single_host.start_unit("--total-service-cards=4", timeout_s=1).wait() == 1
    start_units([single_host])
    single_host.run("down")
    single_host.replace_disk()
    wait_for_reason(single_host.start_unit(), "no cluster log")


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_failed_first_up_can_correct_its_controller_peers(deployment):
    first_host = deployment.hosts[0]
    first_host.start_arguments.pop()
    finish_commands([first_host.start_unit("--controller-peers=192.0.2.2,192.0.2.9", "--no-wait")])
    first_host.run("down", "--no-wait")
    first_host.start_arguments.append(PEER_OPTION)
    start_units(deployment.hosts)
    wait_until(lambda: len(first_host.get_status()["controllers"]) == 3)


def test_init_fixes_the_address_store_and_first_values(single_host, tmp_path):
    (tmp_path / "policy.nft").write_text(POLICY)
    (tmp_path / "settings").write_text("unconfirmed_quota_percent=21\n")
    single_host.run_init("--port=7500", "--metadata-store=etcd", "--policy",
                         tmp_path / "policy.nft", "--settings", tmp_path / "settings")
    assert single_host.get_pids() == {}
    assert "init --force" in single_host.run_failing(
        "up", "--capacity=10k", "--metadata-store=sqlite")
    assert "https://192.0.2.1:7500" in single_host.run_up().stdout
    assert [member["host"] for member in single_host.get_status()["controllers"]] == ["host1"] * 3
    assert "8443" in single_host.run("policy", "show").stdout
    assert single_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21
    single_host.run("settings", "set", "unconfirmed_quota_percent=22")
    single_host.run("down")
    single_host.run("init", "--force")
    assert "--policy and --settings" in single_host.run_failing(
        "init", "--force", "--metadata-store=sqlite")
    single_host.run_up()
    assert single_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 22


def list_policy_lines(host):
    """Omits the line numbers that a shown policy has after it was loaded again."""
    lines = host.run("policy", "show").stdout.splitlines()
    return [line for line in lines if line and not line.startswith("#flowring-line")]


def test_stopped_cluster_moves_to_etcd_with_its_policy_and_settings(deployment, tmp_path):
    first_host = deployment.hosts[0]
    start_units(deployment.hosts)
    (tmp_path / "policy.nft").write_text(POLICY)
    first_host.run("policy", "load", tmp_path / "policy.nft")
    first_host.run("settings", "set", "unconfirmed_quota_percent=21")
    policy_lines = list_policy_lines(first_host)
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    assert "`up` does not change" in first_host.start_unit(PEER_OPTION).communicate()[1]
    first_host.run("init", "--force", PEER_OPTION)
    start_units(deployment.hosts)
    wait_until(lambda: len(first_host.get_status()["controllers"]) == 3)
    assert list_policy_lines(first_host) == policy_lines
    assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


@pytest.mark.parametrize("deployment", ["sqlite", "etcd"], indirect=True)
def test_store_does_not_change_beside_running_hosts(deployment):
    host = deployment.hosts[0]
    start_units(deployment.hosts)
    create_connections(host, [1000])
    host.run("down")
    has_peers = PEER_OPTION in host.start_arguments
    host.start_arguments = [option for option in host.start_arguments if option != PEER_OPTION]
    command = host.start_unit("--metadata-store=" + ("sqlite" if has_peers else "etcd"))
    assert "`up` does not change" in command.communicate()[1]
    assert command.returncode == 1
    start_units([host])  # The directory has the peers.
    assert count_connections(host) == 1


def move_to_sqlite(host, directory):
    (directory / "policy.nft").write_text(
        "table inet firewall { chain forward { type filter hook forward priority 0; }; }\n")
    (directory / "settings").write_text("unconfirmed_quota_percent=21\n")
    host.run("init", "--force", "--metadata-store=sqlite", "--policy", directory / "policy.nft",
             "--settings", directory / "settings")
    host.start_arguments = [option for option in host.start_arguments if option != PEER_OPTION]
    host.start_arguments.append("--metadata-store=sqlite")


def test_disk_from_before_a_store_change_rejoins(deployment, tmp_path):
    first_host, *other_hosts = deployment.hosts
    finish_commands([first_host.start_unit("--metadata-store=etcd"),
                     *(host.start_unit() for host in other_hosts)])
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    shutil.copytree(first_host.directory, tmp_path / "backup")
    move_to_sqlite(first_host, tmp_path)
    start_units(deployment.hosts)
    first_host.cut_power()
    first_host.replace_disk(tmp_path / "backup")
    start_units([first_host])
    assert first_host.wait_until_balanced()["lost_partition_count"] == 0
    assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
@pytest.mark.parametrize("is_supervised", [False, True])
def test_restart_of_a_peer_that_missed_an_init_joins_the_new_cluster(
        deployment, tmp_path, is_supervised):
    first_host, second_host, third_host = deployment.hosts
    third_host.start_arguments += [] if is_supervised else ["--no-restart"]
    start_units(deployment.hosts)
    cut_all_power(deployment)
    move_to_sqlite(first_host, tmp_path)
    first_host.start_arguments.remove("--total-service-cards=6")
    first_host.service_card_count = 5  # Its cards get ids that the third host had.
    start_units([first_host, second_host])
    third_host.run("restart", "--crashed")
    assert not any(name.startswith(("controller", "etcd")) for name in third_host.get_pids())
    assert count_cards_by_host(deployment) == [6, 3, 3]
    assert len(first_host.get_status()["controllers"]) == 1


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_first_host_that_loses_its_disk_before_the_start_repeats_no_id(deployment):
    first_host = deployment.hosts[0]
    first_host.start_arguments[2] = "--total-service-cards=10"
    finish_commands([host.start_unit("--no-wait") for host in deployment.hosts])
    wait_for_background_reason(first_host, "6 of 10")
    first_host.cut_power()
    first_host.replace_disk()
    first_host.service_card_count = 4
    start_units([first_host, deployment.create_host("host4")])
    wait_until(lambda: len(first_host.get_members()) == 17)
    assert "is in use" not in "".join(host.read_logs() for host in deployment.hosts)


def test_configured_controller_creates_no_cluster_before_init(
        namespace_prefix, create_cluster, tmp_path):
    cluster = create_cluster(namespace_prefix)
    cluster.directory.mkdir()
    cluster.run("key", "generate", tmp_path / "cluster.key")
    shutil.copy2(tmp_path / "cluster.key", cluster.directory)
    for path in (REPOSITORY_DIRECTORY / "examples/daemons").iterdir():
        text = path.read_text().replace("127.0.0.1", "192.0.2.1").replace("/var/lib/flowring", ".")
        (cluster.directory / path.name).write_text(text)
    for path in cluster.directory.glob("*.toml"):
        if path.stem != "client":
            cluster.start(path.stem.rstrip("-12345"), "--config", path, stderr=None)
    wait_until(lambda: "`flowring init`" in cluster.run_failing("status"))
    cluster.run("init", "--config", cluster.directory / "controller.toml")
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)
    assert len(cluster.wait_until_balanced()["service_cards"]) == 3

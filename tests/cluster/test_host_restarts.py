"""The original `up` or `join`, run again as flowring.service does at every boot."""

import contextlib
import json
import shutil

import pytest

from cluster import finish_traffic, wait_until
from fault_scenario import STORES
from unit_hosts import (
    UnitDeployment, finish_commands, list_identities, start_units, uses_etcd, wait_for_reason)


@pytest.fixture(params=STORES)
def deployment(request, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield UnitDeployment(tmp_path, cleanup, request.param)


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("fault", ["stop", "power_loss", "empty_disk"])
def test_host_rejoins_with_all_its_roles(deployment, fault, index):
    deployment.start_with_fault_settings()
    host = deployment.hosts[index]
    with deployment.check_traffic() as client_host:
        identities, process_names = list_identities(client_host), set(host.get_pids())
        if fault == "stop":
            host.run("down")
        else:
            host.cut_power()
        if fault == "empty_disk":
            host.replace_disk()
        start_units([host])
        assert set(host.get_pids()) == process_names
        wait_until(lambda: list_identities(host) == identities)
        wait_until(lambda: host.get_status()["health"]["state"] == "healthy")
        assert host.wait_until_balanced()["same_host_partition_count"] == 0


def test_hosts_restart_in_turn(deployment):
    deployment.start_with_fault_settings()
    with deployment.check_traffic():
        for host in deployment.hosts:
            host.wait_until_balanced()
            host.run("down")
            start_units([host])


def test_first_host_rejoins_with_an_old_disk(deployment, tmp_path):
    deployment.start_with_fault_settings()
    host = deployment.hosts[0]
    with deployment.check_traffic():
        host.cut_power()
        shutil.copytree(host.directory, tmp_path / "backup")
        start_units([host])
        host.run("settings", "set", "unconfirmed_quota_percent=21")
        host.wait_until_balanced()
        host.cut_power()
        host.replace_disk(tmp_path / "backup")
        start_units([host])
        assert host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


@pytest.mark.parametrize("index, service_card_count", [(0, 3), (1, 1)])
def test_host_rejoins_with_another_card_count(deployment, index, service_card_count):
    deployment.start_with_fault_settings()
    host = deployment.hosts[index]
    with deployment.check_traffic():
        host.cut_power()
        host.service_card_count = service_card_count
        start_units([host])
        wait_until(lambda: {member["state"] for member in host.get_members()} == {"active"})
        assert len(host.get_status()["service_cards"]) == 4 + service_card_count


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_returning_card_keeps_its_weight_and_record_limit(deployment):
    deployment.start_with_fault_settings()
    host = deployment.hosts[1]
    old_card = host.get_member(host.run_json("card", "add", "--weight", 2)["id"])
    host.cut_power()
    host.service_card_count += 1
    start_units([host])
    card = host.get_member(old_card["id"])
    assert (card["weight"], card["record_limit"]) == (2, old_card["record_limit"])


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_replacement_of_the_first_host_joins_with_its_controller(deployment):
    deployment.start_with_fault_settings()
    first_host, second_host, third_host = deployment.hosts
    with deployment.check_traffic():
        first_host.cut_power()
        first_host.replace_disk()
        first_host.start_arguments = ["join", second_host.ip_address]
        start_units([first_host])
        assert second_host.run_json("card", "remove", "--force", "--host=host1")["ids"] == []
        first_host.wait_until_balanced()
        third_host.cut_power()
        wait_until(lambda: not any(
            member["reachable"] for member in first_host.get_members()
            if member["host"] == "host3"))


@pytest.mark.parametrize("fault", ["stop", "power_loss"])
def test_whole_cluster_stops_and_starts(deployment, fault):
    hosts = deployment.hosts
    start_units(hosts)
    hosts[0].run("settings", "set", "unconfirmed_quota_percent=21")
    if fault == "stop":
        finish_commands([host.start("down") for host in hosts])
    else:
        for host in hosts:
            host.cut_power()
    start_units(hosts)
    assert hosts[1].run_json("settings", "show")["unconfirmed_quota_percent"] == 21
    assert len(hosts[1].wait_until_balanced()["service_cards"]) == 6
    finish_traffic(hosts[2].start_traffic(0.5, "1k", "2k"))


@contextlib.contextmanager
def restart_isolated_first_host(deployment):
    """Yields the host's `up`, which has enough cards for a new table, once it is waiting."""
    host = deployment.hosts[0]
    host.cut_power()
    with deployment.isolate_host(host):
        command = host.start_unit()
        wait_until(lambda: "may still hold connections" in host.read_logs("controller")
                   and (host.directory / "client.toml").exists() or command.poll() is not None)
        assert command.poll() is None
        yield command


def start_without_total_card_count(deployment):
    for host in deployment.hosts:
        host.service_card_count = 3
    deployment.hosts[0].start_arguments.remove("--total-service-cards=6")
    deployment.start_with_fault_settings()
    deployment.hosts[0].wait_until_balanced()


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_silence_starts_no_new_table(deployment):
    start_without_total_card_count(deployment)
    with deployment.check_traffic():
        with restart_isolated_first_host(deployment) as command:
            pass
        assert "were not applied" in command.communicate()[1]
        assert command.returncode == 0


def test_cluster_starts_without_a_host_that_is_removed_by_force(deployment):
    first_host, *other_hosts = deployment.hosts
    start_units(deployment.hosts)
    last_name = first_host.get_status()["service_cards"][-1]["host"]
    lost_host, returning_host = sorted(other_hosts, key=lambda host: host.name == last_name)
    for host in (first_host, returning_host, lost_host):
        host.cut_power()
    with deployment.isolate_host(lost_host):
        commands = [first_host.start_unit("--set=unconfirmed_quota_percent=21"),
                    returning_host.start_unit()]
        if uses_etcd(first_host):
            wait_for_reason(commands[0], "--without-peer")
            first_host.run("restart", "--without-peer", lost_host.ip_address)
        else:
            wait_until(lambda: "may still hold connections" in first_host.read_logs("controller")
                       and (first_host.directory / "client.toml").exists())
            first_host.run("card", "remove", "--force", "--host", lost_host.name)
        finish_commands(commands)
        assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21
        assert len(first_host.wait_until_balanced()["service_cards"]) == 4


def wait_until_rejoined(deployment):
    host = deployment.hosts[0]
    service_card_count = sum(other.service_card_count for other in deployment.hosts)

    def has_rejoined():
        result = host.run("status", "--json", check=False)
        status = result.returncode == 0 and json.loads(result.stdout)
        return (status and status["health"]["state"] == "healthy"
                and len(status["service_cards"]) == service_card_count)

    wait_until(has_rejoined)
    assert host.get_status()["lost_partition_count"] == 0


def create_connections(host, ports):
    for port in ports:
        host.run("conntrack", "-I", "-p", "tcp", "-s", "100.64.0.1", "-d", "198.51.100.1",
                 "--sport", port, "--dport", 443, "--state", "ESTABLISHED", "-t", 3600)


def count_connections(host):
    return len(host.run("conntrack", "-L").stdout.splitlines())


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_stopped_directory_starts_under_another_name_and_address(deployment):
    old_host, new_host, _ = deployment.hosts
    for host in (old_host, new_host):
        host.start_arguments, host.service_card_count = ["up", "--capacity=200k"], 3
    start_units([old_host])
    old_host.run("down")
    old_host.directory.rename(new_host.directory)
    with deployment.isolate_host(old_host):
        start_units([new_host])
    assert {member["host"] for member in new_host.get_members()} == {"host2"}


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_first_host_rejoins_with_more_relays(deployment):
    host = deployment.hosts[0]
    host.start_arguments.append("--relay-count=2")
    deployment.start_with_fault_settings()
    identities = list_identities(host)
    host.cut_power()
    host.start_arguments.remove("--relay-count=2")
    finish_commands([host.start_unit("--relay-count=4")])
    wait_until(lambda: list_identities(host) == identities)


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
@pytest.mark.parametrize("arguments", [[], ["--no-wait"]])
def test_first_host_rejoins_late_with_another_card_count(deployment, arguments):
    start_without_total_card_count(deployment)
    host = deployment.hosts[0]
    host.service_card_count += 1
    host.cut_power()
    with deployment.isolate_host(host):
        command = host.start_unit(*arguments)
        wait_until(lambda: "may still hold connections" in host.read_logs("controller")
                   and (host.directory / "client.toml").exists())
    finish_commands([command])
    wait_until_rejoined(deployment)


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_hosts_that_joined_meanwhile_rejoin_late(deployment):
    first_host, *other_hosts = deployment.hosts
    start_without_total_card_count(deployment)
    last_name = first_host.get_status()["service_cards"][-1]["host"]
    running_host, returning_host = sorted(other_hosts, key=lambda host: host.name == last_name)
    first_host.cut_power()
    returning_host.cut_power()
    (returning_host.directory / "client.toml").unlink()
    with deployment.isolate_host(running_host):
        commands = [first_host.start_unit(), returning_host.start_unit()]
        wait_until(lambda: (returning_host.directory / "client.toml").exists())
    finish_commands(commands)
    assert {card["state"] for card in first_host.wait_until_balanced()["service_cards"]} == {
        "active"}
    assert len(first_host.get_status()["service_cards"]) == 9


@pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
def test_join_fails_if_its_cards_reach_only_the_controller(deployment):
    first_host, second_host, third_host = deployment.hosts
    second_host.service_card_count = 6
    first_host.service_card_count = 0
    start_units([first_host, second_host])
    with deployment.network.drop_packets(
            [f"iifname eth0 ip saddr {second_host.ip_address} ip daddr {third_host.ip_address}",
             f"iifname eth0 ip saddr {third_host.ip_address} ip daddr {second_host.ip_address}"]):
        command = third_host.start_unit(timeout_s=10)
        errors = command.communicate()[1]
    assert command.returncode == 1, errors
    assert "waiting until rebalancing has ended" in errors

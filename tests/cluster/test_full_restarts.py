"""A new table starts after a stop of all hosts, and only then."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, wait_until
from test_host_restarts import (
    count_connections, create_connections, start_without_total_card_count, wait_until_rejoined)
from unit_hosts import (
    UnitDeployment, finish_commands, list_identities, start_units, uses_etcd,
    wait_for_background_reason, wait_for_reason, wait_for_stderr_line)


@pytest.fixture(params=["sqlite"])
def deployment(request, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield UnitDeployment(tmp_path, cleanup, request.param)


def count_cards_by_host(deployment):
    status = deployment.hosts[0].wait_until_balanced()
    cards = status["service_cards"] + status["interface_cards"]
    return [sum(card["host"] == host.name and card["state"] == "active" for card in cards)
            for host in deployment.hosts]


def cut_all_power(deployment):
    for host in deployment.hosts:
        host.cut_power()


@pytest.mark.parametrize("hook, first_index, protocols, resets_tcp", [
    ("input", 1, "tcp, udp", False),
    ("output", 0, "udp", False),
    ("input", 1, "udp", False),
    ("input", 1, "tcp, udp", True),
])
def test_firewall_rejection_is_no_exit(deployment, hook, first_index, protocols, resets_tcp):
    start_without_total_card_count(deployment)
    first_host = deployment.hosts[0]
    create_connections(first_host, range(1000, 1005))
    first_host.cut_power()
    firewall_hosts = deployment.hosts[first_index:] if first_index else [first_host]
    match = f"meta l4proto {{ {protocols} }} ip " + (
        "saddr 192.0.2.1" if first_index else "daddr != 192.0.2.1")
    with contextlib.ExitStack() as faults:
        faults.enter_context(deployment.network.drop_packets(
            ["iifname eth0 ip daddr 192.0.2.1 ip protocol udp"]))
        for host in firewall_hosts:
            faults.enter_context(host.reject_packets(hook, match, resets_tcp))
        command = first_host.start_unit()
        finish_commands([command])
        wait_for_background_reason(first_host, "host2, host3 may still hold connections")
        time.sleep(8)  # Several rounds of probes meet the firewall.
        assert "may still hold connections" in first_host.run_failing("status")
    wait_until_rejoined(deployment)
    assert count_connections(first_host) == 5


@pytest.mark.parametrize("deployment", ["sqlite", "etcd"], indirect=True)
def test_hosts_start_one_after_another_after_a_full_stop(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_units(deployment.hosts)
    identities = list_identities(first_host)
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    for host in (first_host, second_host):
        command = host.start_unit("--no-restart")
        output, errors = command.communicate()
        assert command.returncode == 0, errors
        assert "`join`" in errors or "`flowring join`" in errors
        assert output.startswith("waiting to start 2 service cards") and "connections" not in output
    reason = ("Start both other controller hosts" if uses_etcd(first_host)
              else "cards of host3 may still hold connections")
    assert reason in first_host.run_failing("status")
    start_units([third_host])
    wait_until(lambda: list_identities(first_host) == identities)
    wait_until(lambda: not any("starter" in host.get_pids() for host in deployment.hosts))


def test_repeated_up_allocates_no_id_of_a_waiting_host(deployment):
    first_host, second_host, third_host = deployment.hosts
    finish_commands([first_host.start_unit("--no-wait")])
    finish_commands([second_host.start_unit("--no-wait", "--no-restart")])
    first_host.run("down", "--no-wait")
    start_units([first_host, third_host])
    assert count_cards_by_host(deployment) == [3, 3, 3]


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_waiting_peer_does_not_start_with_the_options_of_an_earlier_up(deployment):
    first_host, second_host, third_host = deployment.hosts
    finish_commands([first_host.start_unit("--no-wait", "--set=unconfirmed_quota_percent=21")])
    finish_commands([second_host.start_unit("--no-wait")])
    first_host.run("down", "--no-wait")
    # Only the earlier options let the cluster start before the fourth host has joined.
    first_host.start_arguments.remove("--total-service-cards=6")
    finish_commands([first_host.start_unit(
        "--no-wait", "--total-service-cards=8", "--set=unconfirmed_quota_percent=22")])
    finish_commands([third_host.start_unit("--no-wait")])
    time.sleep(3)
    start_units([deployment.create_host("host4")])
    assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 22


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_cluster_starts_with_relays_on_the_ports_of_old_cards(deployment):
    first_host = deployment.hosts[0]
    finish_commands([first_host.start_unit("--relay-count=2"),
                     *(host.start_unit() for host in deployment.hosts[1:])])
    cut_all_power(deployment)
    first_host.start_arguments.append("--relay-count=4")
    start_units(deployment.hosts)
    assert count_cards_by_host(deployment) == [3, 3, 3]


@pytest.mark.parametrize("needs_all_hosts", [False, True])
def test_crashed_cards_keep_their_ids_in_a_new_start(deployment, needs_all_hosts):
    first_host, second_host, third_host = deployment.hosts
    first_host.service_card_count = 3
    first_host.start_arguments.remove("--total-service-cards=6")
    for host in deployment.hosts:
        start_units([host])
    cut_all_power(deployment)
    names = set(second_host.get_pids())
    if needs_all_hosts:
        commands = [first_host.start_unit("--total-service-cards=7")]
        finish_commands([third_host.start_unit("--no-wait")])
    else:
        commands = [first_host.start_unit(), third_host.start_unit()]
    second_host.run("restart", "--crashed")
    finish_commands(commands)
    wait_until(lambda: count_cards_by_host(deployment) == [4, 3, 3])
    assert set(second_host.get_pids()) == names


def test_supervisor_finishes_an_interrupted_restart(deployment):
    first_host, second_host, third_host = deployment.hosts
    up_command = first_host.start_unit()
    finish_commands([second_host.start_unit("--no-wait")])
    finish_commands([third_host.start_unit(), up_command])
    cut_all_power(deployment)
    old_pid = second_host.get_pids()["supervisor"]
    command = second_host.start("restart", "--crashed")
    assert any("relay-1" in line for line in command.stderr)  # The last process before the cards.
    command.terminate()
    command.wait()
    assert second_host.get_pids()["supervisor"] != old_pid
    start_units([first_host, third_host])
    # No command waits for the second host's interface card.
    wait_until(lambda: count_cards_by_host(deployment) == [3, 3, 3])


def test_restart_of_crashed_cards_runs_beside_up_and_join(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_without_total_card_count(deployment)
    cut_all_power(deployment)
    finish_commands([first_host.start_unit(), second_host.start("restart", "--crashed"),
                     third_host.start_unit()])
    wait_until_rejoined(deployment)
    assert count_cards_by_host(deployment) == [4, 4, 4]


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_host_with_an_empty_disk_waits_for_the_etcd_quorum(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_units(deployment.hosts)
    first_host.run("settings", "set", "unconfirmed_quota_percent=21")
    cut_all_power(deployment)
    third_host.replace_disk()
    commands = [first_host.start_unit(), third_host.start_unit()]
    wait_for_stderr_line(commands[1], "etcd-3 has no data")
    finish_commands([second_host.start_unit(), *commands])
    assert count_cards_by_host(deployment) == [3, 3, 3]
    assert third_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_long_heartbeat_interval_starts_no_second_cluster(deployment):
    start_without_total_card_count(deployment)
    host = deployment.hosts[0]
    create_connections(host, [1000])
    host.run("settings", "set", "heartbeat_interval_ms=5000", "heartbeat_timeout_ms=15000")
    host.cut_power()
    host.replace_disk()
    # Heartbeats are due at multiples of the interval, so none is due while `up` listens.
    time.sleep(10.2 - time.monotonic() % 5)
    finish_commands([host.start_unit("--no-restart")])
    assert count_connections(host) == 1


def test_host_starts_at_a_new_address_although_its_old_pids_are_in_use(deployment):
    old_host, new_host, _ = deployment.hosts
    # Each boot has the same pids, and its end kills the processes.
    script = '"$@" && "$1" down --no-wait'
    for host in (old_host, new_host):
        prefix = (*host.command_prefix, "unshare", "--pid", "--fork", "--mount-proc",
                  "sh", "-c", script, "sh")
        with deployment.isolate_host(old_host):
            Cluster(old_host.directory, prefix).run_up(
                "--host=host1", f"--address={host.ip_address}", "--capacity=100k", "--timeout=60")


def test_cluster_starts_without_icmp_after_a_card_addition(deployment):
    start_units(deployment.hosts)
    deployment.hosts[1].run("card", "add")
    cut_all_power(deployment)
    with deployment.network.drop_packets(["ip protocol icmp"]):
        start_units(deployment.hosts)
    assert count_cards_by_host(deployment) == [3, 3, 3]


@pytest.mark.parametrize("number", [1, 3])
def test_up_replaces_a_damaged_local_etcd_member(start_cluster, number):
    cluster = start_cluster("--capacity=100k", "--metadata-store=etcd")
    cluster.run("settings", "set", "unconfirmed_quota_percent=21")
    cluster.run("down", "--no-wait")
    (cluster.directory / f"etcd-{number}/member/snap/db").write_bytes(b"damaged" * 10_000)
    assert "replacing that member" in cluster.run_up("--capacity=100k").stderr
    assert cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_host_that_was_failed_over_does_not_replace_a_new_start(deployment):
    start_without_total_card_count(deployment)
    first_host, second_host, third_host = deployment.hosts
    create_connections(first_host, range(1000, 1020))
    with deployment.isolate_host(third_host):
        wait_until(lambda: count_cards_by_host(deployment) == [4, 4, 0])
        first_host.run("settings", "set", "unconfirmed_quota_percent=21")
        second_host.run("down", "--no-wait")
        first_host.run("down", "--no-wait")
        start_units([first_host, second_host])
    wait_until(lambda: "no longer a member" in third_host.read_logs("service-card"))
    assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_crashed_card_keeps_its_id_while_its_cluster_runs(deployment):
    start_without_total_card_count(deployment)
    first_host, *other_hosts = deployment.hosts
    host = max(other_hosts, key=lambda other: "service-card-6" in other.get_pids())
    pids = host.get_pids()
    first_host.cut_power()
    with deployment.network.drop_packets(["iifname eth0 ip daddr 192.0.2.1 ip protocol udp"]):
        command = first_host.start_unit()
        wait_until(lambda: "may still hold connections" in first_host.read_logs("controller"))
        os.kill(pids.pop("service-card-8"), signal.SIGKILL)
        time.sleep(4)  # The supervisor tries to restart a card every second.
    finish_commands([command])
    assert host.get_pids().items() >= pids.items()
    wait_until(lambda: count_cards_by_host(deployment) == [4, 4, 4])


@pytest.mark.parametrize("deployment", ["sqlite", "etcd"], indirect=True)
def test_repeated_up_with_more_cards_takes_no_id_of_a_waiting_host(deployment):
    first_host, second_host, third_host = deployment.hosts
    finish_commands([first_host.start_unit("--no-wait")])
    finish_commands([second_host.start_unit("--no-wait")])
    first_host.run("down", "--no-wait")
    first_host.service_card_count = 4
    finish_commands([first_host.start_unit("--no-wait")])
    first_ids, second_ids = (
        {name.rpartition("-")[2] for name in host.get_pids()
         if "card" in name or "controller" in name}
        for host in (first_host, second_host))
    assert not first_ids & second_ids
    start_units([third_host])
    wait_until(lambda: count_cards_by_host(deployment) == [5, 3, 3])


def test_supervisor_finishes_a_killed_restart_after_the_new_start(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_without_total_card_count(deployment)
    cut_all_power(deployment)
    start_units([first_host, third_host])
    with deployment.isolate_host(second_host):
        command = second_host.start("restart", "--crashed")
        assert any("supervisor-guard" in line for line in command.stderr)  # After the supervisor.
        command.kill()
        command.wait()
    wait_until(lambda: count_cards_by_host(deployment) == [4, 4, 4])


@pytest.mark.parametrize("is_removed", [False, True])
def test_supervisor_restarts_only_the_unremoved_cards_of_an_earlier_start(deployment, is_removed):
    start_without_total_card_count(deployment)
    first_host, *other_hosts = deployment.hosts
    other_host, cut_host = sorted(other_hosts, key=lambda host: "service-card-6" in host.get_pids())
    if is_removed:
        first_host.run("card", "remove", "--host", cut_host.name)
        time.sleep(5)  # The supervisor examines a card a second after its exit.
    with deployment.isolate_host(cut_host):
        wait_until(lambda: sum(count_cards_by_host(deployment)) == 8)
        other_host.run("down", "--no-wait")
        first_host.run("down", "--no-wait")
        start_units([first_host, other_host])
    if is_removed:
        time.sleep(10)
    wait_until(lambda: sum(count_cards_by_host(deployment)) == (8 if is_removed else 12))


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_peer_gives_up_the_etcd_data_of_another_member_list(deployment):
    first_host, second_host, _ = deployment.hosts
    start_units(deployment.hosts)
    cut_all_power(deployment)
    first_host.replace_disk()
    first_host.start_arguments[-1] = "--controller-peers=192.0.2.2,192.0.2.4"
    first_host.run_init(first_host.start_arguments[-1])
    start_units([first_host, second_host, deployment.create_host("host4")])
    assert len(list(second_host.directory.glob("abandoned-store-*/etcd-2"))) == 1
    wait_until(lambda: first_host.get_status()["health"]["state"] == "healthy")


def test_rolling_restart_starts_nothing_after_down(deployment):
    start_units(deployment.hosts)
    host = deployment.hosts[1]
    command = host.start("restart", "--rolling")
    assert any("supervisor" in line for line in command.stderr)
    # The command must not be paused while it has the lock.
    lock = os.open(host.directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    wait_until(lambda: f"-> FLOCK  ADVISORY  WRITE {command.pid} "
               in Path("/proc/locks").read_text())
    command.send_signal(signal.SIGSTOP)
    wait_until(lambda: f"WRITE {command.pid} " not in Path("/proc/locks").read_text())
    os.close(lock)
    host.run("down", "--no-wait")
    command.send_signal(signal.SIGCONT)
    assert command.wait(timeout=60) == 1
    assert host.get_pids() == {}


def test_repeated_up_does_not_evade_a_relay_port_in_use(deployment):
    start_without_total_card_count(deployment)
    host = deployment.hosts[0]
    create_connections(host, [1000])
    host.cut_power()
    script = ("import socket, sys; s = socket.create_server(('', 7403)); print(flush=True); "
              "sys.stdin.read()")
    with subprocess.Popen([*map(str, host.command_prefix), sys.executable, "-c", script],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        assert "port=7403 of address=192.0.2.1 is in use" in host.start_unit().communicate()[1]
    start_units([host])
    assert count_connections(host) == 1


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_added_card_takes_no_port_of_a_crashed_etcd_member(deployment):
    host = deployment.hosts[1]
    host.start_arguments.append("--no-restart")
    start_units(deployment.hosts)
    pid = host.get_pids()["etcd-2"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid))
    host.run("card", "add")
    host.run("restart", "--crashed")


def test_removed_cards_stay_stopped_after_a_new_start_and_a_supervisor_crash(deployment):
    start_without_total_card_count(deployment)
    first_host, *other_hosts = deployment.hosts
    other_host, old_host = sorted(other_hosts, key=lambda host: "service-card-6" in host.get_pids())
    first_host.run("card", "remove", "--host", old_host.name)
    time.sleep(3)
    with deployment.isolate_host(old_host):
        other_host.run("down", "--no-wait")
        first_host.run("down", "--no-wait")
        start_units([first_host, other_host])
    os.kill(old_host.get_pids()["supervisor"], signal.SIGKILL)
    time.sleep(8)
    assert sum(count_cards_by_host(deployment)) == 8
    old_host.run("restart", "--crashed")
    assert sum(count_cards_by_host(deployment)) == 8


def test_cards_that_were_removed_during_a_cut_stay_stopped_after_a_new_start(deployment):
    start_without_total_card_count(deployment)
    first_host, *other_hosts = deployment.hosts
    other_host, cut_host = sorted(other_hosts, key=lambda host: "service-card-6" in host.get_pids())
    with deployment.isolate_host(cut_host):
        wait_until(lambda: sum(count_cards_by_host(deployment)) == 8)
        first_host.run("card", "remove", "--force", "--host", cut_host.name)
        other_host.run("down", "--no-wait")
        first_host.run("down", "--no-wait")
        start_units([first_host, other_host])
    pid = cut_host.get_pids()["service-card-6"]
    wait_until(lambda: not is_process_running(pid))
    time.sleep(5)  # The supervisor examines a card a second after its exit.
    assert sum(count_cards_by_host(deployment)) == 8


@pytest.mark.parametrize("fault", ["cut", "power_loss"])
@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_returning_peer_keeps_its_controller_id_in_a_new_start(deployment, fault):
    start_without_total_card_count(deployment)
    first_host, second_host, third_host = deployment.hosts
    with deployment.isolate_host(third_host):
        wait_until(lambda: sum(count_cards_by_host(deployment)) == 8)
        if fault == "power_loss":
            third_host.cut_power()
        first_host.run("down", "--no-wait")
        second_host.run("down", "--no-wait")
        first_host.service_card_count += 2  # In a new cluster, that would shift the ids.
        commands = [first_host.start_unit(), second_host.start_unit()]
        for command in commands:
            wait_for_reason(command, "--without-peer")
        second_host.run("restart", "--without-peer", third_host.ip_address)
        finish_commands(commands)
        wait_until(lambda: not any("starter" in host.get_pids() for host in deployment.hosts))
    if fault == "power_loss":
        third_host.run("restart", "--crashed")

    def list_controllers():
        return [(member["id"], member["host"], member["state"])
                for member in second_host.get_status()["controllers"]]

    controllers = [(5 + index, host.name, "active") for index, host in enumerate(deployment.hosts)]
    wait_until(lambda: list_controllers() == controllers, timeout_s=30)
    wait_until_rejoined(deployment)
    first_host.cut_power()
    start_units([first_host])
    wait_until(lambda: list_controllers() == controllers)


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_peers_do_not_start_with_another_port(deployment):
    first_host = deployment.hosts[0]
    start_units(deployment.hosts)
    first_host.run("settings", "set", "unconfirmed_quota_percent=21")
    cut_all_power(deployment)
    command = first_host.start_unit("--port=7500", "--no-wait")
    assert "port=7400: repeat the earlier --port" in command.communicate()[1]
    assert command.returncode == 1
    start_units(deployment.hosts)
    assert first_host.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


@pytest.mark.parametrize("is_on_first_host", [False, True])
def test_any_waiting_host_can_remove_a_lost_one_by_force(deployment, is_on_first_host):
    first_host, lost_host, third_host = deployment.hosts
    first_host.service_card_count = 3
    first_host.start_arguments.remove("--total-service-cards=6")
    for host in deployment.hosts:
        start_units([host])
    cut_all_power(deployment)
    first_host.service_card_count += 2 if is_on_first_host else 0
    host = first_host if is_on_first_host else third_host
    with deployment.isolate_host(lost_host):
        commands = [first_host.start_unit(), third_host.start_unit()]
        for command in commands:
            wait_for_reason(command, "cards of host2 may")
        host.run("card", "remove", "--force", "--host", lost_host.name)
        finish_commands(commands)
        wait_until(lambda: count_cards_by_host(deployment) == [
            first_host.service_card_count + 1, 0, 3])

"""The supervisor that `up` and `join` start."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from cluster import EXECUTABLE, finish_traffic, is_process_running, wait_until

# A failover then waits for a new controller even on a loaded machine.
LONG_HOLD = ("--set", "max_hold_ms=9000")


@pytest.fixture
def supervised_cluster(create_cluster):
    cluster = create_cluster()
    cluster.run_up(*LONG_HOLD, is_supervised=True)
    return cluster


def fail_and_await_restart(cluster, *names, signal_number=signal.SIGKILL):
    old_pids = cluster.get_pids()
    for name in names:
        os.kill(old_pids[name], signal_number)
    wait_until(lambda: all(cluster.get_pids()[name] != old_pids[name] for name in names))
    assert not any(is_process_running(old_pids[name]) for name in names)
    wait_until(lambda: all(is_process_running(member["pid"]) and member["state"] == "active"
                           for member in cluster.get_members()))
    assert cluster.wait_until_balanced()["lost_partition_count"] == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_card_fails_over_and_returns_after_the_only_controller_fails(
        supervised_cluster, signal_number):
    generator = supervised_cluster.start_traffic(3, packet_rate="5k")
    pid = supervised_cluster.get_leader()["pid"]
    os.kill(pid, signal_number)
    fail_and_await_restart(supervised_cluster, "service-card-1")
    assert not is_process_running(pid)
    finish_traffic(generator)


def test_relay_and_etcd_restart_and_a_stalled_store_costs_no_controller(create_cluster):
    cluster = create_cluster()
    cluster.run_up("--metadata-store", "etcd", "--relay-count", 1, is_supervised=True)
    pids = cluster.get_pids()
    etcd_names = ["etcd-1", "etcd-2", "etcd-3"]
    for name in etcd_names:
        os.kill(pids[name], signal.SIGSTOP)
    time.sleep(4)
    assert cluster.get_pids() == pids
    fail_and_await_restart(cluster, "relay", "interface-card-5", *etcd_names)
    fail_and_await_restart(cluster, "relay", signal_number=signal.SIGSTOP)
    assert all(map(is_process_running, cluster.get_pids().values()))


def test_idle_cluster_sends_nothing_on_loopback(namespace_prefix, create_cluster):
    cluster = create_cluster(namespace_prefix)
    cluster.run_up(is_supervised=True)
    pids = cluster.get_pids()
    counter_path = Path(f"/proc/{pids['supervisor']}/net/dev")

    def are_counters_constant():
        counters = counter_path.read_text()
        time.sleep(3)
        return counter_path.read_text() == counters

    wait_until(are_counters_constant, timeout_s=10)
    assert cluster.get_pids() == pids


def test_controller_answers_probes_with_the_udp_transport(create_cluster):
    cluster = create_cluster()
    cluster.run_up("--transport", "udp", is_supervised=True)
    pid = cluster.get_leader()["pid"]
    time.sleep(4)
    assert is_process_running(pid)


def test_supervisor_and_guard_restart_each_other(supervised_cluster):
    for name in ("supervisor-guard", "supervisor", "controller-7"):
        fail_and_await_restart(supervised_cluster, name)


def test_host_is_supervised_again_after_a_reboot(supervised_cluster):
    pids = supervised_cluster.get_pids().values()
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    wait_until(lambda: not any(map(is_process_running, pids)))
    supervised_cluster.run("restart", "--crashed")
    assert all(map(is_process_running, supervised_cluster.get_pids().values()))


def test_crashed_card_restarts_after_a_forced_removal_is_refused(supervised_cluster):
    cluster = supervised_cluster
    card = cluster.get_member(cluster.run_json("card", "add")["id"])
    supervisor_pid = cluster.get_pids()["supervisor"]
    os.kill(supervisor_pid, signal.SIGSTOP)
    os.kill(card["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_member(card["id"])["state"] == "dead")
    error = cluster.run_failing("card", "remove", "--force", "--host", card["host"])
    assert "still running" in error
    os.kill(supervisor_pid, signal.SIGCONT)
    wait_until(lambda: cluster.get_member(card["id"])["state"] == "active")


def test_supervisor_undoes_no_command(supervised_cluster):
    cluster = supervised_cluster
    added_ids = cluster.run_json("card", "add", "--count", 2)["ids"]
    cluster.run("card", "remove", 1)
    os.kill(cluster.get_member(2)["pid"], signal.SIGKILL)
    cluster.run("card", "remove", 2, "--force")
    os.kill(cluster.get_member(3)["pid"], signal.SIGKILL)
    cluster.run("card", "restart", 3)
    fail_and_await_restart(cluster, f"service-card-{added_ids[0]}")

    old_pids = cluster.get_pids()
    restart_count = cluster.read_logs("supervisor").count("restarted")
    cluster.run("restart", "--rolling")
    assert not any(map(is_process_running, old_pids.values()))
    assert [card["id"] for card in cluster.get_status()["service_cards"]] == [3, 4, *added_ids]

    pids = cluster.get_pids()
    assert f"stopped {len(old_pids)} " in cluster.run("down").stdout
    assert not any(map(is_process_running, pids.values()))
    assert cluster.read_logs("supervisor").count("restarted") == restart_count


def test_card_that_another_host_removed_stays_stopped(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(is_supervised=True), "--host", "host2",
             "--service-cards", 2, "--interface-cards", 0)
    removed_pid = host.get_pids()["service-card-8"]
    cluster.run("card", "remove", 8)
    wait_until(lambda: not is_process_running(removed_pid))
    fail_and_await_restart(host, "service-card-9")
    assert host.get_pids()["service-card-8"] == removed_pid


def test_card_that_cannot_start_is_retried_until_it_can(supervised_cluster):
    path = supervised_cluster.directory / "processes/service-card-1.toml"
    config = path.read_text()
    path.write_text(config.replace("cluster.key", "missing.key"))
    pid = supervised_cluster.get_member(1)["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: supervised_cluster.read_logs("service-card-1").count("missing.key") >= 2)
    path.write_text(config)
    wait_until(lambda: supervised_cluster.get_member(1)["pid"] != pid)


def test_supervisor_starts_its_own_release_after_an_upgrade(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.executable = Path(shutil.copy(EXECUTABLE, tmp_path))
    cluster.run_up(is_supervised=True)
    cluster.executable.unlink()
    cluster.executable = EXECUTABLE
    fail_and_await_restart(cluster, "controller-7")
    assert Path(f"/proc/{cluster.get_leader()['pid']}/comm").read_text() == "flowring\n"

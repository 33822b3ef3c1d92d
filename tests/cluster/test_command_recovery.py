"""Commands that are interrupted, repeated, run late or run by another user."""

import os
import signal

import pytest

from cluster import is_process_running, wait_until
from test_conntrack_load import build_listing, load_content
from test_hosts import get_host_options

SHORT_RETENTION = ("--set", "dead_member_retention_ms=1")


def get_states(cluster):
    return {member["id"]: member["state"] for member in cluster.get_members()}


def cut_power(pids):
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    wait_until(lambda: not any(map(is_process_running, pids)))


@pytest.mark.parametrize("is_supervised", [False, True])
def test_crashed_card_restarts_after_the_retention(create_cluster, is_supervised):
    cluster = create_cluster()
    cluster.run_up(*SHORT_RETENTION, is_supervised=is_supervised)
    pid = cluster.get_member(1)["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(member["pid"] != pid for member in cluster.get_members()))
    if not is_supervised:
        assert "restarted 1 " in cluster.run("restart", "--crashed").stdout
    wait_until(lambda: get_states(cluster).get(1) == "active")


def test_removed_card_stays_stopped_after_a_controller_restart(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    cluster.run("card", "remove", "--host", "host2")
    wait_until(lambda: not any(map(is_process_running, host.get_pids().values())))
    cluster.run("card", "restart", cluster.get_leader()["id"])
    host.run("card", "add")
    assert "restarted 0 " in host.run("restart", "--crashed").stdout


def test_power_loss_during_a_removal_blocks_no_partition(start_cluster):
    cluster = start_cluster("--service-cards", 5, "--set", "max_open_backfills=1",
                            "max_open_transfers=1")
    pids = cluster.get_pids().values()
    command = cluster.start("card", "remove", 1)
    wait_until(lambda: "service card 1 is draining" in cluster.read_logs("controller"))
    cut_power([*filter(is_process_running, [*pids, command.pid])])
    cluster.run("restart", "--crashed", timeout=90)
    assert [card["id"] for card in cluster.wait_until_balanced()["service_cards"]] == [2, 3, 4, 5]


@pytest.mark.parametrize("is_ignored", [False, True])
def test_hangup_interrupts_up_unless_it_is_ignored(create_cluster, is_ignored):
    cluster = create_cluster(("env", f"--{'ignore' if is_ignored else 'default'}-signal=HUP"))
    command = cluster.start("up", "--service-cards", 3, "--interface-cards", 1, "--capacity", "10k",
                            "--total-service-cards", 4)
    wait_until((cluster.directory / "client.toml").exists)
    pids = cluster.get_pids().values()
    command.send_signal(signal.SIGHUP)
    if is_ignored:
        create_cluster().run(*cluster.get_join_arguments(), "--service-cards", 1,
                             "--interface-cards", 0)
    assert command.wait(timeout=120) == (0 if is_ignored else 1)
    assert set(map(is_process_running, pids)) == {is_ignored}


def test_forced_removal_of_a_host_stops_no_reachable_card(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 1,
             "--interface-cards", 1)
    pids = host.get_pids().values()
    for caller in (host, cluster):
        assert "still running" in caller.run_failing("card", "remove", "--force", "--host", "host2")
    assert all(map(is_process_running, pids))


def test_forced_removal_does_not_count_drained_cards(cluster):
    cluster.run("card", "drain", 1, 5)
    assert "at least 3" in cluster.run_failing("card", "remove", "--force", 2)
    assert "no active interface card" in cluster.run_failing("card", "remove", "--force", 6)


def test_forced_removal_needs_room(start_cluster):
    cluster = start_cluster("--capacity", "20k")
    assert load_content(cluster, build_listing(19_000).encode()).returncode == 0
    cluster.run("settings", "set", "dns_timeout_ms=12000")  # Waits for every card's counts.
    assert "too little capacity" in cluster.run_failing("card", "remove", "--force", 1)


def test_interrupted_restart_is_finished_by_a_rolling_restart(start_cluster):
    cluster = start_cluster("--service-cards", 3)
    command = cluster.start("card", "restart", 5)
    wait_until(lambda: "interface card 5 is draining" in cluster.read_logs("controller"))
    command.kill()
    cluster.run("restart", "--rolling")
    wait_until(lambda: set(get_states(cluster).values()) == {"active"})


def test_rolling_restart_leaves_a_drained_host_drained(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 1,
             "--interface-cards", 1)
    card_ids = host.run_json("card", "drain", "--host", "host2")["ids"]
    pids = host.get_pids().values()
    host.run("restart", "--rolling")
    assert not any(map(is_process_running, pids))
    assert [host.get_member(card_id)["draining"] for card_id in card_ids] == [True, True]


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a directory's owner requires root")
def test_command_of_another_user_changes_nothing(cluster):
    pids = cluster.get_pids()
    os.chown(cluster.directory, 65534, -1)
    try:
        for command in ("card add", "card restart 1", "card remove 1", "restart --rolling", "down"):
            assert "belongs to uid=65534" in cluster.run_failing(*command.split())
        assert not any(member["draining"] for member in cluster.get_members())
    finally:
        os.chown(cluster.directory, 0, -1)
    assert cluster.get_pids() == pids
    assert all(map(is_process_running, pids.values()))


@pytest.mark.parametrize("is_supervised", [False, True])
def test_host_without_an_interface_card_learns_those_of_later_hosts(create_cluster, is_supervised):
    first_host = create_cluster()
    first_host.run_up(*get_host_options(1), "--interface-cards", 0, is_supervised=is_supervised)
    create_cluster().run(*first_host.get_join_arguments(), *get_host_options(2),
                         "--service-cards", 0, "--interface-cards", 1)
    if is_supervised:  # The client library reads only this file.
        wait_until(lambda: "127.0.0.2" in (first_host.directory / "client.toml").read_text())
    assert "0 flow entries" in first_host.run("conntrack", "-L").stderr

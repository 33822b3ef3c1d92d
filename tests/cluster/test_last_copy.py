"""No command stops a running card that holds the last complete copy of a partition."""

import os
import shlex
import signal
import subprocess

import pytest

from cluster import EXECUTABLE, REPOSITORY_DIRECTORY, is_process_running, wait_until
from test_conntrack_load import build_listing, list_records, load_content
from test_hosts import get_host_options

RECORD_COUNT = 2000


@pytest.fixture
def start_hosts(create_cluster):
    """Returns a function that starts hosts with the given numbers of service cards, and records."""

    def start(*card_counts, is_supervised=False):
        hosts = [create_cluster() for _ in card_counts]
        hosts[0].run_up(*get_host_options(1), "--service-cards", card_counts[0], "--no-wait",
                        "--total-service-cards", sum(card_counts), "--interface-cards", 1,
                        is_supervised=is_supervised)
        commands = [
            host.start(*hosts[0].get_join_arguments(), *get_host_options(index + 1),
                       "--service-cards", card_counts[index], "--interface-cards", 0)
            for index, host in enumerate(hosts) if index > 0
        ]
        finish_commands(commands)
        wait_until(lambda: hosts[0].run("settings", "show", check=False).returncode == 0)
        hosts[0].wait_until_balanced()
        assert load_content(hosts[0], build_listing(RECORD_COUNT).encode()).returncode == 0
        return hosts

    return start


def finish_commands(commands):
    for command in commands:
        errors = command.communicate(timeout=180)[1]
        assert command.returncode == 0, errors


def check_records(cluster):
    assert cluster.get_status()["lost_partition_count"] == 0
    assert len(list_records(cluster)) == RECORD_COUNT


def test_down_waits_for_a_stalled_controller(start_hosts):
    first_host, *other_hosts = start_hosts(2, 2, 2)
    pid = first_host.get_leader()["pid"]
    os.kill(pid, signal.SIGSTOP)
    commands = [host.start("down") for host in other_hosts]
    with pytest.raises(subprocess.TimeoutExpired):
        commands[0].wait(timeout=5)
    assert all(is_process_running(pid) for host in other_hosts for pid in host.get_pids().values())
    os.kill(pid, signal.SIGCONT)
    finish_commands(commands)
    check_records(first_host)


def test_down_waits_while_paused_cards_prevent_the_move(start_hosts):
    first_host, second_host = start_hosts(2, 2)
    pids = [first_host.get_member(card_id)["pid"] for card_id in (1, 2)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: not any(first_host.get_member(card_id)["reachable"] for card_id in (1, 2)))
    command = second_host.start("down")
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(timeout=5)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    finish_commands([command])
    check_records(first_host)


def test_down_fails_and_stops_nothing_if_the_move_stays_impossible(start_hosts):
    first_host, second_host, _ = start_hosts(2, 2, 2)
    os.kill(first_host.get_leader()["pid"], signal.SIGKILL)
    pids = second_host.get_pids().values()
    assert "last complete copy" in second_host.run_failing("down")
    assert all(map(is_process_running, pids))


def test_stop_command_of_the_unit_outlasts_a_failed_down(start_hosts):
    first_host, second_host, _ = start_hosts(2, 2, 2)
    os.kill(first_host.get_leader()["pid"], signal.SIGKILL)
    unit = (REPOSITORY_DIRECTORY / "packaging/systemd/flowring.service.in").read_text()
    line = unit.partition("ExecStop=")[2].splitlines()[0]
    program, *arguments = shlex.split(line.replace("/usr/bin/flowring", str(EXECUTABLE)))
    second_host.executable = program
    command = second_host.start(*arguments)
    second_host.executable = EXECUTABLE
    assert any("last complete copy" in message for message in command.stderr)
    first_host.run("restart", "--crashed")
    finish_commands([command])  # systemd ends every process when the command exits.
    check_records(first_host)


def test_hosts_stop_in_turn_after_the_only_controller(start_hosts):
    for host in start_hosts(2, 2, 2):
        host.run("down")
        assert host.get_pids() == {}


def test_down_does_not_count_the_copies_of_a_crashed_host(start_hosts):
    first_host, second_host = start_hosts(2, 2)

    def is_redundant():
        status = first_host.wait_until_balanced()
        return status["same_host_partition_count"] == 0 and all(
            card["state"] == "active" for card in status["service_cards"])

    # A suspicion during the load of the records would make the crash a second failure.
    wait_until(is_redundant)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in first_host.get_pids().values():
            os.kill(pid, signal_number)
    assert "last complete copy" in second_host.run_failing("down")
    first_host.run("restart", "--crashed")
    first_host.wait_until_balanced()
    check_records(first_host)


def test_down_stops_a_single_host_without_its_controller(cluster):
    os.kill(cluster.get_leader()["pid"], signal.SIGKILL)
    assert cluster.run("down").stderr == ""
    assert cluster.get_pids() == {}


def test_supervisor_restarts_the_controller_during_down(start_hosts):
    first_host, second_host = start_hosts(2, 2, is_supervised=True)
    controller_pid = first_host.get_leader()["pid"]
    for pid in second_host.get_pids().values():
        os.kill(pid, signal.SIGSTOP)
    command = first_host.start("down")
    assert "moving the records" in command.stderr.readline()
    wait_until(lambda: not first_host.get_member(5)["reachable"])
    os.kill(controller_pid, signal.SIGKILL)
    wait_until(lambda: "restarted controller" in first_host.read_logs("supervisor")
               or command.poll() is not None)
    assert command.poll() is None


def test_interrupted_addition_drains_the_cards_that_have_joined(start_hosts):
    [cluster] = start_hosts(3)
    # The last card cannot start until its log has a reader.
    log_path = cluster.directory / "logs/service-card-9.log"
    os.mkfifo(log_path)
    command = cluster.start("card", "add", "--count", 4)
    try:
        wait_until(lambda: sum(card["owned_record_count"] > 0
                               for card in cluster.wait_until_balanced()["service_cards"]) == 6)
        command.terminate()
    finally:
        descriptor = os.open(log_path, os.O_RDONLY | os.O_NONBLOCK)
    errors = command.communicate(timeout=180)[1]
    os.close(descriptor)
    assert "interrupted" in errors
    assert sum(name.startswith("service-card") for name in cluster.get_pids()) == 3
    check_records(cluster)


def test_concurrent_forced_removals_lose_nothing(start_hosts):
    [cluster] = start_hosts(6)
    # Both commands get their first answer at the same time.
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGSTOP)
    commands = [cluster.start("card", "remove", "--force", card_id) for card_id in (1, 2)]
    with pytest.raises(subprocess.TimeoutExpired):
        commands[0].wait(timeout=0.3)
    os.kill(pid, signal.SIGCONT)
    finish_commands(commands)
    check_records(cluster)


def test_paused_cards_with_the_last_copies_are_not_stopped(start_hosts):
    [cluster] = start_hosts(6)
    pids = [cluster.get_member(card_id)["pid"] for card_id in (1, 2)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: not any(cluster.get_member(card_id)["reachable"] for card_id in (1, 2)))
    commands = [cluster.start("card", "restart", 1), cluster.start("card", "remove", "--force", 2)]
    for command in commands:
        assert "last complete copy" in command.communicate(timeout=180)[1]
        assert command.returncode == 1
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    check_records(cluster)

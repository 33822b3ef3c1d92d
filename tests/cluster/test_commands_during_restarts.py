"""No restart undoes an operator's drain, resume or removal."""

import os
import re
import signal

import pytest

from cluster import COMMAND_TIMEOUT_S, is_process_running, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--service-cards", 3, "--interface-cards", 3, "--capacity", "100k")


def is_drain_kept(cluster, operator_host):
    # What an interrupted `card restart 5` of 0.3.0 leaves behind.
    cluster.run("card", "drain", 5)
    (cluster.directory / "processes/interface-card-5.restarting").touch()
    operator_host.run("card", "resume", 5)
    operator_host.run("card", "drain", 5)
    cluster.run("restart", "--rolling")
    card = cluster.get_member(5)
    return card["draining"] and card["drained_by_operator"]


def test_rolling_restart_keeps_a_later_local_drain(cluster):
    assert is_drain_kept(cluster, cluster)


def test_rolling_restart_keeps_a_later_remote_drain(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    assert is_drain_kept(cluster, host)


@pytest.mark.parametrize("operation, states", [
    ("drain", ["drained"]), ("resume", ["active"]), ("remove", [])])
def test_rolling_restart_keeps_a_command_that_began_later(
        cluster, create_cluster, operation, states):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    if operation == "resume":
        host.run("card", "drain", 6)
    command = cluster.start("restart", "--rolling")
    assert any("restarting service-card-1" in line for line in command.stderr)
    command.send_signal(signal.SIGSTOP)
    host.run("card", operation, 6)
    command.send_signal(signal.SIGCONT)
    errors = command.communicate()[1]
    assert command.returncode == 0, errors
    cards = cluster.get_status()["interface_cards"]
    assert [card["state"] for card in cards if card["id"] == 6] == states


def test_card_that_another_host_removes_is_not_restarted(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    removal = host.start("card", "remove", 6)
    wait_until(lambda: all(
        member["leaving"] for member in cluster.get_members() if member["id"] == 6))
    assert "is not started again" in cluster.run_failing("card", "restart", 6)
    assert removal.wait() == 0
    assert all(member["id"] != 6 for member in cluster.get_members())


def test_refused_restart_drains_no_card(cluster):
    path = cluster.directory / "processes/interface-card-6.toml"
    path.write_text(re.sub(r"(?m)^host = .*$", "host = 'other'", path.read_text(), count=1))
    assert "is not started again" in cluster.run_failing("card", "restart", 6)
    assert cluster.get_member(6)["state"] == "active"


@pytest.mark.parametrize("name", ["service-card-4", "interface-card-6"])
@pytest.mark.parametrize("operation, states", [
    ("drain", ["drained"]), ("resume", ["active"]), ("remove", [])])
def test_command_during_the_replacement_of_its_card_is_kept(
        start_cluster, create_cluster, name, operation, states):
    cluster = start_cluster("--capacity", "100k")
    card_id = int(name[-1])
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    if operation == "resume":
        host.run("card", "drain", card_id)
    # The start of the new process blocks until this FIFO has a reader.
    log_path = cluster.directory / f"logs/{name}.log"
    log_path.unlink()
    os.mkfifo(log_path)
    old_pid = cluster.get_pids()[name]
    command = cluster.start("restart", "--rolling")
    try:
        wait_until(lambda: not is_process_running(old_pid))
        host.run("card", operation, card_id)
    finally:
        reader = os.open(log_path, os.O_RDONLY | os.O_NONBLOCK)
    # After an exit, the command reads the log. Without a writer, it would block in open().
    writer = os.open(log_path, os.O_WRONLY)
    wait_until(lambda: cluster.get_pids()[name] != old_pid)
    log_path.unlink()
    os.close(writer)
    errors = command.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    os.close(reader)
    assert command.returncode == 0, errors
    wait_until(lambda: all(member["state"] != "draining" for member in cluster.get_members()))
    assert [card["state"] for card in cluster.get_members() if card["id"] == card_id] == states


def test_drain_outlasts_a_crash(start_cluster):
    cluster = start_cluster("--capacity", "100k")
    cluster.run("card", "drain", 1)
    os.kill(cluster.get_member(1)["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_member(1)["dead"])
    cluster.run("restart", "--crashed")
    assert cluster.get_member(1)["state"] == "drained"
    cluster.run("card", "resume", 1)
    assert cluster.get_member(1)["state"] == "active"

"""A start that waits for hosts, or follows one with other options."""

import contextlib
import os
import shutil
import signal
import time

import pytest

from cluster import is_process_running, wait_until
from known_issue import check_promise, mark_known_issue
from unit_hosts import UnitDeployment, finish_commands, start_units


@pytest.fixture(params=["sqlite"])
def deployment(request, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield UnitDeployment(tmp_path, cleanup, request.param)


def check_refusal(command, option):
    assert f"is waiting with the {option}" in command.communicate()[1]
    assert command.returncode == 1


def test_waiting_host_does_not_keep_a_lower_capacity(deployment):
    first_host, second_host, _ = deployment.hosts
    finish_commands([first_host.start_unit("--no-wait")])
    finish_commands([second_host.start_unit("--no-wait")])
    first_host.run("down", "--no-wait")
    first_host.start_arguments[1] = "--capacity=400k"
    check_refusal(first_host.start_unit("--no-wait"), "--capacity")
    second_host.run("down", "--no-wait")
    start_units(deployment.hosts)
    assert len({card["record_limit"] for card in first_host.get_status()["service_cards"]}) == 1


def leave_peers_waiting(deployment):
    """Returns with the first host stopped, and set up for a start without the peers."""
    first_host = deployment.hosts[0]
    first_host.service_card_count = 1
    finish_commands([host.start_unit("--no-wait") for host in deployment.hosts])
    first_host.run("down", "--no-wait")
    first_host.service_card_count = 2
    first_host.start_arguments[-1] = "--metadata-store=sqlite"


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_sqlite_does_not_start_beside_waiting_peers(deployment):
    leave_peers_waiting(deployment)
    check_refusal(deployment.hosts[0].start_unit("--no-wait"), "metadata store")


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_peers_that_missed_a_start_with_sqlite_stop_their_controllers(deployment):
    first_host, *peers = deployment.hosts
    leave_peers_waiting(deployment)
    with deployment.isolate_host(first_host):
        finish_commands([first_host.start_unit("--no-wait")])
    wait_until(lambda: not any(
        name.startswith(("controller", "etcd")) for peer in peers for name in peer.get_pids()),
        timeout_s=30)
    wait_until(lambda: first_host.get_status()["health"]["state"] == "healthy")
    status = peers[0].wait_until_balanced()
    assert (len(status["controllers"]), len(status["service_cards"])) == (1, 6)


def run_up_without_peers_on_an_empty_disk(deployment):
    """Returns the command, which runs on the first host while its controller peers serve."""
    first_host, peer, _ = deployment.hosts
    start_units(deployment.hosts)
    first_host.cut_power()
    wait_until(lambda: any(controller["leader"] and controller["host"] != first_host.name
                           for controller in peer.get_status()["controllers"]))
    first_host.replace_disk()
    first_host.start_arguments = ["up", "--capacity=200k"]
    first_host.service_card_count = 3
    return first_host.start_unit()


@mark_known_issue("the host has no record of its peers, and does not hear them")
@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_up_without_its_controller_peers_starts_no_second_cluster(deployment):
    command = run_up_without_peers_on_an_empty_disk(deployment)
    command.communicate()
    check_promise(command.returncode != 0 or len(deployment.hosts[0].get_members()) > 5,
                  "the first host serves a table of its own")


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_card_that_joins_a_second_cluster_stops_no_live_controller(deployment):
    first_host, peer, _ = deployment.hosts
    finish_commands([run_up_without_peers_on_an_empty_disk(deployment)])
    pids = peer.get_pids()
    os.kill(pids[min(name for name in pids if name.startswith("service-card"))], signal.SIGKILL)
    wait_until(lambda: peer.name in {member["host"] for member in first_host.get_members()})
    time.sleep(3)  # The supervisor compares its host with the leader's members every second.
    assert {item for item in pids.items() if item[0].startswith(("controller", "etcd"))} <= set(
        peer.get_pids().items())


def test_hosts_are_removed_by_force_one_after_another_before_a_start(deployment):
    first_host, *lost_hosts = deployment.hosts
    start_units(deployment.hosts)
    for host in deployment.hosts:
        host.cut_power()
    with deployment.isolate_host(first_host):
        command = first_host.start_unit()
        wait_until(lambda: "may still hold connections" in first_host.read_logs("controller")
                   and (first_host.directory / "client.toml").exists())
        for host in lost_hosts:
            first_host.run("card", "remove", "--force", "--host", host.name)
        finish_commands([command])


@pytest.mark.parametrize("is_supervised", [False, True])
def test_waiting_card_with_the_id_of_a_removed_one_restarts(deployment, is_supervised):
    first_host, *other_hosts = deployment.hosts
    start_units(deployment.hosts)
    first_host.run("card", "remove", 2)
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    options = [] if is_supervised else ["--no-restart"]
    finish_commands([first_host.start_unit("--no-wait", *options)])
    pid = first_host.get_pids()["service-card-2"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid))
    commands = [] if is_supervised else [first_host.start("restart", "--crashed")]
    finish_commands([*(host.start_unit(timeout_s=30) for host in other_hosts), *commands])
    assert len(first_host.wait_until_balanced()["service_cards"]) == 6


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_replaced_etcd_member_starts_with_an_empty_disk_before_the_quorum(deployment):
    first_host, second_host, third_host = deployment.hosts
    start_units(deployment.hosts)
    second_host.cut_power()
    second_host.replace_disk()
    start_units([second_host])
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    second_host.replace_disk()
    commands = [first_host.start_unit(), second_host.start_unit()]
    wait_until(lambda: "controller-5" in second_host.get_pids())
    finish_commands([*reversed(commands), third_host.start_unit()])


@mark_known_issue("up compares the store with the directory's, not with the running cluster's")
def test_disk_from_before_a_store_change_rejoins(deployment, tmp_path):
    first_host, *other_hosts = deployment.hosts
    finish_commands([first_host.start_unit("--metadata-store=etcd"),
                     *(host.start_unit() for host in other_hosts)])
    for host in deployment.hosts:
        host.run("down", "--no-wait")
    shutil.copytree(first_host.directory, tmp_path / "backup")
    first_host.start_arguments.append("--metadata-store=sqlite")
    start_units(deployment.hosts)
    first_host.cut_power()
    first_host.replace_disk(tmp_path / "backup")
    command = first_host.start_unit()
    errors = command.communicate()[1]
    if command.returncode != 0:
        assert "move it aside" in errors
        first_host.replace_disk()
        start_units([first_host])
    assert first_host.wait_until_balanced()["lost_partition_count"] == 0
    check_promise(command.returncode == 0, errors)

"""An unfinished `up` is repeated with other options, while hosts that have joined it wait."""

import contextlib

import pytest

from cluster import wait_until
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

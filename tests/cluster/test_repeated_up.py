"""A start that waits for hosts, or follows one with other options."""

import contextlib
import os
import re
import signal

import pytest

from cluster import is_process_running, wait_until
from unit_hosts import UnitDeployment, finish_commands, start_units


@pytest.fixture(params=["sqlite"])
def deployment(request, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield UnitDeployment(tmp_path, cleanup, request.param)


def list_record_limits(host):
    return {card["record_limit"] for card in host.get_status()["service_cards"]}


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_waiting_host_does_not_keep_a_lower_capacity(deployment, is_cut_off):
    first_host, second_host, third_host = deployment.hosts
    finish_commands([first_host.start_unit("--no-wait")])
    finish_commands([second_host.start_unit("--no-wait")])
    first_host.run("down", "--no-wait")
    first_host.start_arguments[1] = "--capacity=400k"
    third_host.service_card_count = 4 if is_cut_off else 2
    with deployment.isolate_host(second_host) if is_cut_off else contextlib.nullcontext():
        start_units([first_host, third_host])
    wait_until(lambda: sum(card["host"] == "host2" and card["state"] == "active"
                           for card in first_host.get_members()) == 3)
    assert len(list_record_limits(first_host)) == 1


@pytest.mark.parametrize("arguments", [[], ["--no-wait"]])
def test_rejoining_host_reports_what_it_did_not_apply(deployment, arguments):
    first_host, second_host, _ = deployment.hosts
    start_units(deployment.hosts)
    record_limits = list_record_limits(first_host)
    first_host.run("down")
    first_host.start_arguments[1] = "--capacity=1M"
    output, errors = first_host.start_unit(*arguments).communicate()
    assert 200_000 <= int(re.search(r"for (\d+) connections", output)[1]) < 200_010
    assert "--capacity=1000000 was not applied" in errors
    assert "--set were not applied" in errors
    wait_until(lambda: {member["state"] for member in first_host.get_members()} == {"active"})
    assert list_record_limits(first_host) == record_limits
    second_host.cut_power()
    assert "not --weight=2" in second_host.start_unit("--weight=2", *arguments).communicate()[1]


def leave_peers_waiting(deployment):
    """Returns with the first host stopped, and set up for a start without the peers."""
    first_host = deployment.hosts[0]
    first_host.service_card_count = 1
    finish_commands([host.start_unit("--no-wait") for host in deployment.hosts])
    first_host.run("down", "--no-wait")
    first_host.service_card_count = 2
    first_host.start_arguments[-1] = "--metadata-store=sqlite"
    first_host.run_init("--metadata-store=sqlite")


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


@pytest.mark.parametrize("is_supervised", [False, True])
def test_waiting_card_restarts(deployment, is_supervised):
    first_host, *other_hosts = deployment.hosts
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

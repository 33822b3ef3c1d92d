"""After a full stop, controller peers return with old or empty disks."""

import contextlib
import shutil

import pytest

from cluster import wait_until
from test_host_restarts import (
    count_connections, create_connections, start_without_total_card_count)
from unit_hosts import (
    UnitDeployment, finish_commands, start_units, wait_for_background_reason, wait_for_reason)

SETTING_NAME = "unconfirmed_quota_percent"


@pytest.fixture
def hosts(tmp_path):
    with contextlib.ExitStack() as cleanup:
        hosts = UnitDeployment(tmp_path, cleanup, "etcd").hosts
        start_units(hosts)
        hosts[0].run("settings", "set", f"{SETTING_NAME}=21")
        yield hosts


def get_backup_directory(host):
    return host.directory.with_name(host.name + "-backup")


def back_up_host(host):
    host.run("down")
    shutil.copytree(host.directory, get_backup_directory(host))
    start_units([host])


def stop_after_commit_without(hosts, lagging_host):
    """Only the disks of the other two hosts have the value 22."""
    lagging_host.run("down")
    other_hosts = [host for host in hosts if host is not lagging_host]
    wait_until(lambda: other_hosts[0].start("settings", "set", f"{SETTING_NAME}=22").wait() == 0)
    for host in other_hosts:
        host.run("down", "--no-wait")


def get_setting(host):
    return host.run_json("settings", "show")[SETTING_NAME]


def wait_until_started(hosts):
    wait_until(lambda: not any(
        (host.directory / "processes/pending-start.json").exists() for host in hosts))


def check_every_member_votes(hosts, stopped_host):
    wait_until(lambda: hosts[0].get_status()["health"]["state"] == "healthy")
    stopped_host.cut_power()
    host = next(host for host in hosts if host is not stopped_host)
    wait_until(lambda: host.start("settings", "set", f"{SETTING_NAME}=23").wait() == 0)


@pytest.mark.parametrize("restored_index, has_backup", [(1, True), (0, True), (0, False)])
def test_old_or_empty_disk_does_not_outvote_a_confirmed_setting(hosts, restored_index, has_backup):
    restored_host, lagging_host = hosts[restored_index], hosts[1 - restored_index]
    if has_backup:
        back_up_host(restored_host)
    stop_after_commit_without(hosts, lagging_host)
    restored_host.replace_disk(get_backup_directory(restored_host) if has_backup else None)
    finish_commands([hosts[0].start_unit("--no-wait")])
    start_units(hosts[1:2])  # It returns once the start makes no progress.
    start_units(hosts[2:])
    wait_until_started(hosts)
    assert get_setting(hosts[2]) == 22
    check_every_member_votes(hosts, lagging_host)


@pytest.mark.parametrize(
    "restored_indexes, accepted_indexes", [((1, 2), (1,)), ((0, 1, 2), (0, 2))])
def test_restored_majority_waits_for_init(hosts, restored_indexes, accepted_indexes):
    for host in hosts:
        host.run("down", "--no-wait")
    for host in (hosts[index] for index in restored_indexes):
        shutil.copytree(host.directory, get_backup_directory(host))
        host.replace_disk(get_backup_directory(host))
    commands = [host.start_unit("--no-wait") for host in hosts]
    for index in restored_indexes:
        assert "`flowring init --force`" in commands[index].communicate()[1]
        wait_for_background_reason(hosts[index], "no quorum")
    commands[0].wait()
    for host in (hosts[index] for index in accepted_indexes):
        host.run("down", "--no-wait")
        host.run("init", "--force")
    start_units([hosts[index] for index in accepted_indexes])
    wait_until_started(hosts)
    assert get_setting(hosts[0]) == 21
    check_every_member_votes(hosts, hosts[accepted_indexes[0]])


def restore_disk_image(host):
    """As in an image, the markers stay valid."""
    member_directory, = host.directory.glob("etcd-*/member")
    shutil.rmtree(member_directory)
    (get_backup_directory(host) / member_directory.relative_to(host.directory)).rename(
        member_directory)


@pytest.mark.parametrize("restored_index, lagging_index", [(1, 0), (0, 2), (1, 2), (2, 1)])
def test_disk_image_does_not_outvote_a_confirmed_setting(hosts, restored_index, lagging_index):
    restored_host, lagging_host = hosts[restored_index], hosts[lagging_index]
    intact_host = hosts[3 - restored_index - lagging_index]
    back_up_host(restored_host)
    stop_after_commit_without(hosts, lagging_host)
    restore_disk_image(restored_host)
    # `join` needs the first host's controller.
    early_hosts = [host for host in hosts if host is not intact_host or host is hosts[0]]
    start_units(early_hosts)
    start_units([host for host in hosts if host not in early_hosts])
    wait_until_started(hosts)
    assert get_setting(lagging_host) == 22
    check_every_member_votes(hosts, intact_host)


def test_disk_image_does_not_vote_after_a_restart_of_crashed_processes(hosts):
    back_up_host(hosts[1])
    hosts[0].cut_power()
    wait_until(lambda: hosts[2].start("settings", "set", f"{SETTING_NAME}=22").wait() == 0)
    for host in hosts[1:]:
        host.cut_power()
    restore_disk_image(hosts[1])
    # The member must start also after its command has ended.
    command = hosts[1].start("restart", "--crashed")
    start_units(hosts[:1])
    command.terminate()
    command.wait()
    finish_commands([hosts[2].start("restart", "--crashed")])
    wait_until_started(hosts)
    assert get_setting(hosts[0]) == 22
    hosts[2].cut_power()
    wait_until(lambda: hosts[0].start("settings", "set", f"{SETTING_NAME}=23").wait() == 0)


def test_damaged_member_with_the_newer_log_is_replaced_after_a_full_stop(hosts):
    stop_after_commit_without(hosts, hosts[2])
    (hosts[1].directory / "etcd-2/member/snap/db").write_bytes(b"damaged" * 10_000)
    start_units(hosts)
    wait_until_started(hosts)
    assert get_setting(hosts[2]) == 22
    check_every_member_votes(hosts, hosts[2])


@pytest.mark.parametrize("operator_index", [0, 1])
def test_one_command_continues_a_start_without_a_lost_peer(hosts, operator_index):
    for host in hosts:
        host.cut_power()
    commands = [host.start_unit() for host in hosts[:2]]
    for command in commands:
        wait_for_reason(command, "`flowring restart --without-peer ADDRESS`")
    host, other_host = hosts[operator_index], hosts[1 - operator_index]
    assert "answers" in host.run_failing("restart", "--without-peer", other_host.ip_address)
    assert "not the address" in host.run_failing("restart", "--without-peer", "192.0.2.9")
    assert "removed 3 cards" in host.run("restart", "--without-peer", hosts[2].ip_address).stdout
    finish_commands(commands)
    wait_until_started(hosts[:2])
    assert get_setting(host) == 21
    assert len(host.wait_until_balanced()["service_cards"]) == 4
    start_units(hosts[2:])
    check_every_member_votes(hosts, hosts[0])


def test_two_peers_regain_the_quorum_of_a_running_cluster(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "etcd")
        start_without_total_card_count(deployment)
        first_host, second_host, third_host = deployment.hosts
        create_connections(first_host, range(1000, 1005))
        third_host.run("down")
        second_host.run("down")
        start_units([second_host])
        first_host.run("settings", "set", f"{SETTING_NAME}=22")
        assert count_connections(first_host) == 5

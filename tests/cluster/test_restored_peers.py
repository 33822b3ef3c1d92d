"""After a full stop, controller peers return with old or empty disks."""

import contextlib
import shutil

import pytest

from cluster import wait_until
from known_issue import check_promise, mark_known_issue
from unit_hosts import UnitDeployment, finish_commands, start_units, wait_for_background_reason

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


@mark_known_issue("an etcd member votes with the data of a disk image", is_deterministic=False)
def test_disk_image_does_not_outvote_a_confirmed_setting(hosts):
    back_up_host(hosts[1])
    stop_after_commit_without(hosts, hosts[0])
    # As in an image, the markers stay valid.
    member_directory = hosts[1].directory / "etcd-2/member"
    shutil.rmtree(member_directory)
    (get_backup_directory(hosts[1]) / "etcd-2/member").rename(member_directory)
    start_units(hosts[:2])
    hosts[2].start_unit(timeout_s=20).communicate()
    wait_until_started(hosts[:2])
    check_promise(get_setting(hosts[0]) == 22, "the confirmed setting is lost")

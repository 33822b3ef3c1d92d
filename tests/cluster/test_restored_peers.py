"""After a full stop, controller peers return with old or empty disks."""

import contextlib
import shutil

import pytest

from cluster import COMMAND_TIMEOUT_S, wait_until
from test_host_restarts import (
    count_connections, create_connections, start_without_total_card_count)
from unit_hosts import (
    UnitDeployment, finish_commands, start_units, wait_for_background_reason, wait_for_reason)

SETTING_NAME = "unconfirmed_quota_percent"


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "etcd")
        start_units(deployment.hosts)
        deployment.hosts[0].run("settings", "set", f"{SETTING_NAME}=21")
        yield deployment


@pytest.fixture
def hosts(deployment):
    return deployment.hosts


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


def check_quorum_without(hosts, stopped_host):
    stopped_host.cut_power()
    host = next(host for host in hosts if host is not stopped_host)
    wait_until(lambda: host.start("settings", "set", f"{SETTING_NAME}=23").wait() == 0)


def check_every_member_votes(hosts, stopped_host):
    wait_until(lambda: hosts[0].get_status()["health"]["state"] == "healthy")
    check_quorum_without(hosts, stopped_host)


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
    # `join` would wait for the first host's controller.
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
    check_quorum_without(hosts, hosts[2])


def test_rebooted_peer_starts_no_card_before_its_member_is_checked(hosts):
    """A running process would count as proof that the disk is not an image."""
    card_id = next(name for name in hosts[1].get_pids() if "service" in name).rpartition("-")[2]
    hosts[1].cut_power()
    for arguments in (("card", "restart", card_id), ("card", "add")):
        assert "run `flowring restart --crashed`" in hosts[1].run_failing(*arguments)
    finish_commands([hosts[1].start("restart", "--crashed")])
    wait_until_started(hosts)


@pytest.mark.parametrize("cut_index, restored_index", [(0, 1), (1, 0)])
def test_disk_image_forms_no_quorum_with_a_host_that_was_cut_off(
        deployment, cut_index, restored_index):
    hosts = deployment.hosts
    restored_host = hosts[restored_index]
    back_up_host(restored_host)
    with deployment.isolate_host(hosts[cut_index]):
        wait_until(lambda: hosts[2].start("settings", "set", f"{SETTING_NAME}=22").wait() == 0)
        restored_host.cut_power()
        hosts[2].cut_power()
    restore_disk_image(restored_host)
    command = restored_host.start_unit()
    errors = command.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    assert command.returncode == 0, errors
    start_units(hosts[2:])
    wait_until_started(hosts)
    assert get_setting(hosts[cut_index]) == 22
    assert "`flowring restart --without-peer ADDRESS`" in errors
    check_quorum_without(hosts, hosts[cut_index])


@pytest.mark.parametrize("replaced_index, has_image", [(0, True), (2, False)])
def test_member_with_a_removed_id_does_not_block_a_start(hosts, replaced_index, has_image):
    """Both an image from before a replacement and an empty disk give the member its first id."""
    host = hosts[replaced_index]
    if has_image:
        back_up_host(host)
    host.cut_power()
    host.replace_disk()
    start_units([host])
    host.run("settings", "set", f"{SETTING_NAME}=22")
    for other_host in hosts:
        other_host.cut_power()
    if has_image:
        restore_disk_image(host)
    else:
        host.replace_disk()
    for other_host in hosts:
        command = other_host.start_unit("--no-wait")
        errors = command.communicate(timeout=COMMAND_TIMEOUT_S)[1]
        # A member that exits after its command has returned would be restarted forever.
        assert command.returncode == 0 and "exited" not in errors, errors
    wait_until_started(hosts)
    assert get_setting(host) == 22
    check_every_member_votes(hosts, hosts[1])


@pytest.mark.parametrize("damaged_index", [0, 1])
def test_damaged_member_with_the_newer_log_is_replaced_after_a_full_stop(hosts, damaged_index):
    stop_after_commit_without(hosts, hosts[2])
    database_path, = hosts[damaged_index].directory.glob("etcd-*/member/snap/db")
    database_path.write_bytes(b"damaged" * 10_000)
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


@pytest.mark.parametrize("stop", ["power_loss", "down"])
def test_one_command_continues_a_start_without_the_first_host(hosts, stop):
    for host in hosts:
        if stop == "down":
            host.run("down", "--no-wait")
        else:
            host.cut_power()
    finish_commands([host.start_unit("--no-wait") for host in hosts[1:]])
    hosts[1].run("restart", "--without-peer", hosts[0].ip_address)
    wait_until_started(hosts[1:])
    assert get_setting(hosts[2]) == 21
    # Cards that were failed over stay members.
    wait_until(lambda: [card["state"] for card in hosts[2].get_status()["service_cards"]
                        if card["state"] != "dead"] == ["active"] * 4)
    hosts[2].wait_until_balanced()
    create_connections(hosts[2], range(1000, 1005))
    start_units(hosts[:1])
    assert count_connections(hosts[0]) == 5


def test_override_ends_with_a_killed_command(hosts):
    """host3's etcd member must not start beside host1's, which lacks the value 22."""
    back_up_host(hosts[2])
    stop_after_commit_without(hosts, hosts[0])
    restore_disk_image(hosts[2])
    finish_commands([hosts[0].start_unit("--no-wait")])
    command = hosts[0].start("restart", "--without-peer", hosts[1].ip_address)
    wait_until(lambda: "etcd-1" in hosts[0].get_pids())
    command.kill()
    command.wait()
    finish_commands([hosts[2].start_unit("--no-wait")])
    assert "etcd-3" not in hosts[2].get_pids()
    start_units(hosts[1:2])
    wait_until_started(hosts)
    assert get_setting(hosts[0]) == 22


def test_without_peer_restores_the_quorum_of_a_running_cluster(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "etcd")
        start_without_total_card_count(deployment)
        first_host, second_host, third_host = deployment.hosts
        create_connections(first_host, range(1000, 1005))
        third_host.run("down")
        second_host.run("down")
        finish_commands([second_host.start_unit("--no-wait")])
        second_host.run("restart", "--without-peer", third_host.ip_address)
        wait_until_started([second_host])
        first_host.run("settings", "set", f"{SETTING_NAME}=22")
        assert count_connections(first_host) == 5

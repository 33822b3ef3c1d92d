"""Outages of the whole control plane, and stores that return with an old or empty disk."""

import shutil
import signal

import pytest

from fault_scenario import STORES, TRANSPORTS, run_scenario
from faults.convergence import wait_for_convergence, wait_for_failover
from faults.injection import (
    FAULTS, PROCESS_FAULTS, crash_processes, pause_processes, send_signal, wait_for_exit,
)
from faults.traffic import check_admission


def check_failover(deployment):
    wait_for_convergence(deployment)
    cards = deployment.list_processes("service-card")[:1]
    with crash_processes(deployment, cards):
        wait_for_failover(deployment, cards)


def list_store_paths(directory):
    return [*directory.glob("metadata.db*"), *directory.glob("etcd-*")]


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("fault_name", PROCESS_FAULTS)
@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_traffic_continues_without_any_process_of_role(tmp_path, role, fault_name, transport):
    with run_scenario(tmp_path, store="etcd", transport=transport) as deployment:
        with FAULTS[fault_name](deployment, deployment.list_processes(role)):
            for _ in range(3):
                check_admission(deployment)
        check_failover(deployment)


@pytest.mark.parametrize("store, transport", zip(STORES, reversed(TRANSPORTS)))
@pytest.mark.parametrize("fault_name", PROCESS_FAULTS)
def test_card_crash_during_controller_outage_is_repaired_later(
        tmp_path, fault_name, store, transport):
    with run_scenario(tmp_path, store=store, transport=transport) as deployment:
        card = deployment.list_processes("service-card")[0]
        with FAULTS[fault_name](deployment, deployment.list_processes("controller")):
            send_signal([card], signal.SIGKILL)
            wait_for_exit([card])
        card.host.run_command("restart", "--crashed")


@pytest.mark.parametrize("store", STORES)
@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_store_that_lost_entries_publishes_no_second_history(tmp_path, disk, transport, store):
    with run_scenario(tmp_path, store=store, transport=transport) as deployment:
        host = deployment.client_host
        control_plane = deployment.list_processes("controller") + deployment.list_processes("etcd")
        with pause_processes(deployment, control_plane):
            shutil.copytree(host.directory, tmp_path / "old", ignore=shutil.ignore_patterns(
                "logs", "*.tsv", "*.tmp", "*-shm"))
        wait_for_convergence(deployment)
        host.run_command("card", "add")
        deployment.set_settings(icmp_timeout_ms=1_234_567)
        card_pids = [card["pid"] for card in deployment.get_status()["service_cards"]]

        # The second crash shows that the restored store can be read back.
        for is_disk_replaced in (True, False):
            ring_version = deployment.get_status()["ring_version"]
            with crash_processes(deployment, control_plane):
                wait_for_exit(control_plane)
                if is_disk_replaced:
                    (tmp_path / "lost").mkdir()
                    for path in list_store_paths(host.directory):
                        shutil.move(path, tmp_path / "lost")
                    for path in list_store_paths(tmp_path / disk):
                        shutil.move(path, host.directory)
                check_admission(deployment)
            wait_for_convergence(deployment)
            status = deployment.get_status()
            assert status["ring_version"] > ring_version
            assert [card["pid"] for card in status["service_cards"]] == card_pids
            assert host.run_json("settings", "show")["icmp_timeout_ms"] == 1_234_567
        assert any("restoring it" in path.read_text()
                   for path in host.directory.glob("logs/controller*"))
        check_failover(deployment)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_paused_leader_does_not_undo_the_changes_of_its_successor(tmp_path, transport):
    with run_scenario(tmp_path, store="etcd", transport=transport) as deployment:
        leader = deployment.get_leader()
        with pause_processes(deployment, [leader]):
            wait_for_failover(deployment, [leader])
            new_card_id = deployment.client_host.run_json("card", "add")["id"]
            deployment.client_host.run_command("card", "remove", 1)
        wait_for_convergence(deployment)
        cards = deployment.get_status()["service_cards"]
        assert [card["id"] for card in cards] == [2, 3, 4, new_card_id]

"""Two hosts in network namespaces, which cannot tell a cut from the other's crash."""

import contextlib

import pytest

from cluster import wait_until
from test_conntrack_load import build_listing, list_records, load_content
from unit_hosts import UnitDeployment, finish_commands

RECORD_COUNT = 2000


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "sqlite")
        first_host, second_host = deployment.hosts = deployment.hosts[:2]
        # The first host has enough cards to start an empty table by itself.
        first_host.start_arguments.remove("--total-service-cards=6")
        first_host.service_card_count = second_host.service_card_count = 3
        deployment.start_with_fault_settings()
        assert first_host.wait_until_balanced()["same_host_partition_count"] == 0
        assert load_content(first_host, build_listing(RECORD_COUNT).encode()).returncode == 0
        yield deployment


def wait_for_failover(host):
    def is_repaired():
        status = host.get_status()
        return (not any(card["reachable"] for card in status["service_cards"]
                        if card["host"] != host.name)
                and status["degraded_partition_count"] == 0)

    wait_until(is_repaired)


def test_reboot_of_the_cut_off_controller_host_keeps_the_connections(deployment):
    host = deployment.hosts[0]
    with deployment.isolate_host(host):
        wait_for_failover(host)
        host.cut_power()
        command = host.start_unit()
        wait_until(lambda: "may still hold connections" in host.read_logs("controller")
                   and (host.directory / "client.toml").exists() or command.poll() is not None)
    finish_commands([command])
    status = host.wait_until_balanced()
    assert len(list_records(host)) == RECORD_COUNT
    # The changes during the cut are lost, and no controller can know that there were none.
    assert status["lost_partition_count"] == 65536


def test_crash_of_the_larger_host_loses_no_connection(deployment):
    first_host, second_host = deployment.hosts
    second_host.run("card", "add", "--role=interface")
    second_host.cut_power()
    wait_for_failover(first_host)
    assert len(list_records(first_host)) == RECORD_COUNT
    finish_commands([second_host.start_unit()])
    status = first_host.wait_until_balanced()
    assert (status["lost_partition_count"], status["same_host_partition_count"]) == (0, 0)

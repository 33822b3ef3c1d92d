"""Racks and sites in network namespaces, which fail as a whole under recorded load."""

import contextlib
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault_scenario import run_scenario
from faults.convergence import wait_for_convergence, wait_for_failover
from faults.deployment import wait_until_empty
from faults.injection import isolate_hosts, send_signal, wait_for_exit
from faults.traffic import check_admission

THREE_RACKS = {"host_count": 6, "service_card_count": 6, "interface_card_count": 3,
               "failure_domain_count": 3, "store": "etcd"}
TWO_SITES = {"host_count": 4, "service_card_count": 4, "interface_card_count": 2,
             "failure_domain_count": 2, "store": "etcd", "site_round_trip_s": 0.002}


def list_processes(hosts):
    return [process for host in hosts for process in host.list_processes()]


def list_cards(hosts):
    return [process for process in list_processes(hosts) if process.role == "service-card"]


@contextlib.contextmanager
def cut_power(deployment, hosts):
    """No survivor learns of the exits."""
    processes = list_processes(hosts)
    with isolate_hosts(deployment, hosts):
        send_signal(processes, signal.SIGSTOP)
        send_signal(processes, signal.SIGKILL)
        yield
    wait_for_exit(processes)
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(lambda host: host.run_command("restart", "--crashed"), hosts))


def list_suspected_ids(directory):
    log = "".join(path.read_text() for path in directory.glob("*/logs/controller*.log"))
    return set(map(int, re.findall(r"service card (\d+) is suspected", log)))


def check_separation(deployment):
    wait_for_convergence(deployment)
    status = deployment.get_status()
    assert status["same_domain_partition_count"] == 0
    assert not [problem for problem in status["health"]["problems"] if "domain" in problem["kind"]]


@pytest.mark.parametrize("fail_hosts", [cut_power, isolate_hosts])
@pytest.mark.parametrize("layout", [THREE_RACKS, TWO_SITES], ids=["three_racks", "two_sites"])
def test_each_domain_fails_and_returns(tmp_path, layout, fail_hosts):
    with run_scenario(tmp_path, **layout) as deployment:
        domain_count = layout["failure_domain_count"]
        domains = [deployment.hosts[index::domain_count] for index in range(domain_count)]
        if deployment.witness_host:
            domains.append([deployment.witness_host])
        failed_ids = set()
        for hosts in domains:
            check_separation(deployment)
            failed_ids |= {card.id for card in list_cards(hosts)}
            with fail_hosts(deployment, hosts):
                check_admission(deployment)
                wait_for_failover(deployment, list_cards(hosts))
                assert deployment.get_status()["same_host_partition_count"] == 0
            assert list_suspected_ids(tmp_path) == failed_ids
        check_separation(deployment)


def test_cut_between_two_sites_leaves_one_of_them_serving(tmp_path):
    with run_scenario(tmp_path, **TWO_SITES) as deployment:
        sites = deployment.hosts[0::2], deployment.hosts[1::2]
        with isolate_hosts(deployment, *sites):
            check_admission(deployment)
            wait_until_empty(
                lambda: ["degraded"] if deployment.get_status()["degraded_partition_count"] else [])
        assert list_suspected_ids(tmp_path) in [
            {card.id for card in list_cards(hosts)} for hosts in sites]
        check_separation(deployment)

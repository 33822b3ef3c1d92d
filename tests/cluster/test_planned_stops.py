"""Orderly stops that overlap with each other or with a fault."""

import json
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, wait_until
from fault_scenario import STORES, THREE_HOSTS, TRANSPORTS, run_scenario, start_idle_cluster
from faults.convergence import wait_for_failover
from faults.injection import crash_processes


def stop_hosts(hosts):
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(lambda host: host.run_command("down"), hosts))


def test_hosts_that_stop_together_lose_nothing(tmp_path):
    with run_scenario(tmp_path, host_count=4, service_card_count=8,
                      interface_card_count=2) as deployment:
        stop_hosts(deployment.hosts[2:])
        for host in deployment.hosts[2:]:
            deployment.client_host.run_command(
                "card", "remove", "--force", f"--host={host.directory.name}")


@pytest.mark.parametrize("store", STORES)
def test_all_hosts_stop_together(tmp_path, store):
    with start_idle_cluster(tmp_path, store=store, **THREE_HOSTS) as deployment:
        stop_hosts(deployment.hosts)
        assert not any(host.list_processes() for host in deployment.hosts)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_crash_while_one_of_three_cards_restarts_refuses_nothing(tmp_path, transport):
    with run_scenario(tmp_path, transport=transport, service_card_count=3) as deployment:
        restarted_card, crashed_card, _ = deployment.list_processes("service-card")
        host = deployment.client_host
        cluster = Cluster(host.directory)
        request = urllib.request.Request(
            f"http://{cluster.get_controller_endpoint()}/v1/cards/prepare-restart",
            json.dumps({"ids": [restarted_card.id]}).encode(),
            {"Authorization": f"Bearer {host.run_command('key', 'token').strip()}"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
        with crash_processes(deployment, [crashed_card]):
            with crash_processes(deployment, [restarted_card]):
                wait_until(lambda: sum(
                    card["reachable"] for card in deployment.get_status()["service_cards"]) == 1)
            wait_for_failover(deployment, [crashed_card])

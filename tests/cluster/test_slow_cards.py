"""Cards that answer, but late. `status` names them, and the controller fails them over."""

import re
import time

from fault_scenario import THREE_HOSTS, run_scenario
from faults.convergence import wait_for_failover
from faults.deployment import index_members, wait_until_empty
from faults.injection import pause_processes
from faults.slowness import delay_host

SETTINGS = {"suspicion_timeout_ms": 1000}


def list_slow_cards(deployment):
    members = index_members(deployment.get_status())
    return {card_id for card_id, member in members.items() if member["slowness_reason"]}


def test_status_names_a_card_that_is_starved_of_cpu_time(tmp_path):
    with run_scenario(tmp_path, settings=SETTINGS) as deployment:
        card = deployment.list_processes("service-card")[1]

        def find_missing_note():
            with pause_processes(deployment, [card]):
                time.sleep(0.2)
            text = deployment.client_host.run_command("status")
            pattern = rf"warning: service card {card.id} on host \S+ is slow"
            return [] if re.search(pattern, text) else [text]

        wait_until_empty(find_missing_note)
        wait_until_empty(lambda: [f"{card_id} is slow" for card_id in list_slow_cards(deployment)])


def test_status_names_the_cards_of_a_host_with_too_little_bandwidth(tmp_path):
    with run_scenario(tmp_path, settings=SETTINGS, **THREE_HOSTS) as deployment:
        host = deployment.hosts[1]
        expected_ids = {card.id for card in host.list_processes() if card.role != "relay"}
        with deployment.network.limit_bandwidth(host.ip_address, "2mbit"):
            wait_until_empty(lambda: [f"{card_id} is not slow"
                                      for card_id in expected_ids - list_slow_cards(deployment)])
        # The backlog outlasts the limit, and can still cause a failover.
        wait_until_empty(lambda: [f"{card_id} is slow" for card_id in list_slow_cards(deployment)])


def test_distant_host_is_failed_over_until_its_delay_ends(tmp_path):
    settings = SETTINGS | {"slow_delay_ms": 50, "slow_rejoin_delay_ms": 500}
    with run_scenario(tmp_path, settings=settings, **THREE_HOSTS) as deployment:
        host = deployment.hosts[1]
        cards = [card for card in host.list_processes() if card.role == "service-card"]
        with delay_host(deployment, host):
            wait_for_failover(deployment, cards)
            assert {card.id for card in cards} <= list_slow_cards(deployment)


def test_distant_host_that_reports_every_other_card_is_failed_over(tmp_path):
    settings = SETTINGS | {"slow_delay_ms": 5000, "slow_rejoin_delay_ms": 500}
    with run_scenario(tmp_path, settings=settings, **THREE_HOSTS) as deployment:
        host = deployment.hosts[1]
        cards = [card for card in host.list_processes() if card.role == "service-card"]
        with delay_host(deployment, host):
            time.sleep(1)
            # The reports from and about the host then start together.
            deployment.client_host.run_command("settings", "set", "slow_delay_ms=50")
            wait_for_failover(deployment, cards)

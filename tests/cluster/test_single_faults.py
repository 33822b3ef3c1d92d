"""One fault of each role under load. Nothing may be lost, refused or left unanswered."""

import itertools
import re

import pytest

from fault_scenario import STORES, THREE_HOSTS, TRANSPORTS, run_scenario
from faults.convergence import wait_for_convergence, wait_for_failover
from faults.injection import (
    FAULTS, NETWORK_FAULTS, PROCESS_FAULTS, cut_link, cut_network, pause_processes,
)
from faults.traffic import check_admission


def select_processes(deployment, role):
    """Returns the processes to fail in turn. A service card is both an owner and a replica."""
    if role == "leader":
        return [deployment.get_leader()]
    if role == "follower":
        return [(set(deployment.list_processes("controller")) - {deployment.get_leader()}).pop()]
    # The leading etcd member keeps its role until it fails, so it is one of the three victims.
    return deployment.list_processes(role)[:3 if role == "etcd" else 1]


def list_roles(store):
    roles = ["service-card", "interface-card", "leader"]
    return roles + ["follower", "etcd"] if store == "etcd" else roles


def fail_each_role(deployment, store, fault_name):
    for role in list_roles(store):
        for process in select_processes(deployment, role):
            print(f"{fault_name} of {role} {process}")
            with FAULTS[fault_name](deployment, [process]):
                check_admission(deployment)
                if (role, store) != ("leader", "sqlite"):
                    wait_for_failover(deployment, [] if fault_name == "packet_loss" else [process])
                    deployment.set_settings(dead_member_retention_ms=600_000 + process.get_pid())
            wait_for_convergence(deployment)


@pytest.mark.parametrize("fault_name, transport, store, is_embedded", [
    *itertools.product(PROCESS_FAULTS, TRANSPORTS, STORES, [False]),
    ("crash", "auto", "sqlite", True), ("pause", "udp", "etcd", True)])
def test_process_fault_of_each_role(tmp_path, fault_name, transport, store, is_embedded):
    with run_scenario(tmp_path, transport=transport, store=store,
                      is_embedded=is_embedded) as deployment:
        fail_each_role(deployment, store, fault_name)


@pytest.mark.parametrize("store", STORES)
@pytest.mark.parametrize("fault_name", NETWORK_FAULTS)
def test_network_fault_of_each_role(tmp_path, fault_name, store):
    with run_scenario(tmp_path, transport="udp", store=store, **THREE_HOSTS) as deployment:
        fail_each_role(deployment, store, fault_name)


@pytest.mark.parametrize("fault_name", NETWORK_FAULTS)
def test_card_that_reaches_only_its_own_host(tmp_path, fault_name):
    """The fault matches the card's own UDP port, which only direct links use."""
    with run_scenario(tmp_path, up_arguments=["--relay-port=0"], **THREE_HOSTS) as deployment:
        for role, index in itertools.product(("service-card", "interface-card"), (0, -1)):
            # The first card shares its host with the controller.
            with FAULTS[fault_name](deployment, [deployment.list_processes(role)[index]]):
                check_admission(deployment)
            wait_for_convergence(deployment)


@pytest.mark.parametrize("fault_name, transport, store, is_embedded", [
    *itertools.product(FAULTS, TRANSPORTS, STORES, [False]),
    ("crash", "auto", "etcd", True), ("isolation", "auto", "sqlite", True)])
def test_host_fault(tmp_path, fault_name, transport, store, is_embedded):
    with run_scenario(tmp_path, transport=transport, store=store, is_embedded=is_embedded,
                      **THREE_HOSTS) as deployment:
        assert deployment.get_status()["same_host_partition_count"] == 0
        host = deployment.get_leader().host if store == "etcd" else deployment.hosts[1]
        with FAULTS[fault_name](deployment, host):
            check_admission(deployment)
            if fault_name != "packet_loss":
                wait_for_failover(deployment, [
                    card for card in host.list_processes() if card.role == "service-card"])


@pytest.mark.parametrize("is_inbound", [False, True])
def test_udp_cut_of_the_leaders_host_spares_the_others(tmp_path, is_inbound):
    """The leader keeps etcd, which uses TCP."""
    with run_scenario(tmp_path, store="etcd", **THREE_HOSTS) as deployment:
        host = deployment.get_leader().host
        cards = [card for card in host.list_processes() if card.role == "service-card"]
        with cut_network(deployment, host, [is_inbound], "ip protocol udp"):
            check_admission(deployment)
            wait_for_failover(deployment, cards)
        log = "".join(path.read_text() for path in tmp_path.glob("*/logs/controller*.log"))
        suspected_ids = set(map(int, re.findall(r"service card (\d+) is suspected", log)))
        assert suspected_ids == {card.id for card in cards}


@pytest.mark.parametrize("direction", ["both", "forward", "backward"])
@pytest.mark.parametrize("role", ["service-card", "interface-card", "controller"])
def test_link_cut(tmp_path, role, direction):
    with run_scenario(tmp_path, transport="udp", host_count=1) as deployment:
        ends = [deployment.list_processes(role)[:1], deployment.list_processes("service-card")[-1:]]
        if direction == "backward":
            ends.reverse()
        with cut_link(deployment, *ends, is_one_way=direction != "both"):
            for _ in range(3):
                check_admission(deployment)


@pytest.mark.parametrize("store", STORES)
def test_link_cut_between_hosts(tmp_path, store):
    with run_scenario(tmp_path, store=store, **THREE_HOSTS) as deployment:
        for hosts in itertools.combinations(deployment.hosts, 2):
            with cut_link(deployment, *hosts):
                check_admission(deployment)
            wait_for_convergence(deployment)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_paused_cards_rejoin_and_get_their_records_back(tmp_path, transport):
    with run_scenario(tmp_path, transport=transport) as deployment:
        for card in deployment.list_processes("service-card"):
            with pause_processes(deployment, [card]):
                wait_for_failover(deployment, [card])
            wait_for_convergence(deployment)
        for member in deployment.get_status()["service_cards"]:
            assert min(member["owned_record_count"], member["replica_record_count"]) > 0


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_policy_load_and_card_addition_finish_while_a_card_is_paused(tmp_path, transport):
    with run_scenario(tmp_path, transport=transport) as deployment:
        host = deployment.client_host
        policy_text = host.run_command("policy", "show") + "# second version\n"
        (tmp_path / "policy.nft").write_text(policy_text)
        with pause_processes(deployment, deployment.list_processes("service-card")[:1]):
            host.run_command("policy", "load", tmp_path / "policy.nft")
            assert host.run_json("card", "add")["copied_record_count"] > 0
        assert host.run_command("policy", "show") == policy_text

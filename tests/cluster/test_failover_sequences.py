"""Failovers that other replicated connection trackers have been reported to get wrong."""

import json
from ipaddress import IPv4Address

import pytest

from cluster import Cluster, wait_until
from fault_scenario import STORES, TRANSPORTS, start_idle_cluster
from faults.convergence import find_imbalance, find_leaks, wait_for_convergence, wait_for_failover
from faults.injection import crash_processes, pause_processes
from replay_client import DENIED, ESTABLISHED, NEW, UNKNOWN, replay_packets
from synthetic_packets import ACK, FIN, RST, Direction
from test_operator_sequences import (
    CLIENTS, DENY_ONE_PORT_POLICY, HANDSHAKE_VERDICTS, build_handshake,
)


@pytest.fixture(params=zip(STORES, TRANSPORTS), ids="-".join)
def deployment(request, tmp_path):
    store, transport = request.param
    with start_idle_cluster(tmp_path, store=store, transport=transport) as deployment:
        yield deployment


def send_packets(deployment, packets, *options, times_s=None):
    cluster = Cluster(deployment.client_host.directory)
    return replay_packets(cluster, packets, *options, times_s=times_s)


def get_tuple_options(flow, protocol="tcp"):
    return ("-p", protocol, "-s", flow.source, "-d", flow.destination,
            "--sport", flow.source_port, "--dport", flow.destination_port)


def get_record(deployment, flow, protocol="tcp"):
    return deployment.client_host.run_json("conntrack", "-G", *get_tuple_options(flow, protocol))


def get_holders(deployment, flow, protocol="tcp"):
    """Returns the owner and the replica."""
    wait_for_convergence(deployment)
    record = get_record(deployment, flow, protocol)
    return [deployment.get_process("service-card", card_id)
            for card_id in (record["owner"], *record["replicas"])]


def test_promoted_replica_accepts_sequence_numbers_that_it_never_saw(deployment):
    for client, closing_flags in zip(CLIENTS, (FIN | ACK, RST)):
        server = client.get_reverse()
        packets = build_handshake(client)
        for offset in range(1, 10**8, 50_000):
            packets += [client.build_tcp(ACK, offset, 1), server.build_tcp(ACK, 1, offset + 50_000)]
        assert set(send_packets(deployment, packets)[1:]) == {ESTABLISHED}
        with crash_processes(deployment, get_holders(deployment, client)[:1]):
            packets = [client.build_tcp(flags, 10**8 + 1, 1) for flags in (ACK, closing_flags)]
            assert send_packets(deployment, packets) == [ESTABLISHED] * 2
            if closing_flags == RST:
                # For 120 s, the receiver's ACK may be a late duplicate, and verifies no RST.
                assert get_record(deployment, client)["state"] == "ESTABLISHED"
                packets = [server.build_tcp(ACK, 1, 10**8 + 1), packets[1]]
                assert send_packets(deployment, packets) == [ESTABLISHED] * 2
            expected_state = "ESTABLISHED" if closing_flags == RST else "FIN_WAIT"
            assert get_record(deployment, client)["state"] == expected_state


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_replica_keeps_an_active_flow_for_longer_than_its_timeout(tmp_path, transport):
    settings = {"udp_replied_timeout_ms": 8000, "max_hold_ms": 7000}
    with start_idle_cluster(tmp_path, settings, transport=transport) as deployment:
        active, idle = CLIENTS
        packets = [side.build_udp() for flow in CLIENTS for side in (flow, flow.get_reverse())]
        assert send_packets(deployment, packets) == [NEW, ESTABLISHED] * 2
        owner, _ = get_holders(deployment, active, "udp")

        def has_idle_flow_expired():
            assert send_packets(deployment, [active.build_udp()]) == [ESTABLISHED]
            return deployment.get_status()["connection_count"] == 1

        wait_until(has_idle_flow_expired)
        with crash_processes(deployment, [owner]):
            replies = [flow.get_reverse().build_udp() for flow in (active, idle)]
            assert send_packets(deployment, replies) == [ESTABLISHED, DENIED]


@pytest.mark.parametrize("holder_index", [0, 1], ids=["owner", "replica"])
def test_late_update_neither_overwrites_nor_restores_a_record(deployment, holder_index):
    for client, is_deleted in zip(CLIENTS, (False, True)):
        syn, *later_packets = build_handshake(client)
        assert send_packets(deployment, [syn]) == [NEW]
        holders = get_holders(deployment, client)
        # The SYN-ACK, or the messages that it causes, wait in the paused card's queue.
        with pause_processes(deployment, [holders[holder_index]]):
            assert send_packets(deployment, later_packets) == [ESTABLISHED] * 2
            if is_deleted:
                deployment.client_host.run_command("conntrack", "-D", *get_tuple_options(client))
        wait_for_convergence(deployment)
        with crash_processes(deployment, holders[:1]):
            assert is_deleted or get_record(deployment, client)["state"] == "ESTABLISHED"
            verdicts = send_packets(deployment, [client.get_reverse().build_tcp(ACK, 1, 1)])
            assert verdicts == [UNKNOWN if is_deleted else ESTABLISHED]


def test_restarted_replica_has_idle_flows_when_it_is_reported_ready(deployment):
    for client, is_crash in zip(CLIENTS, (False, True)):
        assert send_packets(deployment, build_handshake(client)) == HANDSHAKE_VERDICTS
        _, replica = get_holders(deployment, client)
        if is_crash:
            with crash_processes(deployment, [replica]):
                wait_for_failover(deployment, [replica])
        else:
            deployment.client_host.run_command("card", "restart", replica.id)
        owner = deployment.get_process("service-card", get_record(deployment, client)["owner"])
        with crash_processes(deployment, [owner]):
            reply = client.get_reverse().build_tcp(ACK, 1, 1)
            assert send_packets(deployment, [reply]) == [ESTABLISHED]


def test_failover_does_not_revive_a_flow_that_the_policy_now_denies(deployment, tmp_path):
    flows = [client._replace(source_port=port) for port in (1001, 1002) for client in CLIENTS]
    packets = [side.build_udp() for flow in flows for side in (flow, flow.get_reverse())]
    assert send_packets(deployment, packets) == [NEW, ESTABLISHED] * 4
    owners = [get_holders(deployment, flow, "udp")[0] for flow in flows]
    (tmp_path / "deny.nft").write_text(DENY_ONE_PORT_POLICY)
    deployment.client_host.run_command("policy", "load", tmp_path / "deny.nft")
    # The first flow has no packet between the policy change and the crash of its owner.
    assert send_packets(deployment, packets[2:]) == [DENIED] * 2 + [ESTABLISHED] * 4
    for owner in dict.fromkeys(owners):
        with crash_processes(deployment, [owner]):
            assert send_packets(deployment, packets[::-1]) == [ESTABLISHED] * 4 + [DENIED] * 4


def test_flows_that_collide_under_another_key_are_spread_and_copied_once(tmp_path):
    # No address repeats, because that would be refused as a flood.
    source, destination = IPv4Address("100.64.0.0"), IPv4Address("10.0.0.0")
    flows = [Direction(str(source + index), str(destination + index)) for index in range(400_000)]
    with start_idle_cluster(tmp_path / "other") as deployment:
        assert set(send_packets(deployment, [flow.build_udp() for flow in flows])) == {NEW}
        lines = deployment.client_host.run_command("conntrack", "-L", "--json").splitlines()
    # The listing is in hash order, so these flows are sorted, and in one quarter of that ring.
    flows = [Direction(record["source_address"], record["destination_address"])
             for record in map(json.loads, lines[:100_000])]

    with start_idle_cluster(tmp_path) as deployment:
        assert set(send_packets(deployment, [flow.build_udp() for flow in flows])) == {NEW}
        assert find_imbalance(deployment.get_status()) == []
        addition = deployment.client_host.run_json("card", "add")
        assert addition["moved_record_fraction"] == pytest.approx(1 / 5, rel=0.1)
        assert addition["copied_record_count"] <= 3 / 5 * len(flows)
        wait_for_convergence(deployment)
        status = deployment.get_status()
        assert find_imbalance(status) + find_leaks(status) == []
        replies = [flow.get_reverse().build_udp() for flow in flows]
        assert set(send_packets(deployment, replies)) == {ESTABLISHED}

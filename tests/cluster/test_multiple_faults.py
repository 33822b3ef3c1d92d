"""Several service cards fail at once. Only a crash of both copies may lose a connection."""

import signal
import time
from dataclasses import replace
from functools import partial

import pytest

from cluster import wait_until
from fault_scenario import SETTINGS, STORES, TRANSPORTS, run_scenario
from faults.convergence import wait_for_convergence, wait_for_failover
from faults.deployment import index_members
from faults.history_checker import Anomaly, Connection
from faults.injection import crash_processes, pause_processes, send_signal
from faults.traffic import check_admission

PARTITION_COUNT = 65536
UNDECIDED = (Anomaly.REFUSAL, Anomaly.TIMEOUT)


def wait_until_unreachable(deployment, cards):
    wait_until(lambda: not any(
        index_members(deployment.get_status())[card.id]["reachable"] for card in cards))


def count_pending_packets(deployment):
    cards = deployment.get_status()["interface_cards"]
    return sum(card["gauges"].get("pending_packets", 0) for card in cards)


def get_first_send_time(audit, key):
    return min(audit.history[key]).send_ns


@pytest.mark.parametrize("store", STORES)
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_double_crash_loses_only_the_declared_partitions(tmp_path, transport, store):
    def check_audit(audit):
        def is_loss(violation):
            # The next datagram of a lost UDP connection opens it again, which is a rollback.
            return (violation.anomaly in (Anomaly.LOST_CONNECTION, Anomaly.STATE_ROLLBACK)
                    and get_first_send_time(audit, violation.key) < recovery_ns
                    and (not violation.packet or violation.packet.receive_ns > crash_ns))

        assert audit.summarize_violations(is_loss) == []
        assert audit.status["lost_partition_count"] == lost_count
        old_keys = {key for key, packets in audit.history.items() if key[0] == "tcp"
                    and min(packets).verdict == "accept" and min(packets).receive_ns < crash_ns}
        lost_keys = old_keys & {violation.key for violation in audit.violations}
        expected_count = len(old_keys) * lost_count / PARTITION_COUNT
        assert len(lost_keys) == pytest.approx(expected_count, abs=6 * expected_count**0.5)

    with run_scenario(tmp_path, check_audit, transport=transport, store=store) as deployment:
        cards = deployment.list_processes("service-card")[:2]
        crash_ns = time.monotonic_ns()
        with crash_processes(deployment, cards):
            wait_until_unreachable(deployment, cards)
        wait_for_failover(deployment, [])
        recovery_ns = time.monotonic_ns()
        lost_count = deployment.get_status()["lost_partition_count"]
        assert 0 < lost_count < PARTITION_COUNT / 2
        check_admission(deployment)


def is_past_handshake(audit, violation):
    connection = Connection(violation.key, audit.history[violation.key], SETTINGS)
    saved_ns = connection.certain_handshake_ns if connection.is_tcp else connection.certain_reply_ns
    return violation.packet.send_ns >= saved_ns


def needs_no_write(audit, violation, start_ns):
    """Returns whether the packet is data of an open connection, which another data packet had found
    established before `start_ns`. A refused FIN or RST has no effect."""
    packets = audit.history[violation.key]
    return violation.packet.kind == "data" and all(
        packet.kind not in ("fin", "rst") or packet.send_ns > violation.packet.receive_ns
        or packet.verdict == "refused" for packet in packets) and any(
        packet.receive_ns < start_ns and is_past_handshake(audit, replace(violation, packet=packet))
        for packet in packets)


def check_no_loss(audit, start_ns, end_ns, must_be_decided=is_past_handshake):
    """The generator advances no acknowledgement number, so each one is saved, and every right RST
    closes its connection."""
    def is_during_outage(packet):
        return packet.receive_ns > start_ns and packet.send_ns < end_ns

    def is_tolerated(violation):
        if violation.anomaly == Anomaly.REFUSAL and must_be_decided(audit, violation):
            return False
        return (violation.packet and violation.anomaly in UNDECIDED
                and is_during_outage(violation.packet))

    assert audit.status["lost_partition_count"] == 0
    assert audit.summarize_violations(is_tolerated) == []


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("fail_second_card", [pause_processes, crash_processes])
def test_paused_copy_is_awaited_and_merged(tmp_path, fail_second_card, transport):
    def check_audit(audit):
        check_no_loss(audit, start_ns, end_ns)

    with run_scenario(tmp_path, check_audit, transport=transport) as deployment:
        first, second = deployment.list_processes("service-card")[:2]
        start_ns = time.monotonic_ns()
        send_signal([first], signal.SIGSTOP)
        with fail_second_card(deployment, [second]):
            wait_until_unreachable(deployment, [first, second])
            wait_until(lambda: count_pending_packets(deployment) > 1000)
            assert deployment.get_status()["degraded_partition_count"] > 0
            send_signal([first], signal.SIGCONT)
            wait_for_failover(deployment, [second])
            end_ns = time.monotonic_ns()
            check_admission(deployment)


@pytest.mark.parametrize("store, transport", zip(STORES, TRANSPORTS))
@pytest.mark.parametrize("fail_card", [pause_processes, crash_processes])
def test_last_reachable_card_serves_saved_connections_and_refuses_new_ones(
        tmp_path, fail_card, store, transport):
    def check_audit(audit):
        results = {(packet.kind, packet.verdict) for key, packets in audit.history.items()
                   for packet in packets if key[0] == "tcp"
                   and alone_start_ns < packet.send_ns and packet.receive_ns < alone_end_ns}
        assert {("data", "accept"), ("syn", "refused"), ("fin", "refused")} <= results
        assert not {("syn", "accept"), ("fin", "accept")} & results
        check_no_loss(audit, start_ns, end_ns, partial(needs_no_write, start_ns=start_ns))

    def count_refusals():
        verdict_counts = index_members(deployment.get_status())[survivor.id]["verdict_counts"]
        return sum(verdict_counts.get("refused", {}).values())

    with run_scenario(tmp_path, check_audit, store=store, transport=transport,
                      service_card_count=3) as deployment:
        first, second, survivor = deployment.list_processes("service-card")
        with fail_card(deployment, [first]):
            wait_for_failover(deployment, [first])
            start_ns = time.monotonic_ns()
            with fail_card(deployment, [second]):
                wait_until_unreachable(deployment, [second])
                alone_start_ns = time.monotonic_ns()
                for _ in range(2):
                    refusal_count = count_refusals()
                    wait_until(lambda: count_refusals() > refusal_count + 1000)
                alone_end_ns = time.monotonic_ns()
            wait_for_failover(deployment, [first])
            end_ns = time.monotonic_ns()
            check_admission(deployment)


@pytest.mark.parametrize("store, transport", zip(STORES, TRANSPORTS))
def test_repeated_wrong_suspicions_lose_nothing(tmp_path, store, transport):
    def check_audit(audit):
        check_no_loss(audit, start_ns, end_ns)

    with run_scenario(tmp_path, check_audit, store=store, transport=transport) as deployment:
        start_ns = time.monotonic_ns()
        # Applying a repair takes longer than this timeout, so each one causes further suspicions.
        deployment.set_settings(suspicion_timeout_ms=1, rejoin_delay_ms=1)
        for card in deployment.list_processes("service-card"):
            with pause_processes(deployment, [card]):
                wait_until_unreachable(deployment, [card])
        deployment.set_settings(suspicion_timeout_ms=SETTINGS["suspicion_timeout_ms"])
        wait_for_convergence(deployment)
        end_ns = time.monotonic_ns()
        check_admission(deployment)

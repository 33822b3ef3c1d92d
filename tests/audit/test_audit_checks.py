"""Each check must report a doctored recording, and pass what the promises permit."""

import json

import pytest

from check_run import find_violations
from cluster_checks import TRANSIENT_GAUGES
from recording import HISTORY_COLUMNS, parse_history

SETTINGS = {f"{name}_timeout_ms": seconds * 1000 for name, seconds in {
    "tcp_half_open": 10, "tcp_established": 7440, "tcp_half_closed": 240, "tcp_closed": 10,
    "udp_unreplied": 30, "udp_replied": 120, "dns": 10}.items()}
SETTINGS |= {"max_hold_ms": 1000}
REPORT_COUNTS = ("wrong_verdict_count", "lost_connection_count", "unanswered_packet_count",
                 "refused_saved_packet_count", "refused_connection_count", "aborted")
# A packet is: send_ms receive_ms direction kind verdict reason. Each direction has its own ingress.
SYN = ["0 1 out syn accept new"]
HANDSHAKE = [*SYN, "1 2 in syn_ack accept established", "2 3 out data accept established"]
HALF_CLOSED = [*HANDSHAKE, "3 4 out fin accept established"]
RESET = [*HANDSHAKE, "3 4 out rst accept established"]
WRONG_RESET = [*HANDSHAKE, "3 4 out wrong_rst accept established"]
EXCHANGE = ["0 1 out data accept new", "1 2 in data accept established"]
EXPIRED_DNS = [*EXCHANGE, "60000 60001 in data drop policy"]
FRAGMENT = "0 1 out first_fragment accept new"


@pytest.fixture
def run_checks(tmp_path):
    """Returns the failed checks of one connection. `states` are those of its listed records."""
    def run(packets=HANDSHAKE, states=("ESTABLISHED",), protocol="tcp", client="100.64.0.1",
            port=443, events=(), report=(), gauges=(), history_name="history.tsv",
            allows_load_refusals=False, loads=(), lag_ms=0):
        lines, end_ns = ["\t".join(HISTORY_COLUMNS)], 0
        for packet in packets:
            send_ms, receive_ms, direction, kind, verdict, reason = packet.split()
            endpoints = [(client, 4000), ("203.0.113.1", port)][::1 if direction == "out" else -1]
            end_ns = max(end_ns, int(receive_ms) * 10**6)
            lines.append("\t".join(map(str, [
                (int(send_ms) - lag_ms) * 10**6, int(send_ms) * 10**6, int(receive_ms) * 10**6,
                int(direction == "in"), protocol,
                *endpoints[0], *endpoints[1], kind, 0, "session", "data", verdict, reason])))
        for name in ("history.tsv", "scripted-history.tsv"):
            (tmp_path / name).write_text("\n".join(lines if name == history_name else lines[:1]))
        (tmp_path / "listing.jsonl").write_text("\n".join(json.dumps({
            "protocol": protocol, "source_address": client, "source_port": 4000,
            "destination_address": "203.0.113.1", "destination_port": port, "state": state,
            "replied": state == "replied"}) for state in states))
        (tmp_path / "run.json").write_text(json.dumps({
            "settings": SETTINGS, "events": events, "listing_interval_ns": [end_ns, end_ns + 1],
            "policy_loads": [{"start_ns": start_ms * 10**6, "end_ns": end_ms * 10**6,
                              "denied_ports": ports} for start_ms, end_ms, ports in loads],
            "final_status": {"service_cards": [{"id": 1, "gauges": dict(gauges)}],
                             "interface_cards": []},
            "report": dict.fromkeys([*REPORT_COUNTS, "sent_packet_count"], 0) | dict(report)}))
        checks = {item.check for item in find_violations(tmp_path, allows_load_refusals)}
        return checks - {"history_empty"} if packets else checks
    return run


@pytest.mark.parametrize("packets, states, expected", [
    (HANDSHAKE, ["ESTABLISHED"], None),
    ([], [], "history_empty"),
    ([*HANDSHAKE, "5 6 in data drop unknown"], ["ESTABLISHED"], "saved_packet_dropped"),
    ([*HANDSHAKE, "99000 99001 in data drop unknown"], ["ESTABLISHED"], "saved_packet_dropped"),
    ([*HANDSHAKE[:2], "2 3 out data drop invalid"], ["SYN_RECV"], "saved_packet_dropped"),
    ([*SYN, "9000 9001 in syn_ack drop unknown"], ["SYN_SENT"], "saved_packet_dropped"),
    ([*SYN, "9000 10001 in syn_ack drop unknown"], [], None),
    (["0 5 out syn accept new", "1 2 in syn_ack drop unknown"], ["SYN_SENT"], None),
    ([*RESET, "5 6 in data drop unknown"], ["CLOSE"], "saved_packet_dropped"),
    ([*RESET, "11000 11001 in data drop unknown"], [], None),
    ([*HANDSHAKE, "3 4 out wrong_rst drop invalid"], ["ESTABLISHED"], None),
    (WRONG_RESET, ["CLOSE"], "record_without_cause"),
    ([*WRONG_RESET, "11000 11001 in data drop unknown"], ["ESTABLISHED"], "saved_packet_dropped"),
    ([*HANDSHAKE, "5 6 in data refused overload"], ["ESTABLISHED"], "saved_packet_refused"),
    ([*HANDSHAKE, "5 6 in data timeout unavailable"], ["ESTABLISHED"], "packet_timed_out"),
    ([*HANDSHAKE, "5 6 in data missing missing"], ["ESTABLISHED"], "result_missing"),
    (["0 1 out syn timeout unavailable"], ["SYN_SENT"], "packet_timed_out"),
    (["0 1 out syn refused unavailable"], [], "refused_unavailable"),
    (["0 1 out syn refused overload"], [], "refused_under_load"),
    (["0 1 in data accept established"], [], "accepted_without_record"),
    (["0 1 out syn accept established", HANDSHAKE[1]], ["SYN_RECV"], "accepted_without_record"),
    (["0 1 out data accept new"], [], "wrong_first_verdict"),
    (["0 1 in syn accept new"], [], "wrong_first_verdict"),
    (["0 1 out syn drop policy"], [], "wrong_first_verdict"),
    (HANDSHAKE, [], "record_lost"),
    (HANDSHAKE, ["ESTABLISHED"] * 2, "record_duplicated"),
    (HANDSHAKE, ["SYN_RECV"], "record_rolled_back"),
    (RESET, ["ESTABLISHED"], "record_rolled_back"),
    (HALF_CLOSED, ["FIN_WAIT"], None),
    ([*HALF_CLOSED, "4 5 in fin accept established"], ["FIN_WAIT"], "record_rolled_back"),
    (HANDSHAKE, ["CLOSE"], "record_without_cause"),
    (["0 1 in syn drop policy"], ["SYN_SENT"], "record_without_cause"),
    (HALF_CLOSED, ["LAST_ACK"], "record_without_cause"),
    (HALF_CLOSED, ["CLOSE"], "record_without_cause"),
    (HANDSHAKE, ["LAST_ACK"], "record_without_cause"),
    (["0 5 out syn accept new", "1 2 out data drop unknown"], ["SYN_SENT"], "order_violated"),
    (["0 1005 out syn accept new", "1 1002 out data drop unknown"], ["SYN_SENT"], "order_violated"),
    (["0 5 out syn accept new", "1 10001 out data drop unknown"], [], None),
    ([*RESET, "11000 11001 in data drop unknown", "11002 11003 in data accept established"],
     ["CLOSE"], "record_returned"),
])
def test_tcp_history(run_checks, packets, states, expected):
    assert run_checks(packets, states) == {expected} - {None}


@pytest.mark.parametrize("packets, states, port, expected", [
    (EXCHANGE, ["replied"], 443, None),
    (EXCHANGE, ["unreplied"], 443, "record_rolled_back"),
    ([*EXCHANGE, "2 3 out data accept new"], ["replied"], 443, "connection_recreated"),
    ([*EXCHANGE, "1 3 out data accept new"], ["replied"], 443, None),
    ([EXCHANGE[0], "1 2 in data accept new"], ["replied"], 443, "connection_recreated"),
    ([*EXCHANGE, "60000 60001 in data drop policy"], ["replied"], 443, "saved_packet_dropped"),
    ([*EXCHANGE, "60000 60001 in data drop policy"], [], 53, None),
    ([*EXCHANGE, "130000 130001 out data accept new"], ["unreplied"], 443, None),
    ([*EXPIRED_DNS, "60004 60005 in data accept established"], ["replied"], 53, "record_returned"),
    ([*EXPIRED_DNS, "60002 60003 out data accept new", "60004 60005 in data accept established"],
     ["replied"], 53, None),
    ([FRAGMENT, "0 2 out later_fragment accept new"], ["unreplied"], 443, None),
    ([FRAGMENT, "0 875 out later_fragment drop unknown"], ["unreplied"], 443, None),
    ([FRAGMENT, "0 2 out later_fragment drop unknown"], ["unreplied"], 443,
     "fragment_verdicts_differ"),
])
def test_udp_history(run_checks, packets, states, port, expected):
    assert run_checks(packets, states, "udp", port=port) == {expected} - {None}


def test_blocked_port_and_foreign_source_are_denied(run_checks):
    assert run_checks(SYN, [], port=445) == {"wrong_first_verdict"}
    assert run_checks(SYN, [], client="192.0.2.1") == {"wrong_first_verdict"}


@pytest.mark.parametrize("later_packets, states, expected", [
    ([], [], None),
    ([], ["SYN_SENT"], "record_without_cause"),
    ([HANDSHAKE[1]], [], "accepted_without_record"),
    (["1 2 out syn refused unavailable"], [], "refused_unavailable"),
])
def test_permitted_refusal_has_no_effect(run_checks, later_packets, states, expected):
    packets = ["0 1 out syn refused overload", *later_packets]
    assert run_checks(packets, states, allows_load_refusals=True) == {expected} - {None}


# A load is: start_ms, end_ms, denied_ports.
DENIAL = (10, 20, [443])
REVERSAL = (30, 40, [])


@pytest.mark.parametrize("loads, later_packets, states, expected", [
    ([DENIAL], ["15 25 in data accept established"], [], None),
    ([DENIAL], ["5 6 out wrong_rst drop invalid", "15 25 in data accept established"], [], None),
    ([DENIAL], ["11 12 in data drop unknown", "15 25 in data accept established"], [],
     "record_returned"),
    ([DENIAL], ["9 11 in data drop unknown"], [], None),
    ([DENIAL], ["8 9 in data drop unknown"], [], "saved_packet_dropped"),
    ([(10, 20, [80])], ["21 22 in data drop unknown"], ["ESTABLISHED"], "saved_packet_dropped"),
    ([(-9, -8, [443]), (-7, -6, [])], [], [], "record_lost"),
    ([DENIAL], ["21 22 in data timeout unavailable"], [], "packet_timed_out"),
    ([DENIAL], ["21 22 in data accept established"], [], "denied_packet_accepted"),
    ([DENIAL, (20, 30, [443])], ["31 32 in data accept established"], [], "denied_packet_accepted"),
    ([DENIAL], ["21 22 in data drop unknown"], ["ESTABLISHED"], "denied_record_listed"),
    ([DENIAL, REVERSAL], ["41 42 in data accept established"], [], "record_returned"),
    ([DENIAL, REVERSAL], ["21 22 in data drop unknown", "41 42 in data accept established"], [],
     "record_returned"),
    ([DENIAL, REVERSAL], ["41 42 out syn accept new", "42 43 in syn_ack accept established"], [],
     None),
])
def test_policy_loads(run_checks, loads, later_packets, states, expected):
    assert run_checks([*HANDSHAKE, *later_packets], states, loads=loads) == {expected} - {None}


def make_event(owned_count=100_000, replica_count=100_000, lost_partition_count=0, **fields):
    counts = [(owned_count, replica_count), *[(100_000, 100_000)] * 3]
    cards = [{"id": index, "weight": 1, "owned_record_count": owned, "replica_record_count": held}
             for index, (owned, held) in enumerate(counts)]
    return {"name": "resize", "is_rebalancing": True, "start_ns": 0, "end_ns": 10**7,
            "replaced_processes": [], **fields,
            "status": {"service_cards": cards, "connection_count": 400_000,
                       "lost_partition_count": lost_partition_count}}


@pytest.mark.parametrize("event, delay_ms, expected", [
    (make_event(moved_record_fraction=0.26), 50, None),
    (make_event(), 51, "rebalancing_delay"),
    (make_event(is_rebalancing=False), 51, None),
    (make_event(end_ns=1), 51, None),
    (make_event(moved_record_fraction=0.29), 1, "movement"),
    (make_event(moved_record_fraction=0.21), 1, "movement"),
    (make_event(owned_count=125_000), 1, "balance"),
    (make_event(replica_count=150_000), 1, "balance"),
    (make_event(lost_partition_count=1), 1, "partition_lost"),
    (make_event(error="no convergence"), 1, "event_failed"),
    (make_event(name="kill-service-card", replaced_processes=["a"]), 1, None),
    (make_event(name="kill-service-card", replaced_processes=["a", "b"]), 1, "unexpected_exit"),
])
def test_event(run_checks, event, delay_ms, expected):
    packets = [*HANDSHAKE, f"5 {5 + delay_ms} in data accept established"]
    assert run_checks(packets, events=[event]) == {expected} - {None}


def test_delay_includes_the_time_before_a_due_packet_is_sent(run_checks):
    assert run_checks(events=[make_event()], lag_ms=50) == {"rebalancing_delay"}


@pytest.mark.parametrize("name", REPORT_COUNTS)
def test_generator_report(run_checks, name):
    assert run_checks(report={name: 1}) == {f"generator_{name}"}


def test_scripted_history_is_checked(run_checks):
    assert run_checks(states=[], history_name="scripted-history.tsv") == {"record_lost"}


@pytest.mark.parametrize("name", TRANSIENT_GAUGES)
def test_idle_status(run_checks, name):
    assert run_checks(gauges={name: 1}) == {"state_leaked"}


def test_history_with_other_columns_is_rejected():
    with pytest.raises(ValueError, match="header="):
        parse_history(["send_ns\tverdict\n"])

"""The checkers of the fault tests pass correct input, and report each doctored one."""

import itertools

import pytest

from fault_scenario import SETTINGS, run_scenario
from faults.convergence import find_imbalance, find_leaks
from faults.history import COLUMNS, parse_history
from faults.history_checker import Anomaly, HistoryChecker
from faults.traffic import IDLE_TIMEOUT_SETTINGS

TIMEOUTS = dict.fromkeys(IDLE_TIMEOUT_SETTINGS, 100) | {
    "tcp_established_timeout_ms": 1000, "udp_replied_timeout_ms": 1000}
# A packet is: send time and receive time in ms, sender (Client or Server), kind, verdict, reason.
SYN = "0 1 C syn accept new;"
SYN_ACK = SYN + "2 3 S syn_ack accept established;"
TCP = SYN_ACK + "4 5 C data accept established;"
UDP = "0 1 C data accept new; 2 3 S data accept established;"


def create_checker(protocol, text, port=443):
    client, server = "100.64.0.1 40000", f"203.0.113.1 {port}"
    endpoints = {"C": f"{client} {server}", "S": f"{server} {client}"}
    lines = [" ".join(COLUMNS)]
    for packet in text.strip(";").split(";"):
        send_ms, receive_ms, sender, result = packet.split(maxsplit=3)
        lines += [f"{protocol} {endpoints[sender]} {send_ms}000000 {receive_ms}000000 {result}"]
    return HistoryChecker(parse_history(lines), TIMEOUTS)


def format_anomalies(violations):
    return " ".join(violation.anomaly.name for violation in violations)


@pytest.mark.parametrize("protocol, text, expected", [
    ("tcp", TCP + "900 901 S data accept established", ""),
    ("tcp", TCP + "900 901 S data drop unknown", "LOST_CONNECTION"),
    ("tcp", TCP + "900 1100 S data drop unknown", ""),
    ("tcp", TCP + "900 901 S data accept established; 1800 1801 C fin drop unknown",
     "LOST_CONNECTION"),
    ("tcp", TCP + "6 7 C rst accept established; 200 201 S data drop unknown", ""),
    ("tcp", TCP + "6 7 C fin accept established; 8 9 S fin drop unknown", "LOST_CONNECTION"),
    ("tcp", SYN + "2 3 S syn_ack drop unknown", "LOST_CONNECTION"),
    ("tcp", SYN + "0 3 S syn_ack drop unknown", ""),
    ("tcp", SYN + "200 201 S syn_ack drop unknown", ""),
    ("tcp", SYN_ACK + "4 5 C data drop invalid", "STATE_ROLLBACK"),
    ("tcp", TCP + "2000 2001 S data drop unknown; 2002 2003 S data accept established",
     "REVIVED_CONNECTION"),
    ("tcp", "0 1 C data accept established", "UNSAVED_ADMISSION"),
    ("tcp", "0 1 S syn accept new", "UNSAVED_ADMISSION"),
    ("tcp", "0 1 C syn refused overload; 2 3 S syn_ack accept established",
     "REFUSAL UNSAVED_ADMISSION"),
    ("tcp", "0 1 C syn timeout unavailable; 2 3 S syn_ack accept established", "TIMEOUT"),
    ("tcp", "0 1 C syn timeout unavailable; 2 3 S syn_ack drop unknown", "TIMEOUT"),
    ("tcp", "0 1 C syn missing missing", "MISSING_RESULT"),
    ("tcp", "0 1 C syn drop policy", "WRONG_VERDICT"),
    ("tcp", "0 1 C syn accept established", "WRONG_VERDICT"),
    ("udp", UDP + "900 901 C data accept new", "STATE_ROLLBACK"),
    ("udp", UDP + "900 901 S data drop policy", "LOST_CONNECTION"),
    ("udp", UDP + "1100 1101 C data accept new", ""),
    ("udp", "0 1 S data accept established", "UNSAVED_ADMISSION"),
])
def test_history(protocol, text, expected):
    assert format_anomalies(create_checker(protocol, text).check_packets()) == expected


def test_admission_to_blocked_port():
    assert format_anomalies(create_checker("tcp", SYN, 23).check_packets()) == "UNSAVED_ADMISSION"


@pytest.mark.parametrize("text, states, expected", [
    (TCP, ["ESTABLISHED"], ""),
    (TCP, [], "LOST_CONNECTION"),
    (TCP, ["ESTABLISHED"] * 2, "DUPLICATE_RECORD"),
    (TCP, ["SYN_RECV"], "STATE_ROLLBACK"),
    (SYN_ACK, ["SYN_SENT"], "STATE_ROLLBACK"),
    (TCP + "6 7 C rst accept established", ["ESTABLISHED"], "LOST_CLOSE"),
    (TCP + "6 7 C rst accept established", ["SYN_RECV"], "STATE_ROLLBACK"),
    (TCP + "6 7 C rst timeout unavailable", ["ESTABLISHED"], ""),
    (TCP + "6 7 C data drop unknown", ["ESTABLISHED"], "REVIVED_CONNECTION"),
    ("0 1 C syn refused overload", ["SYN_SENT"], "UNSAVED_ADMISSION"),
])
def test_listing(text, states, expected):
    records = [{"protocol": "tcp", "source_address": "100.64.0.1", "source_port": 40000,
                "destination_address": "203.0.113.1", "destination_port": 443,
                "state": state, "replied": state != "SYN_SENT"} for state in states]
    assert format_anomalies(create_checker("tcp", text).check_listing(records, 10**7)) == expected


def test_real_history_and_status_fail_after_any_single_edit(tmp_path):
    audits = []
    with run_scenario(tmp_path, audits.append):
        pass
    audit, = audits
    assert audit.find_problems() == []
    results = [("accept", "new"), ("accept", "established"), ("refused", "overload"),
               ("drop", "unknown"), ("drop", "policy"), ("drop", "invalid")]
    for key, packets in itertools.islice(audit.history.items(), 0, None, 10):
        for index, (verdict, reason) in itertools.product(range(min(len(packets), 8)), results):
            doctored = packets[:8]
            doctored[index] = packets[index]._replace(verdict=verdict, reason=reason)
            violations = HistoryChecker({key: doctored}, SETTINGS).check_packets()
            assert bool(violations) == (doctored != packets[:8]), (key, doctored)

    card = audit.status["service_cards"][0]
    for values, name in [
        (card, "replica_record_count"), (audit.status, "degraded_partition_count"),
        (card["gauges"], "retired_copy_count"), (card["gauges"], "table_entry_count"),
    ]:
        values[name] += 1
        assert len(find_leaks(audit.status)) == 1
        values[name] -= 1
    card["owned_record_count"] *= 2
    assert find_imbalance(audit.status)


def test_scenario_fails_if_records_are_deleted(tmp_path):
    with pytest.raises(AssertionError, match=Anomaly.LOST_CONNECTION.value):
        with run_scenario(tmp_path) as deployment:
            deployment.client_host.run_command("conntrack", "-D", "-p", "tcp", "-f", "ipv4")

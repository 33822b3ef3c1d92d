"""Checks a history, and a listing of the records, against the promises in tests/README.md.

A packet takes effect between its send time and its receive time, or, without a verdict, at any
later time or never. A result is a violation only if no order of the packets explains it.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from ipaddress import ip_address, ip_network
from typing import Any

from .history import ConnectionKey, Endpoint, History, Packet, make_key

SUBSCRIBERS = (ip_network("100.64.0.0/10"), ip_network("2001:db8:1000::/36"))
PUBLIC_SERVERS = (ip_network("198.51.100.0/28"), ip_network("2001:db8:f000::/124"))
INDETERMINATE_VERDICTS = ("timeout", "missing")


class Anomaly(Enum):
    LOST_CONNECTION = "a saved connection was dropped or has no record"
    STATE_ROLLBACK = "a saved state change was undone"
    LOST_CLOSE = "a record is established after an accepted FIN or RST"
    REVIVED_CONNECTION = "a connection was accepted after it had been reported unknown"
    DUPLICATE_RECORD = "a connection has several records"
    UNSAVED_ADMISSION = "a connection that was denied, refused or never opened was admitted"
    WRONG_VERDICT = "the verdict or its reason contradicts the policy"
    REFUSAL = "a packet was refused"
    TIMEOUT = "a packet timed out"
    MISSING_RESULT = "a packet got no result"


@dataclass(frozen=True)
class Violation:
    anomaly: Anomaly
    key: ConnectionKey
    # None if the listing shows the anomaly.
    packet: Packet | None = None

    def __str__(self) -> str:
        return f"{self.anomaly.value}: {self.key} {self.packet or 'in the listing'}"


def is_allowed(protocol: str, source: Endpoint, destination: Endpoint) -> bool:
    """Returns whether the example policy admits a new connection."""
    if protocol == "tcp" and destination[1] in (23, 445):
        return False
    source_address = ip_address(source[0])
    return any(source_address in network for network in SUBSCRIBERS) or (
        (protocol, destination[1]) == ("tcp", 443)
        and any(ip_address(destination[0]) in network for network in PUBLIC_SERVERS))


def get_possible_time(packets: Iterable[Packet]) -> float:
    """Returns the time from which one of the packets may have had an effect."""
    return min((packet.send_ns for packet in packets), default=math.inf)


def get_certain_time(packets: Iterable[Packet]) -> float:
    """Returns the time from which the effect of one of the packets is saved."""
    return min((packet.receive_ns for packet in packets if packet.verdict == "accept"),
               default=math.inf)


class Connection:
    """What the packets of one tuple prove about its record. The tuple must not be reused."""

    def __init__(self, key: ConnectionKey, packets: Sequence[Packet], settings: Mapping[str, int]):
        protocol, first, second = key
        self.packets = packets
        self.settings = settings
        self.is_tcp = protocol == "tcp"
        self.is_dns = not self.is_tcp and 53 in (first[1], second[1])
        self.is_allowed = (is_allowed(protocol, first, second), is_allowed(protocol, second, first))
        self.accepted = sorted((packet for packet in packets if packet.verdict == "accept"),
                               key=lambda packet: packet.receive_ns)
        effective = self.accepted + [
            packet for packet in packets if packet.verdict in INDETERMINATE_VERDICTS]
        self.openers = [packet for packet in effective if self.can_open(packet)]
        replies = [packet for packet in effective if not self.is_allowed[packet.is_reversed]]
        closes = [packet for packet in effective if packet.kind in ("fin", "rst")]
        self.possible_open_ns = get_possible_time(self.openers)
        self.possible_reply_ns = get_possible_time(replies)
        self.certain_reply_ns = get_certain_time(replies)
        self.possible_close_ns = get_possible_time(closes)
        self.certain_close_ns = get_certain_time(closes)
        self.certain_handshake_ns = get_certain_time(
            packet for packet in self.accepted if packet.kind == "data"
            and self.is_allowed[packet.is_reversed] and packet.send_ns >= self.certain_reply_ns)

    def is_opening_kind(self, packet: Packet) -> bool:
        return not self.is_tcp or packet.kind == "syn"

    def can_open(self, packet: Packet) -> bool:
        return self.is_opening_kind(packet) and self.is_allowed[packet.is_reversed]

    def must_exist(self, activity: Packet, time_ns: int) -> bool:
        """Returns whether the accepted packet `activity` keeps the record until `time_ns`."""
        if self.is_dns:
            states = ["dns"]
        elif not self.is_tcp:
            states = ["udp_replied"]
            if activity.receive_ns < self.certain_reply_ns:
                states.append("udp_unreplied")
        else:
            states = ["tcp_established"]
            if activity.receive_ns < self.certain_handshake_ns:
                states.append("tcp_half_open")
            if time_ns >= self.possible_close_ns:
                states += ["tcp_half_closed", "tcp_closed"]
        timeout_ms = min(self.settings[f"{state}_timeout_ms"] for state in states)
        return time_ns - activity.send_ns < timeout_ms * 10**6

    def find_anomaly(self, packet: Packet, must_exist: bool) -> Anomaly | None:
        if packet.verdict not in ("accept", "drop"):
            return {"refused": Anomaly.REFUSAL, "timeout": Anomaly.TIMEOUT}.get(
                packet.verdict, Anomaly.MISSING_RESULT)
        if packet.verdict == "drop":
            if must_exist:
                is_invalid = packet.reason == "invalid"
                return Anomaly.STATE_ROLLBACK if is_invalid else Anomaly.LOST_CONNECTION
            expected_reason = "policy" if self.is_opening_kind(packet) else "unknown"
            is_correct = not self.can_open(packet) and packet.reason == expected_reason
        elif packet.receive_ns < self.possible_open_ns:
            return Anomaly.UNSAVED_ADMISSION
        elif packet.reason == "established":
            is_correct = packet.receive_ns > self.possible_reply_ns
        elif must_exist and packet.send_ns >= self.certain_reply_ns:
            return Anomaly.STATE_ROLLBACK
        else:
            is_correct = packet.reason == "new" and self.is_allowed[packet.is_reversed]
        return None if is_correct else Anomaly.WRONG_VERDICT

    def get_absence_time(self) -> float:
        """Returns when the record was first reported absent with no packet left to create it."""
        last_open_ns = max((packet.receive_ns if packet.verdict == "accept" else math.inf
                            for packet in self.openers), default=math.inf)
        return min((packet.receive_ns for packet in self.packets
                    if packet.reason in ("unknown", "policy") and packet.send_ns >= last_open_ns),
                   default=math.inf)

    def check_packets(self) -> Iterator[tuple[Anomaly, Packet]]:
        absence_ns = self.get_absence_time()
        saved_count = 0
        for packet in sorted(self.packets):
            while (saved_count < len(self.accepted)
                   and self.accepted[saved_count].receive_ns <= packet.send_ns):
                saved_count += 1
            must_exist = saved_count > 0 and self.must_exist(
                self.accepted[saved_count - 1], packet.receive_ns)
            if packet.verdict == "accept" and packet.send_ns >= absence_ns:
                yield Anomaly.REVIVED_CONNECTION, packet
            elif anomaly := self.find_anomaly(packet, must_exist):
                yield anomaly, packet

    def check_record(self, record: Mapping[str, Any] | None, time_ns: int) -> Anomaly | None:
        """`record` was listed after the last packet and before `time_ns`."""
        if record is None:
            is_lost = self.accepted and self.must_exist(self.accepted[-1], time_ns)
            return Anomaly.LOST_CONNECTION if is_lost else None
        if not self.openers:
            return Anomaly.UNSAVED_ADMISSION
        if self.get_absence_time() < time_ns:
            return Anomaly.REVIVED_CONNECTION
        if not record["replied"]:
            return Anomaly.STATE_ROLLBACK if self.certain_reply_ns < time_ns else None
        if record.get("state") == "SYN_RECV" and self.certain_handshake_ns < time_ns:
            return Anomaly.STATE_ROLLBACK
        if record.get("state") == "ESTABLISHED" and self.certain_close_ns < time_ns:
            return Anomaly.LOST_CLOSE
        return None


def get_record_key(record: Mapping[str, Any]) -> ConnectionKey:
    return make_key(record["protocol"], (record["source_address"], record["source_port"]),
                    (record["destination_address"], record["destination_port"]))


class HistoryChecker:
    """`settings` has the idle timeouts, as `flowring settings show --json` prints them."""

    def __init__(self, history: History, settings: Mapping[str, int]):
        self.connections = {
            key: Connection(key, packets, settings) for key, packets in history.items()}

    def check_packets(self) -> list[Violation]:
        return [Violation(anomaly, key, packet) for key, connection in self.connections.items()
                for anomaly, packet in connection.check_packets()]

    def check_listing(self, records: Iterable[Mapping[str, Any]], time_ns: int) -> list[Violation]:
        """`records` is the output of `conntrack -L --json`, which ended at `time_ns`."""
        counts: Counter[ConnectionKey] = Counter()
        records_by_key = {}
        for record in records:
            counts[key := get_record_key(record)] += 1
            if key in self.connections:
                records_by_key[key] = record
        violations = [Violation(Anomaly.DUPLICATE_RECORD, key) for key in counts if counts[key] > 1]
        return violations + [
            Violation(anomaly, key) for key, connection in self.connections.items()
            if (anomaly := connection.check_record(records_by_key.get(key), time_ns))]

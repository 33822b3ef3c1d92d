"""Checks one connection's verdicts and final record against docs/guarantees.md.

A packet is decided between its send and receive times. An accepted packet has therefore acted
before every packet that was sent after its verdict, and may have acted before every verdict that
arrived after it was sent. A packet without a decision may have acted; a refused one has not.
The checks assume the example policy, and that no TCP tuple is reused.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from enum import IntEnum
from functools import lru_cache
from ipaddress import ip_address, ip_network

from recording import Endpoint, JsonObject, Packet, Violation

SUBSCRIBERS = (ip_network("100.64.0.0/10"), ip_network("2001:db8:1000::/36"))
PUBLIC_SERVERS = (ip_network("198.51.100.0/28"), ip_network("2001:db8:f000::/124"))
BLOCKED_TCP_PORTS = (23, 445)
LOAD_REASONS = ("overload", "table_full", "replica_full", "unconfirmed_quota")
# These packets must not change the connection's state, whatever their verdicts.
PASSIVE_KINDS = ("later_fragment", "wrong_rst")
# A card's clock may run 1% faster than the client's.
MIN_NS_PER_CARD_MS = 990_000


class Stage(IntEnum):
    ABSENT = 0
    OPENED = 1
    REPLIED = 2
    ESTABLISHED = 3
    HALF_CLOSED = 4
    CLOSED = 5


TCP_STAGES = {"SYN_SENT": Stage.OPENED, "SYN_RECV": Stage.REPLIED, "SYN_SENT2": Stage.REPLIED,
              "ESTABLISHED": Stage.ESTABLISHED, "FIN_WAIT": Stage.HALF_CLOSED,
              "CLOSE_WAIT": Stage.HALF_CLOSED, "LAST_ACK": Stage.CLOSED, "TIME_WAIT": Stage.CLOSED,
              "CLOSE": Stage.CLOSED}
TIMEOUT_NAMES = {
    "tcp": {Stage.OPENED: "tcp_half_open", Stage.REPLIED: "tcp_half_open",
            Stage.ESTABLISHED: "tcp_established", Stage.HALF_CLOSED: "tcp_half_closed",
            Stage.CLOSED: "tcp_closed"},
    "udp": {Stage.OPENED: "udp_unreplied", Stage.REPLIED: "udp_replied"},
    "dns": {Stage.OPENED: "udp_unreplied", Stage.REPLIED: "dns"},
}


@lru_cache(maxsize=2)
def is_permitted(protocol: str, source: Endpoint, destination: Endpoint) -> bool:
    if protocol == "tcp" and destination[1] in BLOCKED_TCP_PORTS:
        return False
    source_address = ip_address(source[0])
    if any(source_address in network for network in SUBSCRIBERS):
        return True
    return (protocol, destination[1]) == ("tcp", 443) and any(
        ip_address(destination[0]) in network for network in PUBLIC_SERVERS)


def get_result_without_record(packet: Packet) -> tuple[str, str]:
    if packet.protocol == "tcp" and packet.kind != "syn":
        return "drop", "unknown"
    if is_permitted(packet.protocol, packet.source, packet.destination):
        return "accept", "new"
    return "drop", "policy"


class ConnectionChecker:
    """Call `check_verdicts` once and exhaust it, then `check_record`."""

    def __init__(self, packets: Sequence[Packet], settings: Mapping[str, int]) -> None:
        self._packets = sorted(packet for packet in packets if packet.kind not in PASSIVE_KINDS)
        self._later_fragments = [packet for packet in packets if packet.kind == "later_fragment"]
        self._settings = settings
        # The upper bound: the time after which each stage is possible.
        self._possible_from_ns = dict.fromkeys(Stage, math.inf)
        self._opener: Packet | None = None
        self._timeouts_ms: dict[Stage, int] = {}
        self._min_timeout_ms = 0
        self._first_fin: Packet | None = None
        self._accepted: list[tuple[Packet, Stage]] = []
        for packet in self._packets:
            if packet.verdict not in ("refused", "drop"):
                stage = self._classify_packet(packet)
                self._possible_from_ns[stage] = min(self._possible_from_ns[stage], packet.send_ns)
                if packet.verdict == "accept":
                    self._accepted.append((packet, stage))
        self._accepted.sort(key=lambda item: (item[0].receive_ns, item[0].send_ns), reverse=True)
        # The lower bound: what the verdicts received so far prove.
        self._proven_stage = Stage.ABSENT
        self._last_activity_ns = 0
        self.saved_packets: list[Packet] = []

    def check_verdicts(self) -> Iterator[Violation]:
        for packet in self._packets:
            self._apply_verdicts_until(packet.send_ns)
            min_stage = self._get_min_stage(packet.receive_ns)
            if min_stage:
                self.saved_packets.append(packet)
            if check := self._find_failed_check(packet, min_stage):
                yield Violation(check, f"{packet} at stage={min_stage.name}")
            elif packet.verdict == "drop" and self._opener:
                yield from self._check_drop(packet)
        for fragment in self._later_fragments:
            yield from self._check_later_fragment(fragment)

    def check_record(self, record: JsonObject | None, start_ns: int,
                     end_ns: int) -> Iterator[Violation]:
        """`record` is from a listing between `start_ns` and `end_ns`, or None if not listed."""
        self._apply_verdicts_until(start_ns)
        min_stage = self._get_min_stage(end_ns)
        detail = f"record={record} at stage={min_stage.name} after {self._packets[-1]}"
        if record is None:
            if min_stage:
                yield Violation("record_lost", detail)
            return
        stage = (TCP_STAGES[record["state"]] if record["protocol"] == "tcp"
                 else Stage.REPLIED if record["replied"] else Stage.OPENED)
        if stage < min_stage:
            yield Violation("record_rolled_back", detail)
        elif self._possible_from_ns[stage] > end_ns:
            yield Violation("record_without_cause", detail)

    def _check_drop(self, drop: Packet) -> Iterator[Violation]:
        """`drop` found no record, which the verdicts received before it was sent permit."""
        max_wait_ns = self._min_timeout_ms * MIN_NS_PER_CARD_MS
        for packet in self._packets:
            if (packet.verdict == "accept" and packet.ingress == drop.ingress
                    and drop.receive_ns - max_wait_ns < packet.send_ns < drop.send_ns):
                yield Violation("order_violated", f"{drop} overtook {packet}")
                return
        for packet in self._packets:
            may_act_later = packet.verdict == "timeout" or packet.receive_ns > drop.send_ns
            if may_act_later and get_result_without_record(packet)[0] == "accept":
                return
            if packet.verdict == "accept" and packet.send_ns > drop.receive_ns:
                yield Violation("record_returned", f"{packet} after {drop}")
                return

    def _check_later_fragment(self, fragment: Packet) -> Iterator[Violation]:
        """Each direction has at most one fragmented datagram."""
        first = next(packet for packet in self._packets
                     if (packet.kind, packet.source) == ("first_fragment", fragment.source))
        wait_ms = (fragment.receive_ns - fragment.send_ns) / MIN_NS_PER_CARD_MS
        is_orphan = (fragment.reason == "unknown"
                     and wait_ms >= self._settings["max_hold_ms"] * 7 / 8)
        if {first.verdict, fragment.verdict} == {"accept", "drop"} and not is_orphan:
            yield Violation("fragment_verdicts_differ", f"{fragment} and {first}")

    def _classify_packet(self, packet: Packet) -> Stage:
        """Returns the lowest stage of the record once `packet` has acted. Call in send order."""
        if self._opener is None:
            if get_result_without_record(packet)[0] != "accept":
                return Stage.ABSENT
            self._set_opener(packet)
        is_reply = packet.source != self._opener.source
        if packet.protocol == "udp" or packet.kind in ("syn", "syn_ack"):
            return Stage.REPLIED if is_reply else Stage.OPENED
        if packet.kind == "fin":
            self._first_fin = self._first_fin or packet
            return Stage.HALF_CLOSED if packet.source == self._first_fin.source else Stage.CLOSED
        return Stage.CLOSED if packet.kind == "rst" else Stage.ESTABLISHED

    def _set_opener(self, packet: Packet) -> None:
        self._opener = packet
        is_dns = (packet.protocol, packet.destination[1]) == ("udp", 53)
        names = TIMEOUT_NAMES["dns" if is_dns else packet.protocol]
        self._timeouts_ms = {stage: self._settings[f"{names[stage]}_timeout_ms"] for stage in names}
        self._min_timeout_ms = min(self._timeouts_ms.values())

    def _apply_verdicts_until(self, time_ns: int) -> None:
        while self._accepted:
            packet, stage = self._accepted[-1]
            if packet.receive_ns > time_ns or packet.send_ns == time_ns:
                return
            self._accepted.pop()
            self._proven_stage = max(self._get_min_stage(packet.receive_ns), stage)
            self._last_activity_ns = max(self._last_activity_ns, packet.send_ns)

    def _get_min_stage(self, time_ns: int) -> Stage:
        """Returns the proven stage, or ABSENT if the record may have expired by `time_ns`."""
        idle_ms = (time_ns - self._last_activity_ns) / MIN_NS_PER_CARD_MS
        if idle_ms < self._min_timeout_ms:
            return self._proven_stage
        for stage, timeout_ms in self._timeouts_ms.items():
            if (stage >= self._proven_stage and self._possible_from_ns[stage] < time_ns
                    and idle_ms >= timeout_ms):
                return Stage.ABSENT
        return self._proven_stage

    def _find_failed_check(self, packet: Packet, min_stage: Stage) -> str | None:
        result = packet.verdict, packet.reason
        if packet.verdict == "timeout":
            return "packet_timed_out"
        if packet.verdict == "refused":
            if min_stage:
                return "saved_packet_refused"
            return "refused_under_load" if packet.reason in LOAD_REASONS else "refused_unavailable"
        if packet.verdict not in ("accept", "drop"):
            return "result_missing"
        if result == ("accept", "established"):
            reply_ns = self._possible_from_ns[Stage.REPLIED]
            may_follow_reply = reply_ns < packet.receive_ns or reply_ns == packet.send_ns
            return None if may_follow_reply else "accepted_without_record"
        if not min_stage:
            return None if result == get_result_without_record(packet) else "wrong_first_verdict"
        if packet.verdict == "drop":
            return "saved_packet_dropped"
        is_repeated_opener = (min_stage == Stage.OPENED
                              and result == get_result_without_record(packet))
        return None if is_repeated_opener else "connection_recreated"

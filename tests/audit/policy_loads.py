"""Large policies that deny open connections by small edits, and the checks of their effect."""

import math
from collections.abc import Collection, Iterator, Sequence
from itertools import takewhile
from pathlib import Path

from recording import JsonObject, Packet, Violation

EXAMPLE_POLICY_PATH = Path(__file__).parents[2] / "examples/mobile_core.nft"
# Only the scripted client opens connections to them.
DENIABLE_PORTS = range(701, 710)
PADDING_RULE_COUNT = 8000


def make_policy_text(denied_ports: Collection[int]) -> str:
    """A port is denied by a set element, by a removed accepting rule, or by a moved rule."""
    rules = [f"ip daddr 10.0.{index // 256}.{index % 256} tcp dport 7 drop"
             for index in range(PADDING_RULE_COUNT)]
    rules.append("meta l4proto { tcp, udp } th dport $denied_ports drop")
    for port in DENIABLE_PORTS:
        match = f"meta l4proto {{ tcp, udp }} th dport {port}"
        verdicts = [["accept", "drop"], ["drop"], ["drop", "accept"]]
        rules += [f"{match} {verdict}" for verdict in verdicts[port % 3 * (port in denied_ports)]]
    elements = ", ".join(["7", *(str(port) for port in denied_ports if port % 3 == 0)])
    anchor = "ct state invalid counter drop"
    return f"define denied_ports = {{ {elements} }}\n" + EXAMPLE_POLICY_PATH.read_text().replace(
        anchor, "\n".join([anchor, *rules]))


class DenialChecker:
    """Checks one connection from the start of the first load that can have ended it."""

    def __init__(self, packets: Sequence[Packet], loads: Sequence[JsonObject]) -> None:
        self._packets = sorted(packets)
        first = self._packets[0]
        port = first.destination[1]
        self._permitting_loads = [load for load in loads if port not in load["denied_ports"]]
        self._denying_loads = [
            load for load in loads if port in load["denied_ports"] and not any(
                load["end_ns"] <= later["start_ns"] and later["end_ns"] <= first.send_ns
                for later in loads)]
        self.denial_start_ns = min((load["start_ns"] for load in self._denying_loads),
                                   default=math.inf)

    def list_earlier_packets(self) -> list[Packet]:
        return list(takewhile(lambda packet: packet.receive_ns < self.denial_start_ns,
                              self._packets))

    def check_verdicts(self) -> Iterator[Violation]:
        for packet in self._packets[len(self.list_earlier_packets()):]:
            if packet.verdict not in ("accept", "drop", "refused"):
                yield Violation("packet_timed_out", str(packet))
            elif packet.verdict == "accept" and self._is_denied(packet.send_ns, packet.receive_ns):
                yield Violation("denied_packet_accepted", str(packet))
            elif packet.reason == "established" and self._has_record_returned(packet):
                yield Violation("record_returned", str(packet))
                return

    def check_record(self, record: JsonObject | None, start_ns: int,
                     end_ns: int) -> Iterator[Violation]:
        if record and self._is_denied(start_ns, end_ns):
            yield Violation("denied_record_listed", str(record))

    def _list_denials(self) -> list[tuple[int, float]]:
        """Returns the intervals in which every card denied the connection."""
        return [(load["end_ns"], min((other["start_ns"] for other in self._permitting_loads
                                      if other["end_ns"] > load["start_ns"]), default=math.inf))
                for load in self._denying_loads]

    def _is_denied(self, start_ns: int, end_ns: int) -> bool:
        return any(first_ns <= start_ns and end_ns <= last_ns
                   for first_ns, last_ns in self._list_denials())

    def _has_record_returned(self, packet: Packet) -> bool:
        """`packet` has found a record, which a load since its creation must not have denied."""
        creation_ns = max((other.receive_ns for other in self._packets
                           if (other.reason == "new" or other.verdict == "timeout")
                           and other.send_ns < packet.receive_ns), default=math.inf)
        if any(other.verdict == "drop" and other.kind != "wrong_rst"
               and creation_ns <= other.send_ns and other.receive_ns <= packet.send_ns
               for other in self._packets):
            return True
        return any(creation_ns <= load["start_ns"] and load["end_ns"] <= packet.send_ns
                   for load in self._denying_loads)

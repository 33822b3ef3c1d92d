"""Checks the promises that concern the whole cluster: delay, balance, movement and counts."""

import math
import re
from collections.abc import Iterator, Sequence

from recording import JsonObject, Packet, Violation

MAX_REBALANCING_DELAY_MS = 50
MAX_SHARE_OF_MEAN = 1.15
MOVEMENT_TOLERANCE = 0.1
TRANSIENT_GAUGES = ("retired_copy_count", "held_request_count", "waiting_verdict_count",
                    "pending_packets", "held_partitions")


def get_sampling_margin(expected_count: float) -> float:
    """Returns four standard deviations of a count of randomly hashed records."""
    return 4 * math.sqrt(expected_count)


def get_max_delay_ms(event: JsonObject, packets: Sequence[Packet]) -> float:
    """Counts from `due_ns`, because a client whose window is full sends late."""
    start_ns, end_ns = event["start_ns"], event["end_ns"]
    return max((packet.receive_ns - packet.due_ns for packet in packets
                if packet.due_ns < end_ns and packet.receive_ns > start_ns), default=0) / 1e6


def check_event(event: JsonObject, max_delay_ms: float) -> Iterator[Violation]:
    if event["is_rebalancing"] and max_delay_ms > MAX_REBALANCING_DELAY_MS:
        yield Violation("rebalancing_delay", f"{event['name']}: max_delay_ms={max_delay_ms:.1f}")
    if "error" in event:
        yield Violation("event_failed", f"{event['name']}: {event['error']}")
        return
    yield from check_status(event["status"])
    if len(event["replaced_processes"]) > len(re.findall("kill|restart", event["name"])):
        yield Violation("unexpected_exit", f"{event['name']}: {event['replaced_processes']}")
    if "moved_record_fraction" in event:
        cards, record_count = event["status"]["service_cards"], event["status"]["connection_count"]
        expected_count = record_count / sum(card["weight"] for card in cards)
        error = abs(event["moved_record_fraction"] * record_count - expected_count)
        if error > MOVEMENT_TOLERANCE * expected_count + get_sampling_margin(expected_count):
            yield Violation("movement", f"moved_record_fraction={event['moved_record_fraction']}, "
                                        f"expected={expected_count / record_count:.4f}")


def check_status(status: JsonObject) -> Iterator[Violation]:
    """`status` is from a cluster that has converged, possibly under load."""
    if status["lost_partition_count"]:
        yield Violation("partition_lost", f"lost_partition_count={status['lost_partition_count']}")
    cards = status["service_cards"]
    total_weight = sum(card["weight"] for card in cards)
    for fields in (["owned_record_count"], ["owned_record_count", "replica_record_count"]):
        counts = [sum(card[field] for field in fields) for card in cards]
        for card, count in zip(cards, counts):
            share = sum(counts) * card["weight"] / total_weight
            if count > MAX_SHARE_OF_MEAN * share + get_sampling_margin(share):
                yield Violation("balance", f"card {card['id']}: {'+'.join(fields)}={count}, "
                                           f"share={share:.0f}")


def check_idle_status(status: JsonObject) -> Iterator[Violation]:
    """`status` is from a cluster that has converged and has no traffic."""
    for card in status["service_cards"] + status["interface_cards"]:
        for name in TRANSIENT_GAUGES:
            if value := card["gauges"].get(name):
                yield Violation("state_leaked", f"card {card['id']}: {name}={value}")


def check_report(report: JsonObject, allows_load_refusals: bool) -> Iterator[Violation]:
    """The generator's counts also cover the connections that the history's sample omits."""
    names = ["wrong_verdict_count", "lost_connection_count", "unanswered_packet_count",
             "refused_saved_packet_count", "aborted"]
    if not allows_load_refusals:
        names.append("refused_connection_count")
    for name in names:
        if report[name]:
            yield Violation(f"generator_{name}", f"{name}={report[name]}")

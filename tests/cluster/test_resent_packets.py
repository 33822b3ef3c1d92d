"""Packets that a client sends again after a pause of its interface card keep their verdicts."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, count, cycle, islice
from random import Random

import pytest

from fault_scenario import SETTINGS
from random_flows import generate_lossy_tcp, generate_sctp_chunks, generate_tcp_flags
from replay_client import UNKNOWN, replay_packets
from synthetic_packets import ACK, RST, SYN, TCP
from test_conformance import disable_expiry, generate_flows
from test_devices import ESTABLISHED_RULE, load_rules

REPLAY_COUNT = 8
TIMEOUT = "timeout unavailable"


def signal_cards(cards, signal_number):
    for card in cards:
        os.kill(card["pid"], signal_number)


def pause_with_unread_replies(interface_card, service_cards):
    signal_cards(service_cards, signal.SIGSTOP)
    time.sleep(0.02)
    signal_cards([interface_card], signal.SIGSTOP)
    signal_cards(service_cards, signal.SIGCONT)
    time.sleep(0.25)
    signal_cards([interface_card], signal.SIGCONT)


def generate_cancelled_download(random, directions):
    """The client answers each segment in flight with an RST. Only a late one is exact."""
    client, server = directions
    number = random.getrandbits(31) + 10**6
    yield client.build_tcp(SYN, number - 1, 0)
    yield server.build_tcp(SYN | ACK, 0, number)
    yield client.build_tcp(ACK, number, 1)
    for offset in [-5000, 5000] * 40 + [0] + [-5000] * 20:
        yield client.build_tcp(RST, number + offset, 0)
    yield client.build_tcp(SYN, number + 10**6, 0)


def parse_segment(packet):
    """Returns the source address, flags and acknowledgement number, or None if it is not TCP."""
    source, protocol, header = ((packet[8:24], packet[6], packet[40:]) if packet[0] >> 4 == 6
                                else (packet[12:16], packet[9], packet[20:]))
    return (source, header[13], header[8:12]) if protocol == TCP else None


def is_drop(verdict):
    return verdict.startswith("drop ")


def is_timeout_permitted(flow, expected_verdicts, index):
    """Rule 18: a re-sent segment times out if its acknowledgement number may have verified the
    peer's RST, and it would now be dropped or act on the tuple's next connection."""
    *earlier_segments, segment = map(parse_segment, flow[:index + 1])
    if segment is None or segment[1] & (SYN | RST | ACK) != ACK:
        return False
    is_number_known = follows_reset = follows_syn = False
    for (source, flags, number), verdict in zip(earlier_segments, expected_verdicts):
        follows_syn |= follows_reset and bool(flags & SYN)
        if is_number_known and source != segment[0] and flags & RST and verdict != UNKNOWN:
            follows_reset = True
        is_number_known |= bool(flags & ACK) and (source, number) == (segment[0], segment[2])
    return follows_reset and (is_drop(expected_verdicts[index]) or follows_syn)


def remove_item(items, index):
    return items[:index] + items[index + 1:]


def is_flow_correct(flow, expected_verdicts, verdicts, replay_flow, start_index=0):
    """Compares the verdicts from `start_index`. `replay_flow` returns those without faults."""
    for index in range(start_index, len(flow)):
        if verdicts[index] == expected_verdicts[index]:
            continue
        if verdicts[index] != TIMEOUT or not is_timeout_permitted(flow, expected_verdicts, index):
            return False
        print(f"permitted timeout: index={index} expected_verdict={expected_verdicts[index]}")
        if not is_drop(expected_verdicts[index]):
            # The segment has had either its whole effect or none.
            other_packets = remove_item(flow, index)
            return (is_flow_correct(flow, expected_verdicts, verdicts, replay_flow, index + 1)
                    or is_flow_correct(other_packets, replay_flow(other_packets),
                                       remove_item(verdicts, index), replay_flow, index))
    return True


def split_by_flow(flows, verdicts):
    assert len(verdicts) == sum(map(len, flows))
    remaining_verdicts = iter(verdicts)
    return [list(islice(remaining_verdicts, len(flow))) for flow in flows]


def find_incorrect_flows(flows, expected_verdicts, verdicts, replay_flow):
    """Returns the index, the expected verdicts and the verdicts of each."""
    results = zip(flows, split_by_flow(flows, expected_verdicts), split_by_flow(flows, verdicts))
    return [(flow_index, expected, actual)
            for flow_index, (flow, expected, actual) in enumerate(results)
            if not is_flow_correct(flow, expected, actual, replay_flow)]


@pytest.mark.parametrize("generators", [
    pytest.param([generate_tcp_flags, generate_lossy_tcp] * 1500, id="tcp"),
    pytest.param([generate_cancelled_download, generate_sctp_chunks] * 1500, id="resets_and_sctp"),
])
def test_capture_keeps_its_verdicts_while_interface_cards_pause(start_cluster, generators):
    settings = SETTINGS | {"suspicion_timeout_ms": 160, "lease_duration_ms": 128}
    cluster = start_cluster("--service-cards", 4, "--interface-cards", 2, "--set",
                            *(f"{name}={value}" for name, value in settings.items()))
    load_rules(cluster, ESTABLISHED_RULE, "ct state new accept")
    disable_expiry(cluster)
    flows = list(map(list, generate_flows(Random(3), generators)))
    packets = list(chain(*flows))
    expected_verdicts = replay_packets(cluster, packets)
    status = cluster.get_status()
    interface_cards = cycle(status["interface_cards"])
    random = Random(1)
    unused_zones = count(REPLAY_COUNT + 1)

    def replay_flow(flow):
        return replay_packets(cluster, flow, "--zone", next(unused_zones))

    with ThreadPoolExecutor() as executor:
        for zone in range(1, REPLAY_COUNT + 1):
            replay = executor.submit(replay_packets, cluster, packets, "--zone", zone)
            while not replay.done():
                time.sleep(random.uniform(0.01, 0.05))
                pause_with_unread_replies(next(interface_cards), status["service_cards"])
            verdicts = replay.result()
            assert not find_incorrect_flows(flows, expected_verdicts, verdicts, replay_flow), zone

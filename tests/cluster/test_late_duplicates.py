"""Paused interface cards deliver packets that their clients have since sent through others."""

import signal
from contextlib import ExitStack

import pytest

from cluster import wait_until
from fault_scenario import start_idle_cluster
from faults.convergence import wait_for_convergence
from faults.deployment import index_members
from faults.injection import cut_link, send_signal
from faults.traffic import check_admission
from synthetic_packets import ACK, FIN, RST, SYN, Direction, pack_capture

FLOW = Direction("100.64.0.1", "198.18.0.1", destination_port=80)
# A cut link must not cause a failover before its interface card is paused.
SETTINGS = {"suspicion_timeout_ms": 3000, "heartbeat_timeout_ms": 120_000}


def count_decided_packets(deployment):
    return sum(card["packet_count"] for card in deployment.get_status()["service_cards"])


def list_waiting_cards(deployment):
    members = index_members(deployment.get_status())
    return [card for card in deployment.list_processes("interface-card")
            if members[card.id]["gauges"].get("pending_packets")]


def delay_first_attempt(deployment, capture_path):
    """Returns the paused card that has yet to retransmit the capture's one packet."""
    links = map(deployment.list_processes, ("interface-card", "service-card"))
    previous_count = count_decided_packets(deployment)
    with ExitStack() as cleanup:
        with cut_link(deployment, *links, is_one_way=True):
            cleanup.enter_context(deployment.client_host.start_command("replay", capture_path))
            cards = wait_until(lambda: list_waiting_cards(deployment))
            send_signal(cards, signal.SIGSTOP)
        wait_until(lambda: count_decided_packets(deployment) > previous_count)
    return cards


def count_redirected_packets(deployment):
    return sum(card["counters"].get("redirected_packet_count", 0)
               for card in deployment.get_status()["service_cards"])


def get_record_state(deployment):
    return deployment.client_host.run_json("conntrack", "-L", "-p", "tcp", "--dport", 80)["state"]


@pytest.mark.parametrize("later_flags, expected_state", [
    ([ACK], "ESTABLISHED"), ([ACK, FIN | ACK], "FIN_WAIT"), ([ACK, RST], "CLOSE")])
def test_late_handshake_of_two_paused_cards_has_no_effect(tmp_path, later_flags, expected_state):
    path = tmp_path / "packets.pcap"
    with start_idle_cluster(tmp_path, SETTINGS, interface_card_count=3, host_count=1,
                            transport="udp") as deployment:
        check_admission(deployment)  # An unused link delivers no late packet.
        paused_cards = []
        for packet in (FLOW.build_tcp(SYN), FLOW.get_reverse().build_tcp(SYN | ACK, 0, 1)):
            path.write_bytes(pack_capture([packet]))
            paused_cards += delay_first_attempt(deployment, path)
        path.write_bytes(pack_capture([FLOW.build_tcp(flags, 1, 1) for flags in later_flags]))
        deployment.client_host.run_command("replay", path)
        for card in paused_cards:
            previous_count = count_redirected_packets(deployment)
            send_signal([card], signal.SIGCONT)
            wait_until(lambda: count_redirected_packets(deployment) > previous_count)
            assert get_record_state(deployment) == expected_state
        wait_for_convergence(deployment)
        assert get_record_state(deployment) == expected_state

"""Packet sequences that other connection trackers have been reported to get wrong.

tests/unit/conntrack/ runs the idle periods at their default lengths, in simulated time.
"""

import pytest

from replay_client import DENIED, ESTABLISHED, INVALID, NEW, RELATED, UNKNOWN, replay_packets
from synthetic_packets import ACK, FIN, RST, SYN, UDP, Direction

CLIENTS = [Direction("100.64.0.1", "203.0.113.1"), Direction("2001:db8:1000::1", "2001:db8::1")]
HANDSHAKE_VERDICTS = [NEW, ESTABLISHED, ESTABLISHED]
DENY_ONE_PORT_POLICY = """
table inet firewall {
    chain forward {
        type filter hook forward priority filter; policy drop;
        ct state established,related accept
        udp sport 1001 drop
        udp dport 443 accept
    }
}
"""


def build_handshake(client, initial_number=0):
    return [
        client.build_tcp(SYN, initial_number),
        client.get_reverse().build_tcp(SYN | ACK, initial_number, initial_number + 1),
        client.build_tcp(ACK, initial_number + 1, initial_number + 1),
    ]


def get_record_counts(cluster):
    cards = cluster.wait_until_balanced()["service_cards"]
    return [sum(card[f"{role}_record_count"] for card in cards) for role in ("owned", "replica")]


def test_concurrent_queries_on_one_tuple_create_one_record(cluster):
    for client in CLIENTS:
        packets = [client.build_udp()] * 2 + [client.get_reverse().build_udp()] * 2
        assert replay_packets(cluster, packets) == [NEW, NEW, ESTABLISHED, ESTABLISHED]
    assert get_record_counts(cluster) == [2, 2]


def test_tuple_reuse_and_stale_reset_do_not_inherit_the_closed_timeout(start_cluster):
    cluster = start_cluster("--set", "tcp_closed_timeout_ms=3000")
    packets, expected, probes = [], [], []
    for client in CLIENTS:
        reused, stale, reset = (client._replace(source_port=port) for port in (1, 2, 3))
        packets += build_handshake(reused)
        packets += [reused.build_tcp(FIN | ACK, 1, 1)]
        packets += [reused.get_reverse().build_tcp(FIN | ACK, 1, 2), reused.build_tcp(ACK, 2, 2)]
        packets += build_handshake(reused, 50000)
        expected += HANDSHAKE_VERDICTS + [ESTABLISHED] * 3 + HANDSHAKE_VERDICTS
        packets += build_handshake(stale, 50000) + [stale.build_tcp(RST, 40000)]
        packets += build_handshake(reset, 50000) + [reset.build_tcp(RST, 50001)]
        expected += HANDSHAKE_VERDICTS + [INVALID] + HANDSHAKE_VERDICTS + [ESTABLISHED]
        probes += [flow.build_tcp(ACK, 50001, 50001) for flow in (reused, stale, reset)]
    times_s = [0] * len(packets) + [4.5] * len(probes)
    verdicts = replay_packets(cluster, packets + probes, "--speed", 1, times_s=times_s)
    assert verdicts == expected + [ESTABLISHED, ESTABLISHED, UNKNOWN] * 2


def test_segments_far_outside_the_window_pass(cluster):
    for client in CLIENTS:
        packets = build_handshake(client) + [
            client.build_tcp(ACK, 10**8, 1, 1000),
            client.get_reverse().build_tcp(ACK, 1, 10**8 + 1000),
            client.build_tcp(ACK, 1, 1, 1000),
            client.build_tcp(FIN | ACK, 10**8 + 1000, 1),
        ]
        assert replay_packets(cluster, packets) == HANDSHAKE_VERDICTS + [ESTABLISHED] * 4


def test_policy_change_ends_only_the_denied_flows(cluster, tmp_path):
    flows = [client._replace(source_port=port) for port in (1001, 1002) for client in CLIENTS]
    packets = [side.build_udp() for flow in flows for side in (flow, flow.get_reverse())]
    assert replay_packets(cluster, packets) == [NEW, ESTABLISHED] * 4
    (tmp_path / "deny.nft").write_text(DENY_ONE_PORT_POLICY)
    cluster.run("policy", "load", tmp_path / "deny.nft")
    assert replay_packets(cluster, packets[::-1]) == [ESTABLISHED] * 4 + [DENIED] * 4


def test_reordered_fragments_pass_and_orphans_are_counted(cluster):
    for client in CLIENTS:
        server = client.get_reverse()
        first, second = server.build_fragments(UDP, server.pack_udp(100), identifier=1)
        _, orphan = server.build_fragments(UDP, server.pack_udp(100), identifier=2)
        packets = [client.build_udp(), second, orphan, first]
        verdicts = replay_packets(cluster, packets, "--speed", 1, times_s=[0, 0, 0, 0.08])
        assert verdicts == [NEW, ESTABLISHED, UNKNOWN, ESTABLISHED]
    cards = cluster.get_status()["service_cards"]
    assert sum(card["counters"]["orphan_fragment_count"] for card in cards) == 2


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_handshakes_through_different_interface_cards_share_records(start_cluster, transport):
    cluster = start_cluster("--transport", transport)
    flows = [client._replace(source_port=port) for port in range(1000) for client in CLIENTS]
    packets = [packet for flow in flows for packet in build_handshake(flow)]
    assert replay_packets(cluster, packets) == HANDSHAKE_VERDICTS * len(flows)
    assert get_record_counts(cluster) == [len(flows)] * 2


def test_path_mtu_error_is_related_only_to_a_known_flow(cluster):
    routers = [("192.0.2.1", 3, 4), ("2001:db8:ffff::1", 2, 0)]
    for client, (address, icmp_type, code) in zip(CLIENTS, routers):
        segments = [flow.build_tcp(ACK, 1, 1) for flow in (client, client._replace(source_port=9))]
        router = Direction(address, client.source)
        errors = [router.build_icmp(icmp_type, code, 0, segment) for segment in segments]
        verdicts = replay_packets(cluster, build_handshake(client) + errors)
        assert verdicts == HANDSHAKE_VERDICTS + [RELATED, UNKNOWN]
    assert get_record_counts(cluster) == [2, 2]

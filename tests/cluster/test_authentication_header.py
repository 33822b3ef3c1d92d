"""Rules see protocol 51 in an IPv6 packet with an authentication header, as in nftables."""

import pytest

from replay_client import DENIED, ESTABLISHED, NEW, RELATED, UNKNOWN, replay_packets
from synthetic_packets import AH, Direction, insert_authentication_header
from test_devices import ESTABLISHED_RULE, load_rules

OUTBOUND = Direction("2001:db8:1::1", "2001:db8:2::2")
QUERY, REPLY = OUTBOUND.build_udp(), OUTBOUND.get_reverse().build_udp()
AH_QUERY, AH_REPLY = map(insert_authentication_header, (QUERY, REPLY))
INSIDE = "ip6 saddr 2001:db8:1::/48"


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_rule_drops_the_header_on_an_established_flow(start_cluster, transport):
    cluster = start_cluster("--transport", transport)
    load_rules(cluster, "meta l4proto ah drop", ESTABLISHED_RULE, f"{INSIDE} accept")
    error = OUTBOUND.get_reverse().build_icmp(1, 0, 0, QUERY)
    steps = [
        ([AH_QUERY], DENIED), (OUTBOUND.build_fragments(AH, AH_QUERY[40:] + bytes(64), 1), DENIED),
        ([QUERY], NEW), ([REPLY], ESTABLISHED), ([QUERY], ESTABLISHED),
        ([AH_REPLY, AH_QUERY], DENIED), ([REPLY], ESTABLISHED),
        ([error], RELATED), ([insert_authentication_header(error)], DENIED),
    ]
    for packets, verdict in steps:
        assert replay_packets(cluster, packets) == [verdict] * len(packets)


def test_flow_is_tracked_by_its_inner_protocol(cluster):
    load_rules(cluster, ESTABLISHED_RULE, "ct state invalid drop",
               f"{INSIDE} meta l4proto ah accept")
    other_flow = OUTBOUND._replace(source_port=22)
    other_query, other_reply = (insert_authentication_header(direction.build_udp())
                                for direction in (other_flow, other_flow.get_reverse()))
    errors = [OUTBOUND.get_reverse().build_icmp(1, 0, 0, quote)
              for quote in (AH_QUERY, other_query)]
    assert replay_packets(cluster, [QUERY, AH_QUERY, AH_REPLY, REPLY, other_reply, *errors]) == [
        DENIED, NEW, ESTABLISHED, ESTABLISHED, DENIED, RELATED, UNKNOWN]


def test_client_cannot_continue_without_the_header(cluster):
    load_rules(cluster, ESTABLISHED_RULE, f"{INSIDE} meta l4proto ah accept")
    assert replay_packets(cluster, [AH_QUERY, AH_REPLY]) == [NEW, ESTABLISHED]
    for packet in (QUERY, AH_REPLY):
        assert replay_packets(cluster, [packet]) == [DENIED]


def test_policy_load_sees_the_header_of_the_first_packet_after_a_move(cluster):
    load_rules(cluster, ESTABLISHED_RULE, f"{INSIDE} accept")
    for zone, query in enumerate([QUERY, AH_QUERY] * 2):
        assert replay_packets(cluster, [query, REPLY], "--zone", zone) == [NEW, ESTABLISHED]
    cluster.run("restart", "--rolling")
    load_rules(cluster, ESTABLISHED_RULE, f"{INSIDE} ct zone 0-1 meta l4proto ah accept",
               f"{INSIDE} ct zone 2-3 udp dport 443 accept")
    assert [replay_packets(cluster, [REPLY], "--zone", zone)[0] for zone in range(4)] == [
        DENIED, ESTABLISHED, ESTABLISHED, DENIED]


def test_every_listing_loads_under_a_policy_that_requires_the_header(cluster, tmp_path):
    load_rules(cluster, ESTABLISHED_RULE, f"{INSIDE} meta l4proto ah accept")
    assert replay_packets(cluster, [AH_QUERY], "--iifname=lan") == [NEW]
    path = tmp_path / "listing"
    for options in [("--json",), ("-o", "save"), ()]:
        listing = cluster.run("conntrack", "-L", *options).stdout
        path.write_text(listing)
        cluster.run("conntrack", "-F")
        cluster.run("conntrack", "--load-file", path)
        assert replay_packets(cluster, [AH_REPLY]) == [ESTABLISHED]
    for old, new, message in [(" ah=1", "", "the policy denies"), ("ah=1", "ah=2", "ah '2'")]:
        path.write_text(listing.replace(old, new))
        assert message in cluster.run_failing("conntrack", "--load-file", path)

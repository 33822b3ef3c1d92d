"""The policy sees on which device of `flowring bridge` a real frame arrives."""

from bridge_support import *  # noqa: F401,F403
from bridge_support import build_frame, exchange_frames, start_bridge, stop_bridge
from synthetic_packets import Direction
from test_devices import ESTABLISHED_RULE, kill_card, load_rules, make_flows

SPOOFED_FLOWS = [Direction("100.64.9.9", "100.64.0.1"),
                 Direction("2001:db8:1009::9", "2001:db8:1000::1")]


def assert_forwarded(sender, receiver, flows, dropped_flows=()):
    """The caller checks the count of dropped frames too, since one could arrive last."""
    frames = [build_frame(flow.build_udp(), 0x86DD if flow.is_ipv6() else 0x0800)
              for flow in (*dropped_flows, *flows)]
    assert exchange_frames(sender, receiver, frames, len(flows)) == set(frames[-len(flows):])


def test_outside_host_cannot_use_a_subscriber_address(topology, cluster):
    inbound = topology.server, topology.subscriber
    flows = make_flows(5001, 20)
    replies = [flow.get_reverse() for flow in flows]
    bridge = start_bridge(cluster)
    assert_forwarded(topology.subscriber, topology.server, flows)
    assert_forwarded(*inbound, replies, SPOOFED_FLOWS)

    kill_card(cluster, 1)
    kill_card(cluster, cluster.get_status()["interface_cards"][0]["id"])
    assert_forwarded(*inbound, replies, SPOOFED_FLOWS)

    load_rules(cluster, ESTABLISHED_RULE,
               'iifname "inside" iifgroup 1 oifname "outside" meta nfproto ipv4 accept')
    assert_forwarded(*inbound, replies[::2], SPOOFED_FLOWS + replies[1::2])
    assert stop_bridge(bridge)[1]["dropped"] == 3 * len(SPOOFED_FLOWS) + len(replies[1::2])


def test_device_groups_can_be_chosen(topology, cluster):
    bridge = start_bridge(cluster, "--device-groups", "2,7")
    assert_forwarded(topology.server, topology.subscriber, SPOOFED_FLOWS)
    stop_bridge(bridge)

"""The devices, order and buffering of fragments in `flowring bridge`."""

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import (build_frame, exchange_frames, exchange_ordered_frames, start_bridge,
                            stop_bridge, wait_for_frame_count)
from synthetic_packets import UDP, Direction
from test_devices import load_rules

FLOW = Direction("100.64.0.9", "203.0.113.9")


def build_fragment_frames(flow, identifier, words=(0x0800,)):
    return [build_frame(fragment, *words)
            for fragment in flow.build_fragments(UDP, flow.pack_udp(100), identifier)]


def test_fragment_does_not_pass_from_a_denied_device(topology, cluster):
    cluster.run("settings", "set", "fragment_record_timeout_ms=600000")
    load_rules(cluster, "iifgroup 1 accept")
    bridge = start_bridge(cluster)
    first, last = build_fragment_frames(FLOW, 1)
    assert exchange_frames(topology.subscriber, topology.server, [first], 1) == {first}
    exchange_frames(topology.server, topology.subscriber, [last], 0)
    wait_for_frame_count(cluster, 1, ["dropped"], 1)
    assert exchange_frames(topology.subscriber, topology.server, [last], 1) == {last}
    stop_bridge(bridge)


@pytest.mark.parametrize("backend", ["socket"])
def test_threads_keep_fragmented_and_whole_datagrams_in_order(topology, cluster):
    load_rules(cluster, "iifgroup 1 accept")
    start_bridge(cluster, "--threads", 4)
    for tags in [(), (0x88A8, 1, 0x8100, 2)]:
        for flow, ether_type in [(FLOW, 0x0800), (Direction("2001:db8::1", "2001:db8::2"), 0x86DD)]:
            frames = []
            for identifier in range(len(tags) * 10, len(tags) * 10 + 10):
                frames += [build_fragment_frames(flow, identifier, (*tags, ether_type))[0],
                           build_frame(flow.build_udp(), *tags, ether_type)]
            hosts = topology.subscriber, topology.server
            assert exchange_ordered_frames(*hosts, frames, len(frames)) == frames

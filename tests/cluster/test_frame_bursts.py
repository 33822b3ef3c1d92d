"""`flowring_submit_frames` gives the verdicts of `flowring_submit_frame`."""

import ctypes
import random
from ctypes import c_char_p, c_int, c_int64, c_size_t, c_uint8, c_uint16, c_uint32, c_uint64

import pytest

from cluster import EXECUTABLE
from random_flows import FLOW_GENERATORS, generate_flow
from synthetic_packets import corrupt_packet

ETHERNET, RAW_IP = 1, 101
CHECKSUM_VERIFY = 1


class Frame(ctypes.Structure):
    _fields_ = [("bytes", c_char_p), ("length", c_size_t), ("original_length", c_uint32),
                ("link_type", c_uint16), ("zone", c_uint16), ("is_routed", c_int)]


class Result(ctypes.Structure):
    _fields_ = [("packet_id", c_uint64), ("verdict", c_uint8)]


def generate_packets(generator):
    """Interleaves flows of every kind and both address families. Some packets are damaged."""
    flows = [list(generate_flow(generator, flow_generator, index))
             for index, flow_generator in enumerate(60 * FLOW_GENERATORS)]
    while flows := [flow for flow in flows if flow]:
        packet = generator.choice(flows[:20]).pop(0)
        yield generator.choices([packet, corrupt_packet(packet), packet[:generator.randrange(50)],
                                 generator.randbytes(60)], [97, 1, 1, 1])[0]


def build_frames(zone):
    generator = random.Random(1)
    frames = []
    for packet in generate_packets(generator):
        ether_type = b"\x86\xdd" if packet[:1] >= b"\x60" else b"\x08\x00"
        link_type, header = generator.choice([
            (RAW_IP, b""), (ETHERNET, bytes(12) + ether_type),
            (ETHERNET, bytes(12) + b"\x81\x00\x00\x07" + ether_type)])
        data = header + packet
        length = generator.choices([len(data), min(len(data), 64)], [19, 1])[0]
        frames.append(Frame(data, length, len(data), link_type, zone, generator.randrange(2)))
    return frames


def decide_frames(library, client, frames, max_burst_size):
    """Returns "ACTION REASON" for each frame. A `max_burst_size` of 0 selects the single call."""
    generator = random.Random(2)
    index = 0
    while index < len(frames):
        burst = frames[index:][:generator.randint(1, max_burst_size or 1)]
        array = (Frame * len(burst))(*burst)
        count = (
            library.flowring_submit_frames(
                client, c_size_t(0), array, c_size_t(len(burst)), c_uint64(index))
            if max_burst_size else library.flowring_submit_frame(
                client, c_size_t(0), array, c_uint64(index)))
        assert count == len(burst)
        index += count
    verdicts = {}
    results = (Result * len(frames))()
    while len(verdicts) < len(frames):
        count = library.flowring_poll_results(
            client, results, c_size_t(len(results)), c_int64(60 * 10**9))
        assert count > 0
        for result in results[:count]:
            assert result.packet_id not in verdicts
            verdicts[result.packet_id] = b" ".join([
                library.flowring_get_action_name(result.verdict),
                library.flowring_get_reason_name(result.verdict)]).decode()
    return [verdicts[index] for index in range(len(frames))]


@pytest.mark.parametrize("open_function", ["flowring_open_client", "flowring_open_embedded_client"])
def test_bursts_get_the_verdicts_of_single_frames(cluster, open_function):
    cluster.run("settings", "set", "max_hold_ms=4000",
                *(f"{name}_timeout_ms=600000" for name in (
                    "tcp_half_open", "tcp_half_closed", "tcp_closed",
                    "udp_unreplied", "udp_replied", "icmp", "other", "dns")))
    library = ctypes.CDLL(EXECUTABLE.parent / "src/client/libflowring.so")
    library.flowring_get_action_name.restype = library.flowring_get_reason_name.restype = c_char_p
    open_client = getattr(library, open_function)
    open_client.restype = ctypes.c_void_p
    client = ctypes.c_void_p(open_client(bytes(cluster.directory), 60_000))
    assert client
    try:
        library.flowring_set_checksum_mode(client, CHECKSUM_VERIFY)
        expected, *others = (decide_frames(library, client, build_frames(zone), max_burst_size)
                             for zone, max_burst_size in enumerate([0, 5, 300]))
    finally:
        library.flowring_close_client(client)
    assert {"accept new", "accept established", "accept related", "drop policy", "drop unknown",
            "drop invalid", "skip not_ip"} <= set(expected)
    assert others == [expected, expected]

"""Rules on input and output devices, through `bridge`, `replay` and the C API."""

import ctypes
import os
import signal

import pytest

from cluster import EXECUTABLE, wait_until
from replay_client import DENIED, ESTABLISHED, NEW, RELATED, replay_packets
from synthetic_packets import Direction

LAN_TO_WAN = ("--iifname=lan", "--oifname=wan", "--input-sources=100.64.0.0/10,2001:db8:1000::/36")
DMZ_TO_WAN = ("--iifname=dmz", *LAN_TO_WAN[1:])
ESTABLISHED_RULE = "ct state established,related accept"


def make_flows(destination_port, count=50):
    addresses = [("100.64.0.1", "203.0.113.1"), ("2001:db8:1000::1", "2001:db8:2000::1")]
    return [Direction(*addresses[index % 2], 1024 + index, destination_port)
            for index in range(count)]


def load_rules(cluster, *rules):
    path = cluster.directory / "devices.nft"
    path.write_text("\n".join([
        "table inet firewall {", "chain forward {",
        "type filter hook forward priority 0; policy drop;", *rules, "}", "}", ""]))
    cluster.run("policy", "load", path)
    return path


def kill_card(cluster, card_id):
    os.kill(cluster.get_member(card_id)["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_member(card_id)["state"] == "dead")
    cluster.wait_until_balanced()


def send_requests(cluster, flows, *options):
    return set(replay_packets(cluster, [flow.build_udp() for flow in flows], *options))


def send_replies(cluster, flows, *options):
    return send_requests(cluster, [flow.get_reverse() for flow in flows], *options)


def test_policy_load_sees_the_devices_of_each_connection_on_every_owner(cluster):
    lan_flows, dmz_flows, unnamed_flows = map(make_flows, (5001, 5002, 5003))
    for flows, options in (lan_flows, LAN_TO_WAN), (dmz_flows, DMZ_TO_WAN), (unnamed_flows, ()):
        assert send_requests(cluster, flows, *options) == {NEW}
        assert send_replies(cluster, flows, *options) == {ESTABLISHED}
    kill_card(cluster, 1)
    cluster.run("restart", "--crashed")
    cluster.run("restart", "--rolling")

    load_rules(cluster, ESTABLISHED_RULE, 'iifname "lan" oifname "wan" accept')
    assert send_replies(cluster, lan_flows, *LAN_TO_WAN) == {ESTABLISHED}
    assert send_replies(cluster, dmz_flows + unnamed_flows, *LAN_TO_WAN) == {DENIED}

    # A new connection on the same tuple has its own devices.
    assert send_requests(cluster, dmz_flows, *LAN_TO_WAN) == {NEW}
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "l*" accept')
    assert send_replies(cluster, dmz_flows, *LAN_TO_WAN) == {ESTABLISHED}


def test_policy_load_judges_loaded_connections_by_their_devices(cluster):
    lan_flows, dmz_flows, unnamed_flows = map(make_flows, (5001, 5002, 5003))
    for flows in lan_flows, dmz_flows, unnamed_flows:
        send_requests(cluster, flows)
        assert send_replies(cluster, flows) == {ESTABLISHED}
    listing = cluster.directory / "connections.txt"
    listing.write_text(cluster.run("conntrack", "-L").stdout)
    cluster.run("conntrack", "-F")
    for port, options in (5001, LAN_TO_WAN[:2]), (5002, DMZ_TO_WAN[:2]), (5003, ()):
        cluster.run("conntrack", "--load-file", listing, "-p", "udp", f"--dport={port}", *options)
    kill_card(cluster, 1)

    load_rules(cluster, ESTABLISHED_RULE, 'iifname "lan" accept')
    assert len(cluster.run("conntrack", "-L").stdout.splitlines()) == 50
    load_rules(cluster, ESTABLISHED_RULE, 'iifname != "wan" accept')
    assert send_replies(cluster, lan_flows, *LAN_TO_WAN) == {ESTABLISHED}
    assert send_replies(cluster, dmz_flows, *DMZ_TO_WAN) == {DENIED}
    assert send_replies(cluster, unnamed_flows, *LAN_TO_WAN) == {DENIED}


def test_device_rule_before_the_established_rule_sees_every_packet(cluster):
    flows = make_flows(5001)
    send_requests(cluster, flows, *LAN_TO_WAN)
    for _ in range(3):
        assert send_replies(cluster, flows, *LAN_TO_WAN) == {ESTABLISHED}
    load_rules(cluster, "iifgroup 7 drop", ESTABLISHED_RULE, 'iifname "lan" accept')
    # Only continuous traffic keeps the leases that the steady path needs.
    packets = [side.build_udp() for flow in flows * 50 for side in (flow, flow.get_reverse())]
    verdicts = replay_packets(cluster, packets, *LAN_TO_WAN, "--oifgroup=7")
    assert (set(verdicts[::2]), set(verdicts[1::2])) == ({ESTABLISHED}, {DENIED})
    error = flows[0].get_reverse().build_icmp(3, 3, 0, flows[0].build_udp())
    assert replay_packets(cluster, [error], "--oifgroup=7") == [RELATED]
    assert replay_packets(cluster, [error], *LAN_TO_WAN, "--oifgroup=7") == [DENIED]


def test_only_a_new_device_path_needs_a_controller(cluster):
    flows = make_flows(5001)
    assert send_requests(cluster, flows, "--iifgroup=2") == {DENIED}
    assert send_requests(cluster, flows, *LAN_TO_WAN) == {NEW}
    os.kill(cluster.get_leader()["pid"], signal.SIGKILL)
    assert send_replies(cluster, flows, *LAN_TO_WAN) == {ESTABLISHED}
    with pytest.raises(AssertionError, match="'dmz' to 'wan': no controller committed it"):
        send_requests(cluster, flows, *DMZ_TO_WAN)


def open_c_client(cluster):
    """Returns the library, a client, and a function that registers a device path with it."""
    class Device(ctypes.Structure):
        _fields_ = [("name", ctypes.c_char_p), ("group", ctypes.c_uint32)]

    library = ctypes.CDLL(str(EXECUTABLE.parent / "src/client/libflowring.so"))
    library.flowring_open_client.restype = ctypes.c_void_p
    library.flowring_get_error.restype = ctypes.c_char_p
    client = ctypes.c_void_p(library.flowring_open_client(bytes(cluster.directory), 30_000))

    def register_path(name, group):
        return library.flowring_register_device_path(client, Device(name, group), Device(None, 0))

    return library, client, register_path


def test_path_of_a_failed_registration_cannot_be_selected(cluster):
    library, other_client, register_path = open_c_client(cluster)
    assert -1 in (register_path(b"lan", group) for group in range(2**16))
    library.flowring_close_client(other_client)
    library, client, register_path = open_c_client(cluster)
    assert register_path(b"dmz", 1) == -1
    result = library.flowring_select_device_path(client, ctypes.c_size_t(1))
    library.flowring_close_client(client)
    assert result == -1


def test_c_api_reports_invalid_devices_and_the_limit_on_paths(cluster):
    library, client, register_path = open_c_client(cluster)
    assert register_path(b"x" * 16, 1) == -1
    assert b"exceeds 15 bytes" in library.flowring_get_error()
    assert library.flowring_select_device_path(client, ctypes.c_size_t(1)) == -1
    assert [register_path(b"lan", 1), register_path(b"lan", 1)] == [1, 1]
    assert library.flowring_select_device_path(client, ctypes.c_size_t(1)) == 0

    flows = make_flows(5001)
    assert send_requests(cluster, flows, *LAN_TO_WAN) == {NEW}
    assert -1 in (register_path(b"lan", group) for group in range(2**16))
    assert b"the cluster has had" in library.flowring_get_error()
    assert send_replies(cluster, flows, *LAN_TO_WAN) == {ESTABLISHED}
    library.flowring_close_client(client)

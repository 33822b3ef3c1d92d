"""The real clients of a flooded server connect: the generator's, a C program's and Linux's."""

import os
import signal
import subprocess
import sys

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import read_log_until, start_bridge, stop_bridge
from cluster import COMMAND_TIMEOUT_S, finish_traffic, wait_until
from dashboard_page import open_dashboard
from driver.bridge_topology import SERVER_ADDRESSES, SUBSCRIBER_ADDRESSES, VETH_PEER_OPTIONS
from test_client_process import compile_program
from test_health import wait_for_problem
from test_overload import SETTINGS

# No record expires under SETTINGS, so once the flood has filled the quota, only a proof admits.
FLOOD_OPTIONS = "--capacity=40k", *SETTINGS
SERVER_SCRIPT = """
import socket
listener = socket.create_server(("", 443), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    with listener.accept()[0] as peer:
        peer.send(b"x")
"""
# Sends SYNs from random sources in the /16 or /40 of the first argument to the second.
FLOOD_SCRIPT = """
import random, socket, struct, sys, time
family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
network, destination = (socket.inet_pton(family, text) for text in sys.argv[1:])
sender = socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_RAW)
prefix = network[:5 if family == socket.AF_INET6 else 2]
while True:
    for _ in range(50):
        addresses = prefix + random.randbytes(len(network) - len(prefix)) + destination
        segment = struct.pack("!HHIIBBH", random.randrange(1024, 65536), 443, 1, 0, 0x50, 2, 512)
        checksum = -(int.from_bytes(addresses + segment, "big") + 26) % 65535
        header = (struct.pack("!IHBB", 6 << 28, 20, 6, 64) if family == socket.AF_INET6
                  else struct.pack("!BBHIBBH", 0x45, 0, 40, 0, 64, 6, 0))
        sender.sendto(header + addresses + segment + struct.pack("!HH", checksum, 0),
                      (sys.argv[2], 0))
    time.sleep(0.01)
"""
CLIENT_SCRIPT = """
import socket, sys, time
from concurrent.futures import ThreadPoolExecutor
def send_request(index):
    time.sleep(0.02 * index)
    return socket.create_connection((sys.argv[1 + index % 2], 443), 60).recv(1) == b"x"
print(sum(ThreadPoolExecutor(40).map(send_request, range(40))))
"""
SPOOFED_NETWORKS = {4: "100.65.0.0/16", 6: "2001:db8:1100::/40"}


def sum_counter(cluster, name):
    return sum(card["counters"].get(name, 0) for card in cluster.get_status()["service_cards"])


def wait_for_challenges(cluster):
    wait_until(lambda: all(card["counters"].get("syn_challenge_count", 0) > 500
                           for card in cluster.get_status()["service_cards"]))


def add_return_path(topology):
    """Makes the server's IPv4 packets cross the firewall on a second pair of devices."""
    for device, host in ("inside2", topology.subscriber), ("outside2", topology.server):
        topology.firewall.configure(f"link add {device} type veth peer eth1 netns {host.pid}",
                                    f"link set {device} addrgenmode none", f"link set {device} up")
        host.configure(f"link set eth1 up {VETH_PEER_OPTIONS}")
        host.run("tee", *(f"/proc/sys/net/ipv4/conf/{name}/rp_filter"
                          for name in ("all", "eth0", "eth1")), input_text="0")
    topology.server.configure(f"route add {SUBSCRIBER_ADDRESSES[4]} dev eth1")


def test_linux_connects_through_two_bridges_while_a_card_fails(backend, topology, create_cluster):
    cluster = create_cluster(topology.firewall.command_prefix)
    cluster.bridge_options = ("--dpdk", "--buffer-size=16M") if backend == "dpdk" else ()
    cluster.run_up(*FLOOD_OPTIONS, "--set=admit_retransmitted_syns=0")
    add_return_path(topology)
    bridge = start_bridge(cluster)
    return_bridge = cluster.start("bridge", "inside2", "outside2")
    read_log_until(return_bridge, "bridging")
    topology.server.start_server(443, sys.executable, "-c", SERVER_SCRIPT)
    for version, network in SPOOFED_NETWORKS.items():
        topology.server.configure(f"route add blackhole {network}")
        topology.subscriber.start(sys.executable, "-c", FLOOD_SCRIPT, network.split("/")[0],
                                  SERVER_ADDRESSES[version])
    wait_for_challenges(cluster)

    def connect_clients(counter_name, inject_fault=lambda: None):
        initial_count = sum_counter(cluster, counter_name)
        clients = topology.subscriber.start(
            sys.executable, "-c", CLIENT_SCRIPT, *SERVER_ADDRESSES.values())
        inject_fault()
        assert clients.communicate(timeout=COMMAND_TIMEOUT_S)[0] == "40\n"
        return sum_counter(cluster, counter_name) - initial_count

    assert connect_clients("cookie_admission_count") >= 30
    cluster.run("settings", "set", "admit_retransmitted_syns=1", "max_challenge_rate=0")
    assert connect_clients("retransmission_admission_count") >= 30
    cluster.run("settings", "set", "max_challenge_rate=10000000")
    pid = cluster.get_member(1)["pid"]
    connect_clients("cookie_admission_count", lambda: os.kill(pid, signal.SIGKILL))
    inside, outside = stop_bridge(bridge)
    assert inside["challenged"] > 1000 and outside["challenged"] == 0
    assert stop_bridge(return_bridge)[1]["forwarded"] >= 60


@pytest.mark.parametrize("kind", ["spoofed", "repeated"])
def test_generator_reports_its_connected_clients(start_cluster, kind):
    cluster = start_cluster(*FLOOD_OPTIONS)
    report = finish_traffic(cluster.start_traffic(4, "1k", "1k", (
        "--syn-flood-rate=20k", f"--flood-kind={kind}", "--flood-ipv6-fraction=0.5", "--warm-up=2",
        "--flood-client-rate=100", "--workers=1")))
    assert report["flood_client_count"] == 101
    assert report["connected_flood_client_share"] > 0.9
    assert report["challenge_count"] == sum_counter(cluster, "syn_challenge_count") > 10_000
    assert sum_counter(cluster, "cookie_admission_count") > 50
    repeated_count = sum_counter(cluster, "retransmission_admission_count")
    assert (repeated_count > 101) == (kind == "repeated")


def test_c_program_answers_a_challenge_that_the_health_reports(start_cluster, browser, tmp_path):
    cluster = start_cluster(*FLOOD_OPTIONS, "--set=admit_retransmitted_syns=0")
    open_dashboard(browser, cluster)
    cluster.start_traffic(120, "1k", "1k", ["--syn-flood-rate=20k"])
    wait_for_problem(cluster, browser, "critical", "syn_flood", "SYNs were challenged")
    wait_for_challenges(cluster)
    program = compile_program("challenge_client", tmp_path)
    output = subprocess.check_output([program, cluster.directory], text=True)
    assert output.split() == ["refused", "refused,challenge", "drop", "accept"]

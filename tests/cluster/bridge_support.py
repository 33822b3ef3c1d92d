"""Runs `flowring bridge` between private network namespaces.

`from bridge_support import *` defines the fixtures `backend`, `topology` and `cluster`, with which
a test runs on packet sockets and on DPDK's AF_XDP driver.
"""

import itertools
import random
import re
import signal
import struct
import sys
import threading

import pytest

from cluster import COMMAND_TIMEOUT_S, wait_until
from driver.bridge_topology import FIREWALL_DEVICES, create_topology

__all__ = ["create_bridge_topology", "select_backend", "start_firewall_cluster"]

SENDER_SCRIPT = """
import socket, sys
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.setsockopt(263, 15, 1)  # PACKET_VNET_HDR
for frame in sys.argv[1:]:
    link.sendto(bytes.fromhex(frame), ("eth0", 0))
"""
RECEIVER_SCRIPT = """
import socket, struct
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.setsockopt(263, 8, 1)  # PACKET_AUXDATA
link.setsockopt(socket.SOL_SOCKET, 33, 1 << 22)  # SO_RCVBUFFORCE
link.settimeout(30)
link.bind(("eth0", 3))
print(flush=True)
while True:
    frame, control, _, _ = link.recvmsg(2000, 100)
    status, vlan, tag_type = struct.unpack("I12xHH", control[0][2])
    tag = struct.pack("!HH", tag_type, vlan) if status & 0x10 else b""
    print((frame[:12] + tag + frame[12:]).hex(), flush=True)
"""
MAC_ADDRESSES = bytes.fromhex("020000000002 020000000001")


@pytest.fixture(name="backend", params=["socket", "dpdk"])
def select_backend(request):
    return request.param


@pytest.fixture(name="topology")
def create_bridge_topology(backend):
    try:
        with create_topology() as topology:
            topology.add_addresses()
            if backend == "dpdk":
                topology.disable_host_offloads()
            yield topology
    except PermissionError as error:
        pytest.skip(f"requires root: {error}")


@pytest.fixture(name="cluster")
def start_firewall_cluster(backend, topology, create_cluster):
    cluster = create_cluster(topology.firewall.command_prefix)
    cluster.bridge_options = ("--dpdk", "--buffer-size=16M") if backend == "dpdk" else ()
    cluster.run_up()
    return cluster


def read_log_until(bridge, text):
    """Returns the bridge's next line of standard error that contains `text`."""
    lines = []
    timer = threading.Timer(COMMAND_TIMEOUT_S, bridge.kill)
    timer.start()
    try:
        for line in bridge.stderr:
            if text in line:
                return line
            lines.append(line)
    finally:
        timer.cancel()
    raise AssertionError(f"the bridge did not print '{text}': {''.join(lines)}")


def start_bridge(cluster, *options):
    bridge = cluster.start("bridge", *cluster.bridge_options, *options, *FIREWALL_DEVICES)
    assert read_log_until(bridge, "bridging") == "bridging inside and outside\n"
    return bridge


def stop_bridge(bridge):
    """Returns the counts of the inside and the outside device."""
    bridge.terminate()
    output, errors = bridge.communicate(timeout=COMMAND_TIMEOUT_S)
    assert bridge.returncode == 0, errors
    return [
        {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", line)}
        for line in output.splitlines()
    ]


def wait_for_frame_count(cluster, device_index, outcomes, min_count):
    def count_frames():
        return sum(bridge["devices"][device_index]["frame_counts"][outcome]
                   for bridge in cluster.get_status()["bridges"] for outcome in outcomes)

    wait_until(lambda: count_frames() >= min_count)


def serve_file(host, directory, size, port=80):
    content = random.Random(size).randbytes(size)
    (directory / "file").write_bytes(content)
    script = (
        "import http.server, os, socket, socketserver, sys; os.chdir(sys.argv[1]);"
        "socketserver.TCPServer.address_family = socket.AF_INET6;"
        f"socketserver.TCPServer(('::', {port}), http.server.SimpleHTTPRequestHandler)"
        ".serve_forever()"
    )
    host.start_server(port, sys.executable, "-c", script, directory)
    return content


def make_curl_command(address, directory, *options, port=80):
    url = f"http://[{address}]:{port}/file" if ":" in address else f"http://{address}:{port}/file"
    return "curl", "-sSf", "--noproxy", "*", "-o", directory / "download", *options, url


def can_ping(host, address, *options, timeout_s=30):
    return host.run("ping", "-c1", f"-w{timeout_s}", *options, address, check=False).returncode == 0


def exchange_ordered_frames(sender, receiver, frames, expected_count, offload_header=bytes(10),
                            stopped_process=None):
    """Sends `frames`, and returns the first `expected_count` that arrive.

    `stopped_process` is paused during the transmission, so it reads the frames together.
    """
    listener = receiver.start(sys.executable, "-c", RECEIVER_SCRIPT)
    listener.stdout.readline()
    arguments = [(offload_header + frame).hex() for frame in frames]
    if stopped_process:
        stopped_process.send_signal(signal.SIGSTOP)
    sender.run(sys.executable, "-c", SENDER_SCRIPT, *arguments)
    if stopped_process:
        stopped_process.send_signal(signal.SIGCONT)
    lines = (line for line in listener.stdout if line.startswith(MAC_ADDRESSES.hex()))
    return [bytes.fromhex(line) for line in itertools.islice(lines, expected_count)]


def exchange_frames(*arguments, **options):
    return set(exchange_ordered_frames(*arguments, **options))


def build_frame(payload, *words):
    """`words` are the VLAN tags and the EtherType."""
    return MAC_ADDRESSES + struct.pack(f"!{len(words)}H", *words) + payload

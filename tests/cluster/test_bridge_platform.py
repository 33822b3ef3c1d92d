"""What the bridge assumes of the kernel, of AF_XDP and of its systemd unit."""

import re
import sys

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import can_ping, read_log_until, start_bridge, stop_bridge
from cluster import REPOSITORY_DIRECTORY
from driver.bridge_topology import FIREWALL_DEVICES, SERVER_ADDRESSES
from test_bridge_offloads import SEGMENT_RECEIVER_SCRIPT, SEGMENT_SENDER_SCRIPT
from test_bridge_operation import on_one_backend
from test_devices import load_rules

on_af_xdp = pytest.mark.parametrize("backend", ["dpdk"])
# The kernel then reports a version before 6.2.
OLD_KERNEL_PREFIX = ("setarch", "--uname-2.6")
TWO_QUEUE_TAP_SCRIPT = """
import fcntl, os, struct
for name in (b"tap0", b"tap0", b"tap1", b"tap1"):
    # TUNSETIFF with IFF_TAP | IFF_NO_PI | IFF_MULTI_QUEUE
    request = struct.pack("16sH22x", name, 0x1102)
    fcntl.ioctl(os.open("/dev/net/tun", os.O_RDWR), 0x400454CA, request)
print(flush=True)
input()
"""


@on_af_xdp
@pytest.mark.parametrize("mtu", [1779, 2022, 2803, 3046])
def test_af_xdp_forwards_packets_of_the_mtu(topology, cluster, mtu):
    topology.firewall.configure(*(f"link set {device} mtu {mtu}" for device in FIREWALL_DEVICES))
    for host in (topology.subscriber, topology.server):
        host.configure(f"link set eth0 mtu {mtu}")
    start_bridge(cluster, "--mtu", mtu)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4], "-Mdo", "-s", mtu - 28)


@on_af_xdp
def test_af_xdp_binds_in_copy_mode(cluster, tmp_path):
    """The buffers cross pages, which a device cannot take in zero-copy mode."""
    trace_path = tmp_path / "trace"
    cluster.command_prefix += ("strace", "-D", "-o", trace_path, "-e", "trace=bind")
    bridge = cluster.start("bridge", *cluster.bridge_options, "inside", "net_af_xdp0,iface=outside")
    read_log_until(bridge, "bridging")
    flags = re.findall(r"sxdp_flags=([^,]*)", trace_path.read_text())
    assert ["XDP_COPY" in names for names in flags] == [True, True]


@on_af_xdp
def test_unit_can_open_several_af_xdp_queues(topology, cluster):
    """Only the unit's RuntimeDirectory is writable, and libxdp needs a directory for its lock."""
    unit = (REPOSITORY_DIRECTORY / "packaging/systemd/bridge.service.in").read_text()
    topology.firewall.start(sys.executable, "-c", TWO_QUEUE_TAP_SCRIPT).stdout.readline()
    topology.firewall.configure("link set tap0 up", "link set tap1 up")
    commands = ["mount -t tmpfs tmpfs /run", "mount -t bpf -o ro bpf /sys/fs/bpf",
                *(f"mkdir /run/{name}" for name in re.findall("(?m)^RuntimeDirectory=(.*)", unit)),
                "mount -o remount,bind,ro /run", 'exec "$@"']
    cluster.command_prefix += ("unshare", "--mount", "sh", "-ec", ";".join(commands), "sh")
    devices = [f"net_af_xdp{index},iface=tap{index},queue_count=2" for index in range(2)]
    read_log_until(
        cluster.start("bridge", *cluster.bridge_options, "--queues=2", *devices), "bridging")


@on_one_backend
def test_old_kernel_gets_no_combined_udp_frame(topology, cluster):
    load_rules(cluster, "accept")
    cluster.command_prefix += OLD_KERNEL_PREFIX
    for host, device in zip((topology.subscriber, topology.server), FIREWALL_DEVICES):
        host.configure("link set eth0 gso_max_segs 64")
        error = cluster.run_failing("bridge", *FIREWALL_DEVICES)
        assert f"'{device}': run 'ip link set PEER gso_max_segs 1'" in error
        host.configure("link set eth0 gso_max_segs 1")
    topology.firewall.run("ethtool", "-K", "inside", "gro", "on", "rx-gro-list", "on",
                          "rx-udp-gro-forwarding", "on")
    bridge = start_bridge(cluster)
    features = topology.firewall.run("ethtool", "-k", "inside").stdout
    assert "rx-gro-list: off" in features and "rx-udp-gro-forwarding: off" in features
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    receiver = topology.server.start(sys.executable, "-c", SEGMENT_RECEIVER_SCRIPT)
    receiver.stdout.readline()
    topology.subscriber.run(sys.executable, "-c", SEGMENT_SENDER_SCRIPT, SERVER_ADDRESSES[4])
    assert len(bytes.fromhex(receiver.stdout.readline())) == 120_000
    assert stop_bridge(bridge)[0]["forwarded"] > 100  # A combined frame would count once.

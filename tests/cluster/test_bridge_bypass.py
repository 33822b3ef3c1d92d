"""The bridge must not report drops while the kernel forwards the same frames."""

from pathlib import Path

import pytest

from bridge_support import *  # noqa: F401,F403
from bridge_support import can_ping, read_log_until, start_bridge
from driver.bridge_topology import FIREWALL_DEVICES, SERVER_ADDRESSES
from test_bridge_operation import on_one_backend, wait_for_state

ADD_UPPER_DEVICE = "ip link add upper.5 link outside up type macvlan"
ADD_KERNEL_BRIDGE = "ip link add br0 type bridge"
# By name: a shell command in the firewall's namespace, and a part of the expected message.
BYPASSES = {
    "ipv4": ("echo 1 >/proc/sys/net/ipv4/conf/outside/forwarding", "it has IPv4 forwarding"),
    "ipv6": ("echo 1 >/proc/sys/net/ipv6/conf/all/forwarding", "it has IPv6 forwarding"),
    "ipv6_device": ("echo 1 >/proc/sys/net/ipv6/conf/inside/force_forwarding", "IPv6 forwarding"),
    "port": (f"{ADD_KERNEL_BRIDGE}; ip link set inside master br0", "it is a port"),
    "upper_ipv4": (f"{ADD_UPPER_DEVICE}; echo 1 >/proc/sys/net/ipv4/conf/upper.5/forwarding",
                   "'upper.5' has IPv4 forwarding"),
    "upper_port": (f"{ADD_UPPER_DEVICE}; {ADD_KERNEL_BRIDGE}; ip link set upper.5 master br0",
                   "'upper.5' is a port"),
}


def run_shell(topology, command):
    topology.firewall.run("sh", "-ec", command)


@pytest.mark.parametrize(("backend", "name"), [
    *(("socket", name) for name in BYPASSES), ("dpdk", "ipv4")])
def test_bypass_is_critical_and_refuses_a_start(topology, cluster, name):
    command, cause = BYPASSES[name]
    if "force_forwarding" in command and not Path(
            "/proc/sys/net/ipv6/conf/lo/force_forwarding").exists():
        pytest.skip("requires Linux 6.17")
    bridge = start_bridge(cluster)
    run_shell(topology, command)
    assert cause in wait_for_state(cluster, "bypassed")["failure_reason"]
    assert cause in read_log_until(bridge, "bypass the policy")
    health = cluster.get_status()["health"]
    assert health["state"] == "critical"
    assert "bridge_bypassed" in [problem["kind"] for problem in health["problems"]]
    assert cause in cluster.run_failing("bridge", *cluster.bridge_options, *FIREWALL_DEVICES)


@on_one_backend
def test_commands_in_the_message_end_the_bypass(topology, cluster):
    run_shell(topology, f"{ADD_UPPER_DEVICE}; echo 1 | tee /proc/sys/net/ipv?/conf/all/forwarding")
    for _ in range(6):  # Three devices and two protocols.
        error = cluster.run_failing("bridge", *FIREWALL_DEVICES)
        run_shell(topology, error.split("run '")[1].split("'")[0])
    start_bridge(cluster)
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[6])
    run_shell(topology, "echo 1 >/proc/sys/net/ipv4/conf/inside/forwarding")
    wait_for_state(cluster, "bypassed")
    run_shell(topology, "echo 0 >/proc/sys/net/ipv4/conf/inside/forwarding")
    wait_for_state(cluster, "forwarding")


@on_one_backend
def test_veth_peer_that_forwards_is_no_bypass(topology, cluster):
    run_shell(topology, f"{ADD_KERNEL_BRIDGE}; ip link add near type veth peer far gso_max_segs 1;"
              "ip link set far master br0")
    read_log_until(cluster.start("bridge", "inside", "near"), "bridging")


@pytest.mark.parametrize("backend", ["dpdk"])
@pytest.mark.parametrize("device", [
    "net_af_xdp0,iface=outside", "net_pcap0,rx_iface_in=outside,tx_iface=outside"])
def test_virtual_device_on_a_forwarding_device_is_refused(topology, cluster, device):
    command, cause = BYPASSES["ipv4"]
    arguments = ("bridge", *cluster.bridge_options, "inside", device)
    read_log_until(cluster.start(*arguments), "bridging")
    run_shell(topology, command)
    wait_for_state(cluster, "bypassed")
    assert cause in cluster.run_failing(*arguments)

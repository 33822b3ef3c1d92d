"""Three private network namespaces in a row: subscriber, firewall and server. Requires root.

The namespaces have no names and no link to the host, and end with their processes.
"""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

# By IP version. The example policy admits what a subscriber opens, and nothing that a server opens.
SUBSCRIBER_ADDRESSES = {4: "100.64.0.1", 6: "2001:db8:1000::1"}
SERVER_ADDRESSES = {4: "203.0.113.1", 6: "2001:db8:2000::1"}
FIREWALL_DEVICES = ("inside", "outside")
COMMAND_TIMEOUT_S = 120
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
# Before Linux 6.2, the bridge refuses a veth device whose peer can combine UDP datagrams.
VETH_PEER_OPTIONS = "gso_max_segs 1" if KERNEL_VERSION < (6, 2) else ""


class Namespace:
    def __init__(self, cleanup: ExitStack) -> None:
        self._cleanup = cleanup
        self.command_prefix: tuple[str, ...] = ()
        holder = self.start("unshare", "--net", "sh", "-c", "echo; exec cat")
        if holder.stdout is None or not holder.stdout.readline():
            raise PermissionError("cannot create a network namespace")
        self.pid = holder.pid
        self.command_prefix = ("nsenter", f"--net=/proc/{self.pid}/ns/net")
        self.configure("link set lo up")
        # A new namespace inherits this from the host.
        self.run("tee", "/proc/sys/net/ipv4/ip_forward", input_text="0")

    def start(self, *command: object) -> subprocess.Popen[str]:
        """Starts a process that is killed together with the namespace."""
        process = self._cleanup.enter_context(subprocess.Popen(
            [*self.command_prefix, *map(str, command)], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, text=True))
        self._cleanup.callback(process.kill)
        return process

    def run(self, *command: object, check: bool = True,
            input_text: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self.command_prefix, *map(str, command)], input=input_text, stdout=subprocess.PIPE,
            text=True, check=check, timeout=COMMAND_TIMEOUT_S)

    def configure(self, *ip_commands: str) -> None:
        self.run("ip", "-batch", "-", input_text="\n".join(ip_commands))

    def start_server(self, port: int, *command: object) -> subprocess.Popen[str]:
        """Returns once `command` listens on `port`."""
        process = self.start(*command)
        deadline = time.monotonic() + COMMAND_TIMEOUT_S
        while not self.run("ss", "-Hlntu", f"sport = :{port}").stdout:
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{command} does not listen on port={port}")
            time.sleep(0.02)
        return process

    def add_addresses(self, device: str, addresses: dict[int, str]) -> None:
        self.configure(
            f"link set {device} up", f"address add {addresses[4]}/32 dev {device}",
            f"address add {addresses[6]}/32 dev {device} nodad", f"route add default dev {device}")


@dataclass(frozen=True)
class Topology:
    subscriber: Namespace
    firewall: Namespace
    server: Namespace

    def add_addresses(self, device: str = "eth0") -> None:
        self.subscriber.add_addresses(device, SUBSCRIBER_ADDRESSES)
        self.server.add_addresses(device, SERVER_ADDRESSES)

    def disable_host_offloads(self) -> None:
        """Makes the hosts send frames as a wire carries them, with checksums and VLAN tags."""
        for host in (self.subscriber, self.server):
            host.run("ethtool", "-K", "eth0", "tx", "off", "txvlan", "off",
                     "tx-vlan-stag-hw-insert", "off")


@contextmanager
def create_topology(firewall: Namespace | None = None) -> Iterator[Topology]:
    """Joins each host's eth0 to one of FIREWALL_DEVICES. Nothing forwards between those yet."""
    with ExitStack() as cleanup:
        topology = Topology(Namespace(cleanup), firewall or Namespace(cleanup), Namespace(cleanup))
        for device, host in zip(FIREWALL_DEVICES, (topology.subscriber, topology.server)):
            topology.firewall.configure(
                f"link add {device} type veth peer eth0 netns {host.pid}",
                f"link set {device} addrgenmode none", f"link set {device} up")
            host.configure(f"link set eth0 up {VETH_PEER_OPTIONS}")
        yield topology


@contextmanager
def run_kernel_bridge(topology: Topology) -> Iterator[None]:
    firewall = topology.firewall
    firewall.configure("link add br0 up type bridge",
                       *(f"link set {device} master br0" for device in FIREWALL_DEVICES))
    # br_netfilter passes bridged packets to the `inet` table, so the policy needs no change.
    firewall.run("tee", "/proc/sys/net/bridge/bridge-nf-call-iptables",
                 "/proc/sys/net/bridge/bridge-nf-call-ip6tables", input_text="1")
    firewall.run("nft", "-f", Path(__file__).resolve().parents[2] / "examples/mobile_core.nft")
    yield
    if "related counter packets 0 " in firewall.run("nft", "list", "ruleset").stdout:
        raise RuntimeError("the kernel bridge did not apply the policy")
    firewall.run("nft", "flush", "ruleset")
    firewall.configure("link delete br0")

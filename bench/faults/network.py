"""Private network namespaces on one Linux bridge, and packet filters in them. Requires root."""

import json
import re
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from driver.bridge_topology import Namespace


def get_switch_port(ip_address: str) -> str:
    return f"port{ip_address.rpartition('.')[2]}"


class Network:
    """Has no link to the machine's own network, and ends with `cleanup`."""

    def __init__(self, cleanup: ExitStack) -> None:
        self._cleanup = cleanup
        self._switch = Namespace(cleanup)
        self._switch.configure("link add br0 up type bridge")
        self._namespaces: list[Namespace] = []

    def add_host(self) -> tuple[str, Sequence[str]]:
        """Returns the new host's IP address and the prefix of commands that run on it."""
        namespace = Namespace(self._cleanup)
        self._namespaces.append(namespace)
        number = len(self._namespaces)
        ip_address = f"192.0.2.{number}"
        self._switch.configure(f"link add port{number} type veth peer eth0 netns {namespace.pid}",
                               f"link set port{number} master br0 up")
        namespace.configure(f"address add {ip_address}/24 dev eth0", "link set eth0 up")
        return ip_address, namespace.command_prefix

    def get_namespace(self, ip_address: str) -> Namespace:
        return self._namespaces[int(ip_address.rpartition(".")[2]) - 1]

    @contextmanager
    def drop_packets(self, matches: Sequence[str]) -> Iterator[None]:
        """Drops what any of the nftables expressions matches, on input, so no sender is told."""
        rules = "".join(f"{match} counter drop;" for match in matches)
        self._run_nft(f"table ip faults {{ chain input {{ type filter hook input priority 0; "
                      f"{rules} }}; }}")
        try:
            yield
        finally:
            self._run_nft("delete table ip faults")

    def cut_host_unevenly(self, ip_address: str, is_one_way: bool,
                          durations_s: Mapping[str, float]) -> None:
        """Drops what the host sends to each peer address in `durations_s`, and unless `is_one_way`
        what it receives from that peer. The kernel times each end. Returns after the last one."""
        peers = ", ".join(f"{peer} timeout {round(1000 * duration_s)}ms"
                          for peer, duration_s in durations_s.items())
        directions = [("s", "d")] if is_one_way else [("s", "d"), ("d", "s")]
        rules = "".join(f"ip {near}addr {ip_address} ip {far}addr @peers drop;"
                        for near, far in directions)
        self._switch.run("nft", f"table bridge cut {{ set peers {{ type ipv4_addr; flags timeout; "
                         f"elements = {{ {peers} }}; }}; chain forward {{ type filter hook forward "
                         f"priority 0; {rules} }}; }}")
        time.sleep(max(durations_s.values()))
        self._switch.run("nft", "delete table bridge cut")

    @contextmanager
    def limit_bandwidth(self, ip_address: str, rate: str) -> Iterator[None]:
        """Limits what the host receives to `rate`, such as 1mbit."""
        device = get_switch_port(ip_address)
        self._switch.run("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", rate,
                         "burst", "4k", "latency", "200ms")
        try:
            yield
        finally:
            self._switch.run("tc", "qdisc", "delete", "dev", device, "root")

    @contextmanager
    def add_delay(self, ip_address: str, delay_s: float) -> Iterator[None]:
        """Delays what the host receives."""
        device = get_switch_port(ip_address)
        self._switch.configure("link add delayed up type veth peer undelayed",
                               "link set undelayed up")
        process = self._start_delay_line("delayed", device, delay_s)
        self._switch.configure(f"link set {device} nomaster", "link set undelayed master br0")
        try:
            yield
        finally:
            self._switch.configure("link set undelayed nomaster", f"link set {device} master br0")
            process.kill()
            self._switch.configure("link delete delayed")

    def add_remote_site(self, ip_addresses: Sequence[str], round_trip_s: float) -> None:
        """Moves the hosts to a second bridge, which is `round_trip_s` from the first."""
        self._switch.configure("link add br1 up type bridge")
        for bridge in ("br0", "br1"):
            self._switch.configure(f"link add {bridge}line up type veth peer {bridge}uplink",
                                   f"link set {bridge}uplink master {bridge} up")
        self._start_delay_line("br0line", "br1line", round_trip_s)
        self._switch.configure(*(f"link set {get_switch_port(ip_address)} master br1"
                                 for ip_address in ip_addresses))

    def measure_inbound_rate(self, ip_address: str, duration_s: float = 0.5) -> float:
        """Returns the bytes a second that the host receives."""

        def count_bytes() -> int:
            text = self._switch.run("ip", "-j", "-s", "link", "show", get_switch_port(ip_address))
            return int(json.loads(text.stdout)[0]["stats64"]["tx"]["bytes"])

        first_count = count_bytes()
        time.sleep(duration_s)
        return (count_bytes() - first_count) / duration_s

    def count_dropped_packets(self) -> int:
        return sum(map(int, re.findall(r"packets (\d+)", self._run_nft("list table ip faults"))))

    def _start_delay_line(self, first_device: str, second_device: str,
                          delay_s: float) -> subprocess.Popen[str]:
        process = self._switch.start(sys.executable, Path(__file__).with_name("delay_line.py"),
                                     first_device, second_device, delay_s)
        assert process.stdout and process.stdout.readline()
        return process

    def _run_nft(self, command: str) -> str:
        return "".join(namespace.run("nft", command).stdout for namespace in self._namespaces)

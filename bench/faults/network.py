"""Private network namespaces on one Linux bridge, and packet filters in them. Requires root."""

import re
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from driver.bridge_topology import Namespace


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

    @contextmanager
    def limit_bandwidth(self, ip_address: str, rate: str) -> Iterator[None]:
        """Limits what the host receives to `rate`, such as 1mbit."""
        device = f"port{ip_address.rpartition('.')[2]}"
        self._switch.run("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", rate,
                         "burst", "4k", "latency", "200ms")
        try:
            yield
        finally:
            self._switch.run("tc", "qdisc", "delete", "dev", device, "root")

    def count_dropped_packets(self) -> int:
        return sum(map(int, re.findall(r"packets (\d+)", self._run_nft("list table ip faults"))))

    def _run_nft(self, command: str) -> str:
        return "".join(namespace.run("nft", command).stdout for namespace in self._namespaces)

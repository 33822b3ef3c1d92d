#!/usr/bin/python3
"""Measures `flowring bridge` beside a kernel bridge with nftables and connection tracking.

Both use the example policy and the same veth links between private network namespaces, and run
alternately. Requires root, iperf3, ping, ethtool and nft.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from driver.bridge_topology import (
    FIREWALL_DEVICES, SERVER_ADDRESSES, Topology, create_topology, run_kernel_bridge,
)

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]


@contextmanager
def run_flowring_bridge(flowring: list[str], thread_count: int) -> Iterator[None]:
    command = [*flowring, "bridge", f"--threads={thread_count}", *FIREWALL_DEVICES]
    with subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True) as bridge:
        try:
            line = bridge.stderr.readline() if bridge.stderr else ""
            if not line.startswith("bridging"):
                raise RuntimeError(line)
            yield
        finally:
            bridge.terminate()


def measure_link(topology: Topology, duration_s: int) -> Iterator[tuple[str, float]]:
    def run_iperf(*options: str) -> Any:
        output = topology.subscriber.run(
            "iperf3", "--json", "-c", SERVER_ADDRESSES[4], "-t", duration_s, *options).stdout
        return json.loads(output)["end"]["sum_received"]

    ping = topology.subscriber.run("ping", "-c1000", "-i0.001", SERVER_ADDRESSES[4]).stdout
    times_us = [float(time_ms) * 1000 for time_ms in re.findall(r"time=([\d.]+)", ping)]
    yield "ping round trip p50 (us)", statistics.median(times_us)
    yield "ping round trip p99 (us)", statistics.quantiles(times_us, n=100)[-1]
    for setting in ("off", "on"):
        topology.subscriber.run("ethtool", "-K", "eth0", "tso", setting)
        yield f"TCP, TSO {setting} (Gbit/s)", run_iperf()["bits_per_second"] / 1e9
    udp = run_iperf("--udp", "--bitrate=0", "--length=64")
    yield "UDP, 64 bytes (k packets/s received)", udp["bytes"] / 64 / udp["seconds"] / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", default=f"{REPOSITORY_DIRECTORY}/build/release/flowring")
    parser.add_argument("--duration", type=int, default=3, help="seconds for each iperf3 run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="for each direction")
    arguments = parser.parse_args()

    results: dict[tuple[str, str], list[float]] = defaultdict(list)
    with create_topology() as topology, tempfile.TemporaryDirectory() as directory:
        topology.add_addresses()
        topology.server.start_server(5201, "iperf3", "--server", "--logfile", "/dev/null")
        flowring = [*topology.firewall.command_prefix, arguments.executable,
                    f"--directory={directory}"]
        try:
            subprocess.run([*flowring, "up", "--service-cards=3", "--interface-cards=2",
                            "--capacity=1M", "--no-restart"], stdout=sys.stderr, check=True)
            for _ in range(arguments.repeats):
                bridges = {"nftables": run_kernel_bridge(topology),
                           "flowring": run_flowring_bridge(flowring, arguments.threads)}
                for name, bridge in bridges.items():
                    with bridge:
                        for metric, value in measure_link(topology, arguments.duration):
                            results[metric, name].append(value)
        finally:
            subprocess.run([*flowring, "down"], stdout=sys.stderr, check=True)
    for (metric, name), values in sorted(results.items()):
        print(f"{metric:38} {name} median {statistics.median(values):7.1f}"
              f"  range {min(values):.1f} to {max(values):.1f}")


if __name__ == "__main__":
    main()

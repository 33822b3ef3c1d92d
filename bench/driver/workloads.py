"""The closed-loop rate of the dedicated layout under workloads other than the default one."""

import ipaddress
import random
import re
import shlex
import statistics
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from .benchmark import Benchmark, Load, Options, Result
from .layout import Layout, get_scale_factor
from .local_cluster import BenchmarkError, LocalCluster

LAYOUT = Layout(16, 12, 10_000_000, 24_000_000)
LOAD = Load(duration_s=2, warm_up_s=2, uses_control_cpu=True)
EXAMPLE_POLICY_PATH = Path(__file__).parents[2] / "examples/mobile_core.nft"
RULE_COUNT = 10_000
FLOOD_RATE = 10e6
COMMAND_PACKET_RATE = 20e6


def make_large_policy(seed: int) -> str:
    """Adds rules to the example policy that accept only packets which it accepts anyway."""
    generator = random.Random(seed)
    rules = []
    for _ in range(RULE_COUNT):
        family, prefix = generator.choice([("ip", "100.64.0.0/10"), ("ip6", "2001:db8:1000::/36")])
        network = ipaddress.ip_network(prefix)
        address = network[generator.randrange(network.num_addresses)]
        subnet = ipaddress.ip_network(f"{address}/{network.prefixlen + generator.randint(8, 14)}",
                                      strict=False)
        rules.append(f"{family} saddr {subnet} {generator.choice(['tcp', 'udp'])} dport "
                     f"{generator.randint(1, 500)}-{generator.randint(500, 9000)} accept\n")
    return re.sub(r"(?m)^[ \t]*(?=ip saddr \$subscribers_ipv4)", "".join(rules),
                  EXAMPLE_POLICY_PATH.read_text(), count=1)


def make_command_load(*commands: list[str]) -> Load:
    """Returns a load during which `commands` run in turn, and prints their median duration.

    Its rate is fixed, because a saturated card postpones the commands' work.
    """
    def run_commands(cluster: LocalCluster, duration_s: float) -> None:
        times = [time.monotonic()]
        while times[-1] < times[0] + duration_s:
            cluster.run_command(*commands[(len(times) - 1) % len(commands)])
            times.append(time.monotonic())
        median_s = statistics.median(end - start for start, end in zip(times, times[1:]))
        print(f"{len(times) - 1} commands of {median_s * 1e3:.0f} ms")

    return replace(LOAD, rate=COMMAND_PACKET_RATE * get_scale_factor(LAYOUT),
                   observe_cluster=run_commands)


def measure_workloads(options: Options) -> Result:
    """packets/s of the dedicated layout under other workloads; the figure is the lowest peak"""
    results = []

    def measure(name: str, load: Load, variant_options: Options = options,
                layout: Layout = LAYOUT) -> None:
        if options.event_pattern.search(name):
            print(f"{name}:")
            results.append((Benchmark(variant_options, layout).measure_main_load(load), name))

    for argument in ("--profile=mobile", "--ipv6-fraction=0", "--ipv6-fraction=1",
                     "--profile=uniform", "--profile=misses"):
        measure(argument, replace(LOAD, profile_arguments=[argument]))
    # Ended connections keep their records for longer than the run lasts.
    measure("10 packets per connection",
            replace(LOAD, profile_arguments=["--packets-per-connection=10"], awaits_resizing=True,
                    connection_count=5_000_000 * get_scale_factor(LAYOUT)),
            layout=replace(LAYOUT, capacity=80_000_000))
    measure("a table at capacity", replace(LOAD, profile_arguments=["--connection-rate=0"]),
            layout=replace(LAYOUT, capacity=LAYOUT.connection_count))
    measure("a UDP flood", replace(LOAD, profile_arguments=[
        f"--syn-flood-rate={round(FLOOD_RATE * get_scale_factor(LAYOUT))}", "--flood-kind=udp",
        "--flood-ipv6-fraction=1"]))
    # No connection has this port, so the cards' scan sets the duration.
    measure("filtered listings", make_command_load(
        ["conntrack", "-L", "-p", "tcp", "--dport", "19"]))
    with tempfile.NamedTemporaryFile("w", suffix=".nft") as policy_file:
        print(make_large_policy(options.seed), file=policy_file, flush=True)
        up_arguments = f"{options.up_arguments} --policy={shlex.quote(policy_file.name)}"
        measure(f"{RULE_COUNT} rules", LOAD, replace(options, up_arguments=up_arguments))
        measure("policy loads", make_command_load(
            ["policy", "load", policy_file.name], ["policy", "load", str(EXAMPLE_POLICY_PATH)]))
    if not results:
        raise BenchmarkError(f"--only={options.event_pattern.pattern} selects no workload")
    slowest, name = min(results, key=lambda result: (
        bool(result[0].report["requested_packet_rate"]), result[0].packet_rate))
    return Result(slowest.packet_rate, f"packets/s with {name}", [item for item, _ in results])

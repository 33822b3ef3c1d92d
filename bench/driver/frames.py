"""Checked frames through Flowring's bridge and its peers."""

import json
import math
import os
import shlex
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from .benchmark import Load, Options, Result, get_overrides
from .firewalls import Attachment, join_cpus, run_dpdk_bridge, run_nftables, run_ovs, run_testpmd
from .layout import Layout, get_available_cpus
from .local_cluster import BenchmarkError, LocalCluster, read_generator_report, start_cluster
from .measurement import Measurement

LAYOUT = Layout(3, 1, 1_000_000, 12_000_000)
# Generator workers, with a queue each, for one forwarding core.
WORKER_COUNT = 3
# The whole system and its generator fill 32 cores.
SYSTEM_THREAD_COUNT = 9
SYSTEM_WORKER_COUNT = 18
# A network namespace cannot raise the kernel's limit of 262,144 records.
MAX_KERNEL_CONNECTION_COUNT = 150_000
LATENCY_LOAD = Load(rate=100e3, duration_s=2, warm_up_s=0.5, connection_count=10_000)
FAULT_LOAD_FRACTION = 0.7
FAULT_INTERVAL_S = 2


@dataclass(frozen=True)
class BridgeSetup:
    thread_count: int = 1
    worker_count: int = WORKER_COUNT
    is_standalone: bool = False
    is_zero_copy: bool = False


def split_cpus(*counts: int) -> list[list[int]]:
    """Returns disjoint lists of CPUs. The first CPU is left for the controller and the kernel."""
    cpus = get_available_cpus()[1:]
    if sum(counts) > len(cpus):
        raise BenchmarkError(f"this run needs {sum(counts) + 1} CPUs; select others with --only")
    return [[cpus.pop(0) for _ in range(count)] for count in counts]


def read_idle_seconds(cpu: int) -> float:
    rows = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    return int(rows[f"cpu{cpu}"].split()[3]) / os.sysconf("SC_CLK_TCK")


def make_generator_command(build_directory: Path, attachment: Attachment) -> list[str]:
    return [*attachment.command_prefix, str(build_directory / "bench/frames/frame_generator"),
            *attachment.device_names, f"--queues={attachment.queue_count}",
            f"--workers={attachment.worker_count}",
            *([] if attachment.has_policy else ["--no-policy"])]


def list_cards(cluster: LocalCluster, list_name: str) -> list[dict[str, Any]]:
    return list(json.loads(cluster.run_command("status", "--json"))[list_name])


def disturb_cluster(cluster: LocalCluster, wait_for_recovery: Callable[[], object]) -> None:
    """Adds a service card, kills another, and then kills the busiest interface card."""
    cluster.run_command("card", "add")
    for list_name in ("service_cards", "interface_cards"):
        wait_for_recovery()
        cards = list_cards(cluster, list_name)
        os.kill(max(cards, key=lambda card: int(card["packet_count"]))["pid"], signal.SIGKILL)
    wait_for_recovery()


class FrameBenchmark:
    def __init__(self, options: Options) -> None:
        self.options = options
        overrides = {name: round(value) for name, value in get_overrides(options, LAYOUT).items()}
        self.layout = replace(LAYOUT, **overrides)
        load = Load(duration_s=5, warm_up_s=1, connection_count=self.layout.connection_count)
        self.load = replace(load, **get_overrides(options, load))
        self.measurements: dict[str, Measurement] = {}
        # By the same names. Flowring's include the cards.
        self.core_counts: dict[str, float] = {}

    def send_frames(self, name: str, attachment: Attachment, cpus: list[int], load: Load,
                    handle_measurement_start: Callable[[], object] = lambda: None) -> None:
        report = read_generator_report([
            *make_generator_command(self.options.build_directory, attachment),
            f"--cpus={join_cpus(cpus)}", f"--window={attachment.window_size}",
            f"--connections={load.connection_count:.0f}", f"--warm-up={load.warm_up_s}",
            f"--duration={load.duration_s}", f"--seed={self.options.seed}",
            *([] if math.isinf(load.rate) else [f"--packet-rate={load.rate:.0f}"]),
        ], {"ports started": attachment.connect_firewall, "measuring": handle_measurement_start})
        self.measurements[name] = Measurement({**json.loads(report), "name": name})

    @contextmanager
    def start_flowring(self, name: str, layout: Layout,
                       setup: BridgeSetup) -> Iterator[tuple[LocalCluster, Attachment, list[int]]]:
        """Also yields the generator's CPUs."""
        interface_core_count = layout.interface_card_count if setup.is_standalone else 0
        service_cpus, interface_cpus, bridge_cpus, cpus = split_cpus(
            layout.service_card_count, interface_core_count, setup.thread_count, setup.worker_count)
        self.core_counts[name] = len(service_cpus + interface_cpus + bridge_cpus)
        with start_cluster(self.options.build_directory / "flowring", layout, [
            f"--service-cpus={join_cpus(service_cpus)}",
            f"--interface-cpus={join_cpus(interface_cpus or get_available_cpus()[:1])}",
            f"--client-cpus={join_cpus(bridge_cpus + cpus)}",
            *shlex.split(self.options.up_arguments),
        ]) as cluster, run_dpdk_bridge(
            cluster, len(cpus), f"--threads={len(bridge_cpus)}", f"--cpus={join_cpus(bridge_cpus)}",
            *(["--standalone-steering"] if setup.is_standalone else []),
            is_zero_copy=setup.is_zero_copy,
        ) as attachment:
            yield cluster, attachment, cpus
            count = sum(card["packet_count"] for card in list_cards(cluster, "interface_cards"))
            total_count = self.measurements[name].report["sent_packet_count"]
            if not setup.is_standalone and count > total_count / 100:
                raise BenchmarkError(f"the interface cards have no core, but took {count} packets")

    def measure_flowring(self, name: str, load: Load, setup: BridgeSetup = BridgeSetup()) -> None:
        with self.start_flowring(name, self.layout, setup) as (_, attachment, cpus):
            self.send_frames(name, attachment, cpus, load)

    def measure_faults(self, name: str, setup: BridgeSetup) -> None:
        peak_rate = self.options.peak_rate or self.measurements["bridge"].packet_rate
        load = replace(self.load, rate=FAULT_LOAD_FRACTION * peak_rate,
                       duration_s=5 * FAULT_INTERVAL_S)
        layout = replace(self.layout, interface_card_count=max(2, self.layout.interface_card_count))
        with self.start_flowring(name, layout, setup) as (cluster, attachment, cpus):

            def disturb_during_load() -> None:
                deadline = time.monotonic() + load.duration_s
                disturb_cluster(cluster, lambda: time.sleep(FAULT_INTERVAL_S))
                if time.monotonic() > deadline:
                    raise BenchmarkError("the load ended before the last fault")

            # The generator's default window is large, so the backlog is the bridge's.
            self.send_frames(name, replace(attachment, window_size=0), cpus, load,
                             disturb_during_load)

    def measure_peer(self, name: str, load: Load,
                     run_peer: Callable[[int], AbstractContextManager[Attachment]]) -> None:
        [cpu], cpus = split_cpus(1, WORKER_COUNT)
        self.core_counts[name] = 1
        with run_peer(cpu) as attachment:
            self.send_frames(name, attachment, cpus, load)

    def measure_testpmd(self, name: str, load: Load, is_zero_copy: bool = False) -> None:
        self.measure_peer(name, load, lambda cpu: run_testpmd(cpu, WORKER_COUNT, is_zero_copy))

    def measure_ovs(self, name: str, load: Load) -> None:
        self.measure_peer(name, load, run_ovs)

    def measure_nftables(self, name: str, load: Load) -> None:
        """The generator may not saturate the kernel's core, so only its busy time counts."""
        [cpu, delivery_cpu], cpus = split_cpus(2, 1)

        def measure_busy_fraction() -> None:
            start_seconds, interval_s = read_idle_seconds(cpu), 0.9 * load.duration_s
            time.sleep(interval_s)
            self.core_counts[name] = 1 - (read_idle_seconds(cpu) - start_seconds) / interval_s

        count = min(load.connection_count or math.inf, MAX_KERNEL_CONNECTION_COUNT)
        with run_nftables(cpu, delivery_cpu) as attachment:
            self.send_frames(name, attachment, cpus, replace(load, connection_count=count),
                             measure_busy_fraction)

    def get_rate_per_core(self, name: str) -> float:
        return self.measurements[name].packet_rate / self.core_counts[name]

    def format_result(self, name: str) -> str:
        measurement = self.measurements[name]
        report = measurement.report
        latency = report["saved_latency_us"]
        return (f"{name}: {measurement.packet_rate / 1e6:.2f} M frames/s on "
                f"{self.core_counts[name]:.2g} cores, {self.get_rate_per_core(name) / 1e6:.2f} M "
                f"each; p50 {latency['p50']:.1f}, p99 {latency['p99']:.1f}, max "
                f"{latency['max']:.0f} us; {report['unanswered_packet_count']} lost")


def measure_frames(options: Options) -> Result:
    """frames/s of one DPDK bridge thread, beside testpmd, OVS and nftables; requires root"""
    benchmark = FrameBenchmark(options)
    load, measurements = benchmark.load, benchmark.measurements

    def run_if_selected(name: str, measure: Callable[..., None], *arguments: object) -> None:
        if options.event_pattern.search(name) or name == "bridge":
            measure(name, *arguments)
            print(benchmark.format_result(name), flush=True)

    for suffix, run_load in (("", load), ("-latency", LATENCY_LOAD)):
        run_if_selected("bridge" + suffix, benchmark.measure_flowring, run_load)
        run_if_selected("testpmd" + suffix, benchmark.measure_testpmd, run_load)
        run_if_selected("ovs" + suffix, benchmark.measure_ovs, run_load)
        run_if_selected("nftables" + suffix, benchmark.measure_nftables, run_load)
    standalone = BridgeSetup(is_standalone=True)
    for name, setup in (("bridge-standalone", standalone),
                        ("bridge-zero-copy", BridgeSetup(is_zero_copy=True)),
                        ("system", BridgeSetup(SYSTEM_THREAD_COUNT, SYSTEM_WORKER_COUNT))):
        run_if_selected(name, benchmark.measure_flowring, load, setup)
    run_if_selected("testpmd-zero-copy", benchmark.measure_testpmd, load, True)
    run_if_selected("faults", benchmark.measure_faults, BridgeSetup())
    run_if_selected("faults-standalone", benchmark.measure_faults, standalone)
    figure = measurements["bridge"].packet_rate
    if "testpmd" in measurements:
        print(f"a bridge core: {figure / measurements['testpmd'].packet_rate:.0%} of testpmd")
    if {"system", "ovs"} <= measurements.keys():
        ratio = benchmark.get_rate_per_core("system") / benchmark.get_rate_per_core("ovs")
        print(f"a core of the whole system: {ratio:.1f} times OVS")
    return Result(figure, "frames/s per bridge core", list(measurements.values()))

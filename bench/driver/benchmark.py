"""Runs loads on new clusters of one layout, with the command line's overrides applied."""

import json
import math
import re
import shlex
import subprocess
from collections.abc import Callable, Sequence
from dataclasses import dataclass, fields, replace
from pathlib import Path
from typing import Any

from .layout import (
    Layout, get_available_cpus, get_scale_factor, list_client_cpu_arguments, list_embedded_cpus,
)
from .local_cluster import LocalCluster, start_cluster
from .measurement import Measurement


@dataclass(frozen=True)
class Options:
    """The command line. None selects the target's own value."""

    rate: float | None
    duration_s: float | None
    warm_up_s: float | None
    connection_count: float | None
    capacity: float | None
    service_card_count: int | None
    interface_card_count: int | None
    mtu: int
    peak_rate: float | None
    flood_rates: Sequence[float] | None
    flood_kinds: Sequence[str]
    flood_client_rate: float
    faults: Sequence[str]
    variant_duration_s: float | None
    seed: int
    is_full: bool
    is_cold: bool
    embedded_worker_count: int | None
    up_arguments: str
    generate_arguments: str
    build_directory: Path
    layout_name: str | None
    store: str
    transport: str
    host_count: int | None
    event_pattern: re.Pattern[str]
    event_count: int
    roles: Sequence[str]
    failure_kinds: Sequence[str] | None


@dataclass(frozen=True)
class Load:
    rate: float = math.inf
    duration_s: float = 10
    warm_up_s: float = 2
    # None selects the layout's count.
    connection_count: float | None = None
    profile_arguments: Sequence[str] = ()
    # Each has the form NAME=VALUE.
    settings: Sequence[str] = ()
    is_above_peak: bool = False
    # The generator also takes the core that the dedicated layout reserves for the controller.
    uses_control_cpu: bool = False
    # The load starts only when the cards have resized their tables for the open connections.
    # It then opens no connections of its own, unless `connection_count` is set.
    awaits_resizing: bool = False
    # Runs before the generator starts.
    prepare_cluster: Callable[[LocalCluster], None] | None = None
    # Runs during the measured interval, and receives its duration in seconds.
    observe_cluster: Callable[[LocalCluster, float], None] | None = None


@dataclass(frozen=True)
class Result:
    figure: float
    unit: str
    measurements: list[Measurement]


def get_overrides(options: Options, defaults: Layout | Load) -> dict[str, Any]:
    """Returns the options that are set and have the name of a field of `defaults`."""
    values = {field.name: getattr(options, field.name, None) for field in fields(defaults)}
    return {name: value for name, value in values.items() if value is not None}


class Benchmark:
    def __init__(self, options: Options, layout: Layout, link_arguments: Sequence[str] = ()):
        self.options = options
        self.link_arguments = link_arguments
        self.scale_factor = get_scale_factor(layout)
        overrides = {name: round(value) for name, value in get_overrides(options, layout).items()}
        self.layout = replace(layout.scale_by(self.scale_factor), **overrides)
        # The processes that `up` starts.
        self.cluster_layout = self.layout
        self.measurements: list[Measurement] = []
        if self.scale_factor < 1:
            print(f"scaled to {self.scale_factor:.0%} of the target's size, to fit this machine's "
                  f"{len(get_available_cpus())} cores and its memory")
        if options.embedded_worker_count is not None:
            self.embed_interface_cards(options.embedded_worker_count)
        print(self.layout, flush=True)

    def embed_interface_cards(self, worker_count: int) -> None:
        """The generator's workers become the layout's interface cards. One idle card remains."""
        cpus = list_embedded_cpus(self.layout, worker_count)
        cpu_list = ",".join(map(str, cpus))
        print(f"embedded steering on CPUs {cpu_list}")
        self.layout = replace(self.layout, interface_card_count=len(cpus))
        self.cluster_layout = replace(self.layout, interface_card_count=1)
        options = self.options
        self.options = replace(
            options, up_arguments=f"{options.up_arguments} --client-cpus={cpu_list}",
            generate_arguments=f"{options.generate_arguments} --embedded --workers={len(cpus)}")

    def measure_main_load(self, load: Load) -> Measurement:
        """Measures the load that gives the figure, and that the options override."""
        return self.measure_load(replace(load, **get_overrides(self.options, load)))

    def measure_load(self, load: Load) -> Measurement:
        """Each load has a new cluster, because the generator leaves its connections open."""
        options = self.options
        up_arguments = [*self.link_arguments, *shlex.split(options.up_arguments)]
        if load.uses_control_cpu and "-cpus" not in options.up_arguments:
            up_arguments += list_client_cpu_arguments(self.layout)
        with start_cluster(options.build_directory / "flowring", self.cluster_layout,
                           up_arguments) as cluster:
            for setting in load.settings:
                cluster.run_command("settings", "set", setting)
            if load.prepare_cluster:
                load.prepare_cluster(cluster)
            connection_count = load.connection_count or self.layout.connection_count
            if load.awaits_resizing:
                self.open_connections(cluster, connection_count)
                cluster.wait_for_constant_memory()
                connection_count = load.connection_count or 0
            output = cluster.run_generator(
                lambda: load.observe_cluster and load.observe_cluster(cluster, load.duration_s),
                f"--connections={connection_count}",
                f"--packet-rate={'max' if math.isinf(load.rate) else round(load.rate)}",
                f"--warm-up={load.warm_up_s}", f"--duration={load.duration_s}",
                f"--seed={options.seed}", *load.profile_arguments,
                *shlex.split(options.generate_arguments))
            status = json.loads(cluster.run_command("status", "--json"))
        measurement = Measurement({**json.loads(output), "status": status}, load.is_above_peak)
        print(measurement.format_summary(), flush=True)
        self.measurements.append(measurement)
        return measurement

    def open_connections(self, cluster: LocalCluster, connection_count: float) -> None:
        output = cluster.run_generator(lambda: None, f"--connections={connection_count}",
                                       "--packet-rate=max", "--warm-up=0", "--duration=0.1",
                                       f"--seed={self.options.seed + 1}")
        status = json.loads(cluster.run_command("status", "--json"))
        self.measurements.append(Measurement({**json.loads(output), "status": status}, False))

    def measure_echo_p99(self, rate: int = 500_000, duration_s: float = 5) -> float:
        """Prints the latency of an empty echo between as many processes as the layout has.

        At the default `rate` they poll without sleeping, as loaded cards do. Returns the p99 in us.
        """
        process = subprocess.run(
            [str(self.options.build_directory / "bench/link_echo"), *self.link_arguments,
             f"--relays={self.layout.interface_card_count}",
             f"--servers={self.layout.service_card_count}",
             f"--cpus={','.join(map(str, get_available_cpus()))}",
             f"--rate={rate}", "--window=65536", f"--duration={duration_s}"],
            stdout=subprocess.PIPE, text=True, check=True)
        print(f"empty echo: {process.stdout.strip()}", flush=True)
        return float(json.loads(process.stdout)["p99_us"])

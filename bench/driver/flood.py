"""T9: floods of several kinds and rates, one after another, on top of one legitimate load."""

import itertools
import os
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import LocalCluster
from .measurement import Measurement
from .overload import choose_rate
from .status_recorder import StatusRecorder, fetch_status

# The fields KIND and IPV6_FRACTION of `flowring generate --flood-stage`.
FLOOD_KINDS = {
    "spoofed": "spoofed,0", "few-sources": "few-sources,0", "udp": "udp,0", "ipv6": "spoofed,1",
    "repeated": "repeated,0",
}


def kill_card(cluster: LocalCluster) -> None:
    cards = fetch_status(cluster)["service_cards"]
    os.kill(next(card["pid"] for card in cards if card["state"] == "active"), signal.SIGKILL)


FAULTS: dict[str, Callable[[LocalCluster], object]] = {
    "none": lambda cluster: None,
    "add": lambda cluster: cluster.run_command("card", "add"),
    "kill": kill_card,
    "restart": lambda cluster: cluster.run_command("restart", "--crashed"),
}

# A kind of flood, or KIND+FAULT for a fault during it.
FLOOD_NAMES = [*FLOOD_KINDS, *(f"{kind}+{fault}" for kind in FLOOD_KINDS for fault in FAULTS)]
MAX_BASELINE_DURATION_S = 15


@dataclass(frozen=True)
class Stage:
    duration_s: float
    flood_rate: float = 0
    flood_kind: str = "spoofed"
    # Starts after a quarter of the duration.
    fault: str = "none"

    def format_argument(self) -> str:
        return (f"--flood-stage={self.duration_s},{round(self.flood_rate)},"
                f"{FLOOD_KINDS[self.flood_kind]}")

    def format_name(self) -> str:
        name = f"{self.flood_kind} {self.flood_rate / 1e6:g} M/s" if self.flood_rate else "no flood"
        return name if self.fault == "none" else f"{name}, {self.fault}"


def plan_stages(options: Options, scale_factor: float) -> list[Stage]:
    """The first kind at each rate; the other kinds, then the faults, at the last rate.

    A stage without a flood precedes each, because a machine's speed drifts within minutes.
    """
    duration_s = options.duration_s or (120 if options.is_full else 20)
    variant_s = options.variant_duration_s or duration_s
    rates = options.flood_rates or [5e6 * scale_factor, 10e6 * scale_factor]
    first_kind, *other_kinds = (name.split("+") for name in options.flood_kinds)
    floods = [*(Stage(duration_s, rate, *first_kind) for rate in rates),
              *(Stage(variant_s, rates[-1], *kind) for kind in other_kinds),
              *(Stage(variant_s, rates[-1], first_kind[0], fault)
                for fault in options.faults if fault != "none")]
    baseline = Stage(min(variant_s, MAX_BASELINE_DURATION_S))
    return [stage for flood in floods for stage in (baseline, flood)]


def list_start_times(stages: Sequence[Stage]) -> list[float]:
    return list(itertools.accumulate((stage.duration_s for stage in stages), initial=0.0))


def inject_faults(cluster: LocalCluster, stages: Sequence[Stage]) -> None:
    start_time = time.monotonic()
    for stage, start_s in zip(stages, list_start_times(stages)):
        time.sleep(max(start_time + start_s + stage.duration_s / 4 - time.monotonic(), 0))
        FAULTS[stage.fault](cluster)


def measure_floods(options: Options) -> Result:
    """highest p99 of saved packets under a flood, in percent of that without, at 70% of the peak"""
    benchmark = Benchmark(options, layout.CHASSIS)
    stages = plan_stages(options, benchmark.scale_factor)
    recorder = StatusRecorder(lambda cluster, _: inject_faults(cluster, stages))
    default_warm_up_s = 130 if options.is_full else 15
    arguments = [stage.format_argument() for stage in stages]
    if options.flood_client_rate:
        arguments.append(f"--flood-client-rate={round(options.flood_client_rate)}")
    report = benchmark.measure_load(Load(
        rate=choose_rate(benchmark, 0.7), duration_s=list_start_times(stages)[-1],
        warm_up_s=default_warm_up_s if options.warm_up_s is None else options.warm_up_s,
        profile_arguments=arguments,
        observe_cluster=recorder.record_samples)).report
    report["status_samples"] = recorder.samples
    results = report["flood_stages"]
    for stage, start_s, result in zip(stages, list_start_times(stages), results):
        benchmark.measurements.append(Measurement({**report, **result, "status_samples": None}))
        latency = ", ".join(f"{key} {value:.0f}"
                            for key, value in result["saved_latency_us"].items())
        flood_count = result["accepted_flood_count"] + result["refused_flood_count"]
        print(f"{stage.format_name()}: {latency} us; refused "
              f"{result['refused_flood_count'] / max(flood_count, 1):.1%} of the flood and "
              f"{result['refused_connection_count']} other connections")
        if result.get("flood_client_count"):
            print(f"  {result['connected_flood_client_share']:.2%} of "
                  f"{result['flood_client_count']} real clients connected within 3 s, half of "
                  f"those within {result['connect_time_us']['p50'] / 1000:.0f} ms; "
                  f"{result['challenge_count'] / result['duration_s']:.0f} challenges/s")
        recorder.print_balance(start_s, start_s + stage.duration_s)
    print(f"{recorder.suspicion_count} suspicions")
    p99_us = [result["saved_latency_us"]["p99"] for result in results]
    ratios = [flood_us / baseline_us for baseline_us, flood_us in zip(p99_us[::2], p99_us[1::2])]
    print("p99 of each flood, relative to the stage before:", *(f"{ratio:.2f}" for ratio in ratios))
    # Only the first stage is free of an earlier flood's records and faults.
    print("relative to the first stage:", *(f"{value / p99_us[0]:.2f}" for value in p99_us[1::2]))
    return Result(100 * max(ratios), "percent of the p99 without a flood", benchmark.measurements)

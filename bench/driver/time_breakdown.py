"""The main job in phases: when the cards finish each, and what they spend their time on."""

import math
import os
import signal
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from faults.deployment import Deployment, JsonObject

from .benchmark import Benchmark, Options, Result
from .controller_log import ControllerLog
from .cpu_profile import CpuProfile, record_profile
from .disturbances import LAYOUTS, get_worst_delay_ms, leave_client_cpus
from .fault_run import start_benchmark_cluster, start_benchmark_traffic
from .layout import CONNECTION_RATE
from .measurement import Measurement
from .process_sampler import (
    SAMPLE_INTERVAL_S, ProcessSample, ProcessSampler, compute_increase, compute_rate,
    list_child_pids,
)

# A card has finished a phase when it has done this fraction of its own work in it.
FINISHED_FRACTION = 0.99
TIMELINE_INTERVAL_S = 0.025
MAX_LOAD_DURATION_S = 750
REPORTED_SYMBOL_COUNT = 40


@dataclass(frozen=True)
class Phase:
    name: str
    # The field of a service card's status that counts its work in this phase.
    work_field: str
    start_s: float
    end_s: float


@contextmanager
def record_phase(phases: list[Phase], name: str, work_field: str) -> Iterator[None]:
    start_s = time.monotonic()
    yield
    phases.append(Phase(name, work_field, start_s, time.monotonic()))
    time.sleep(2 * SAMPLE_INTERVAL_S)


def run_phases(benchmark: Benchmark, deployment: Deployment,
               sampler: ProcessSampler) -> tuple[list[Phase], JsonObject]:
    options, log = benchmark.options, ControllerLog(deployment)
    arguments = [
        f"--packet-rate={options.rate or math.inf:.0f}".replace("inf", "max"), "--warm-up=0",
        f"--connection-rate={CONNECTION_RATE * benchmark.scale_factor:.0f}",
        f"--duration={MAX_LOAD_DURATION_S}", f"--timeline-interval={TIMELINE_INTERVAL_S}"]
    start_s = time.monotonic()
    with start_benchmark_traffic(benchmark, deployment, arguments) as traffic:
        phases = [Phase("open", "owned_record_count", start_s, time.monotonic())]
        leave_client_cpus(deployment)
        sampler.worker_pids = list_child_pids(traffic.process.pid)
        time.sleep(options.warm_up_s or 10)
        with record_phase(phases, "steady", "packet_count"):
            time.sleep(options.duration_s or 10)
        with record_phase(phases, "add", "copied_record_count"):
            deployment.client_host.run_command("card", "add")
        victim = deployment.list_processes("service-card")[0]
        log.skip_existing_lines()
        with record_phase(phases, "crash", "copied_record_count"):
            os.kill(victim.get_pid(), signal.SIGKILL)
            log.wait_for_line(f"card {victim.id} is (dead|suspected)")
            log.wait_for_line("two complete copies")
        with record_phase(phases, "probe", "packet_count"):
            report = traffic.finish_load()
    return phases, report


def find_finish_time(samples: list[ProcessSample], field: str) -> float:
    threshold = samples[0].values[field] + FINISHED_FRACTION * compute_increase(samples, field)
    return next(sample.time_s for sample in samples if sample.values[field] >= threshold)


def summarize_progress(phase: Phase, sampler: ProcessSampler) -> JsonObject:
    """Covers the service cards that had work. The last tenth is compared with all of them."""
    selection = sampler.select_samples("service", phase.start_s - SAMPLE_INTERVAL_S,
                                       phase.end_s + 2 * SAMPLE_INTERVAL_S)
    cards = sorted((samples for samples in selection.values()
                    if compute_increase(samples, phase.work_field) > 0),
                   key=lambda samples: find_finish_time(samples, phase.work_field))
    tail_index = math.ceil(0.9 * len(cards)) - 1

    def compute_tail_ratio(field: str) -> float:
        increases = [compute_increase(samples, field) for samples in cards]
        return statistics.mean(increases[tail_index:]) / max(statistics.mean(increases), 1e-9)

    return {"work_count": sum(compute_increase(samples, phase.work_field) for samples in cards),
            "finish_times_s": [find_finish_time(cards[index], phase.work_field) - phase.start_s
                               for index in (len(cards) // 2, tail_index, -1)],
            "tail_work_ratio": compute_tail_ratio(phase.work_field),
            "tail_run_queue_ratio": compute_tail_ratio("run_queue_s")}


def summarize_role(selection: dict[int, list[ProcessSample]], profile: CpuProfile, start_s: float,
                   end_s: float) -> JsonObject:
    """The time fractions are computing, links, kernel, waiting for a CPU, and asleep."""
    cpu, run_queue, busy = (
        statistics.mean(compute_rate(samples, field) if field in samples[0].values else math.nan
                        for samples in selection.values())
        for field in ("cpu_s", "run_queue_s", "busy_seconds"))
    pids = list(selection)
    symbol_counts = Counter(sample.symbol for sample in profile.list_samples(pids, start_s, end_s))
    return {"time_fractions": [*(cpu * fraction
                                 for fraction in profile.compute_fractions(pids, start_s, end_s)),
                               run_queue, max(0, 1 - cpu - run_queue)],
            "busy_fraction": busy,
            "disk_byte_count": sum(compute_increase(samples, "disk_byte_count")
                                   for samples in selection.values()),
            "symbol_counts": dict(symbol_counts.most_common(REPORTED_SYMBOL_COUNT))}


def summarize_phase(phase: Phase, sampler: ProcessSampler, profile: CpuProfile,
                    report: JsonObject) -> JsonObject:
    summary: JsonObject = {"name": phase.name, "duration_s": phase.end_s - phase.start_s,
                           **summarize_progress(phase, sampler), "roles": {}}
    end_s = min(phase.end_s, phase.start_s + summary["finish_times_s"][1])
    for role in sampler.samples:
        if selection := sampler.select_samples(role, phase.start_s, end_s):
            summary["roles"][role] = summarize_role(selection, profile, phase.start_s, end_s)
    offset_s = report["measurement_start_ns"] / 1e9
    intervals = [interval for interval in report["timeline"]
                 if phase.start_s <= offset_s + interval["start_s"] < phase.end_s]
    if phase.name not in ("open", "probe"):  # The timeline covers only the load between them.
        summary["worst_delay_ms"] = get_worst_delay_ms(intervals)
        summary["packet_rate"] = statistics.mean(
            interval["verdict_count"] for interval in intervals) / TIMELINE_INTERVAL_S
    return summary


def print_summaries(summaries: list[JsonObject]) -> None:
    print("phase: s, M items, s until 50/90/100% of the cards, the last ones' work and CPU wait\n"
          "  % computing/links/kernel/CPU wait/asleep (% in cycles with work)")
    for summary in summaries:
        times = "/".join(f"{time_s:.1f}" for time_s in summary["finish_times_s"])
        load = (f", {summary['packet_rate'] / 1e6:.0f} M packets/s, worst "
                f"{summary['worst_delay_ms']:.0f} ms" if "packet_rate" in summary else "")
        print(f"{summary['name']}: {summary['duration_s']:.1f}, {summary['work_count'] / 1e6:.1f}, "
              f"{times}, {summary['tail_work_ratio']:.2f}x {summary['tail_run_queue_ratio']:.2f}x"
              f"{load}")
        print(" ", ", ".join(
            f"{role} {'/'.join(f'{100 * value:.0f}' for value in result['time_fractions'])}"
            + ("" if role == "worker" else f" ({100 * result['busy_fraction']:.0f})")
            for role, result in summary["roles"].items()))
    byte_count = sum(result["disk_byte_count"] for summary in summaries
                     for result in summary["roles"].values())
    print(f"disk: {byte_count / 1e6:.1f} MB")


def measure_time_breakdown(options: Options) -> Result:
    """where the time goes while the chassis opens, carries, moves, repairs and probes its table"""
    benchmark = Benchmark(options, LAYOUTS[options.layout_name or "chassis"])
    with tempfile.TemporaryDirectory() as directory, start_benchmark_cluster(
            benchmark) as deployment:
        profile_path, sampler = Path(directory) / "perf.data", ProcessSampler(deployment)
        with record_profile(profile_path), sampler.run_in_background():
            phases, report = run_phases(benchmark, deployment, sampler)
        profile = CpuProfile(profile_path)
    summaries = [summarize_phase(phase, sampler, profile, report) for phase in phases]
    measurement = Measurement({**report, "time_breakdown": summaries})
    print(measurement.format_summary())
    print_summaries(summaries)
    return Result(summaries[1]["packet_rate"], "packets/s", [measurement])

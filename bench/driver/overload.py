"""The targets that measure uneven load and twice the peak load."""

import math
import multiprocessing
import os
import sys
import time
from contextlib import suppress

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import BenchmarkError, LocalCluster
from .status_recorder import StatusRecorder, fetch_status

CONVERGENCE_LIMIT_S = 10


def occupy_half_of_cpu(cpu: int, duration_s: float) -> None:
    """Runs in short turns, and exits with an error if it got too little of the CPU."""
    os.sched_setaffinity(0, {cpu})
    # At equal priority, a process that sleeps between its turns may get less than half.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        if time.process_time() - start_cpu_time >= elapsed_s / 2:
            time.sleep(0.0002)
    if (cpu_fraction := (time.process_time() - start_cpu_time) / duration_s) < 0.45:
        sys.exit(f"cpu_fraction={cpu_fraction:.2f} must be at least 0.45")


def halve_card_speed(cluster: LocalCluster, duration_s: float) -> None:
    """Takes half of the first service card's CPU."""
    pid = fetch_status(cluster)["service_cards"][0]["pid"]
    cpu = min(os.sched_getaffinity(pid))
    os.sched_setaffinity(pid, {cpu})
    process = multiprocessing.get_context("spawn").Process(
        target=occupy_half_of_cpu, args=(cpu, duration_s), daemon=True)
    process.start()
    process.join()
    if process.exitcode != 0:
        raise BenchmarkError(f"cannot take half of cpu={cpu} from its service card")


def find_peak_rate(benchmark: Benchmark) -> float:
    """Returns --peak-rate, or the rate that a closed loop reaches."""
    options = benchmark.options
    load = Load(duration_s=min(options.duration_s or math.inf, Load.duration_s))
    return options.peak_rate or benchmark.measure_load(load).packet_rate


def choose_rate(benchmark: Benchmark, peak_fraction: float) -> float:
    return benchmark.options.rate or peak_fraction * find_peak_rate(benchmark)


def measure_convergence(options: Options, recorder: StatusRecorder,
                        profile_argument: str) -> Result:
    benchmark = Benchmark(options, layout.DEDICATED)
    report = benchmark.measure_main_load(Load(
        rate=choose_rate(benchmark, 0.4), duration_s=2 * CONVERGENCE_LIMIT_S, warm_up_s=0,
        profile_arguments=[profile_argument], observe_cluster=recorder.record_samples,
    )).report
    report["status_samples"] = recorder.samples
    duration_s = report["duration_s"]
    recorder.print_balance(0, 2)
    recorder.print_balance(duration_s / 2, duration_s)
    print(f"  the ring stopped moving after {recorder.find_last_ring_change_s():.1f} s")
    figure = 100 * recorder.compute_rate_excess("busy_seconds", duration_s / 2, duration_s)
    return Result(figure, "percent above the mean busy time", benchmark.measurements)


def measure_hot_connections(options: Options) -> Result:
    """the busiest card's excess after 10 s in which 20 connections carry a quarter of the load"""
    return measure_convergence(options, StatusRecorder(), "--hot-connections=20")


def measure_slow_card(options: Options) -> Result:
    """the busiest card's excess after 10 s in which one card runs at half speed"""
    return measure_convergence(options, StatusRecorder(halve_card_speed), "--profile=uniform")


def measure_overload(options: Options) -> Result:
    """throughput under twice the peak load (or --rate), in percent of the peak"""
    benchmark = Benchmark(options, layout.CHASSIS)
    peak_rate = find_peak_rate(benchmark)
    recorder = StatusRecorder()
    # With the default window, the excess load would wait in the generator.
    measurement = benchmark.measure_main_load(Load(
        rate=2 * peak_rate, profile_arguments=["--window=4M"], is_above_peak=True,
        observe_cluster=recorder.record_samples))
    report = measurement.report
    report.update(status_samples=recorder.samples, suspicion_count=recorder.suspicion_count)
    print(f"  {recorder.suspicion_count} suspicions; packets: "
          f"{report['refused_packet_count']} refused, {report['timeout_packet_count']} timed out, "
          f"{report['unsent_packet_count']} not sent")
    return Result(100 * measurement.packet_rate / peak_rate, "percent of the peak",
                  benchmark.measurements)

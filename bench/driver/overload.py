"""The targets that measure a flood, uneven load and twice the peak load."""

import json
import os
import signal
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import LocalCluster

FLOOD_ARGUMENTS = {
    "spoofed": "--flood-kind=spoofed",
    "few-sources": "--flood-kind=few-sources",
    "udp": "--flood-kind=udp",
    "ipv6": "--flood-ipv6-fraction=1",
}
SAMPLE_INTERVAL_S = 0.5
CONVERGENCE_LIMIT_S = 10

# Runs during the measured interval, and receives its duration in seconds.
Fault = Callable[[LocalCluster, float], None]


def fetch_status(cluster: LocalCluster) -> dict[str, Any]:
    return dict(json.loads(cluster.run_command("status", "--json")))


def add_card(cluster: LocalCluster, duration_s: float) -> None:
    time.sleep(duration_s / 4)
    cluster.run_command("card", "add")


def kill_card(cluster: LocalCluster, duration_s: float) -> None:
    time.sleep(duration_s / 4)
    os.kill(fetch_status(cluster)["service_cards"][0]["pid"], signal.SIGKILL)


def halve_card_speed(cluster: LocalCluster, duration_s: float) -> None:
    """Pauses the first service card for 0.25 ms of every 0.5 ms."""
    pid = fetch_status(cluster)["service_cards"][0]["pid"]
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, signal_number)
            time.sleep(0.00025)


FAULTS: dict[str, Fault] = {"none": lambda *_: None, "add": add_card, "kill": kill_card}


def compute_excess(values: Sequence[float]) -> float:
    return max(values) / statistics.mean(values) - 1


class StatusRecorder:
    """Samples the cluster's status during the measured interval, while a fault runs."""

    def __init__(self, fault: Fault = FAULTS["none"]):
        self.fault = fault
        # By the time since the start of the interval, in seconds.
        self.samples: dict[float, dict[str, Any]] = {}

    def record_samples(self, cluster: LocalCluster, duration_s: float) -> None:
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            fault_result = executor.submit(self.fault, cluster, duration_s)
            while (elapsed_s := time.monotonic() - start_time) < duration_s - 0.1:
                self.samples[elapsed_s] = fetch_status(cluster)
                time.sleep(SAMPLE_INTERVAL_S)
            fault_result.result()

    def get_card_values(self, field: str, time_s: float) -> dict[int, float]:
        status = self.samples[min(self.samples, key=lambda sample_s: abs(sample_s - time_s))]
        return {card["id"]: card[field] for card in status["service_cards"]
                if card["state"] == "active"}

    def compute_rate_excess(self, field: str, start_s: float, end_s: float) -> float:
        """Returns how far the largest increase of a service card's `field` is above the mean."""
        start = self.get_card_values(field, start_s)
        end = self.get_card_values(field, end_s)
        return compute_excess([end[card_id] - start.get(card_id, 0) for card_id in end])

    def print_balance(self, start_s: float, end_s: float) -> None:
        records = list(self.get_card_values("owned_record_count", end_s).values())
        print(f"  above the mean from {start_s:.1f} to {end_s:.1f} s: "
              f"busy time {self.compute_rate_excess('busy_seconds', start_s, end_s):.1%}, "
              f"packets {self.compute_rate_excess('packet_count', start_s, end_s):.1%}, "
              f"records {compute_excess(records):.1%}")

    def find_last_ring_change_s(self) -> float:
        final_version = self.samples[max(self.samples)]["ring_version"]
        return min(time_s for time_s, status in self.samples.items()
                   if status["ring_version"] == final_version)

    def count_suspected_cards(self) -> int:
        return len({card["id"] for status in self.samples.values()
                    for card in status["service_cards"] + status["interface_cards"]
                    if card["state"] == "suspected"})


def choose_rate(benchmark: Benchmark, peak_fraction: float) -> float:
    """Returns --rate, or a fraction of the peak that a closed loop reaches."""
    return benchmark.options.rate or peak_fraction * benchmark.measure_load(Load()).packet_rate


def measure_flood(options: Options) -> Result:
    """p99 of saved packets under a flood, in percent of that without, at 70% of the peak"""
    benchmark = Benchmark(options, layout.CHASSIS)
    load = Load(duration_s=120, warm_up_s=130) if options.is_full else Load(warm_up_s=15)
    load = replace(load, rate=choose_rate(benchmark, 0.7))
    baseline = benchmark.measure_main_load(load).report
    recorder = StatusRecorder(FAULTS[options.fault])
    flood_rate = round(options.flood_rate or 10e6 * benchmark.scale_factor)
    report = benchmark.measure_main_load(replace(
        load, observe_cluster=recorder.record_samples,
        profile_arguments=[f"--syn-flood-rate={flood_rate}", FLOOD_ARGUMENTS[options.flood_kind]],
    )).report
    recorder.print_balance(0.75 * report["duration_s"], report["duration_s"])
    print(f"  refused: {report['refused_flood_count']} flood packets, "
          f"{report['refused_connection_count']} other connections")
    figure = 100 * report["saved_latency_us"]["p99"] / baseline["saved_latency_us"]["p99"]
    return Result(figure, "percent of the p99 without a flood", benchmark.measurements)


def measure_convergence(options: Options, fault: Fault, profile_argument: str) -> Result:
    benchmark = Benchmark(options, layout.DEDICATED)
    recorder = StatusRecorder(fault)
    duration_s = benchmark.measure_main_load(Load(
        rate=choose_rate(benchmark, 0.4), duration_s=2 * CONVERGENCE_LIMIT_S, warm_up_s=0,
        profile_arguments=[profile_argument], observe_cluster=recorder.record_samples,
    )).report["duration_s"]
    recorder.print_balance(0, 2)
    recorder.print_balance(duration_s / 2, duration_s)
    print(f"  the ring stopped moving after {recorder.find_last_ring_change_s():.1f} s")
    figure = 100 * recorder.compute_rate_excess("busy_seconds", duration_s / 2, duration_s)
    return Result(figure, "percent above the mean busy time", benchmark.measurements)


def measure_hot_connections(options: Options) -> Result:
    """the busiest card's excess after 10 s in which 20 connections carry a quarter of the load"""
    return measure_convergence(options, FAULTS["none"], "--hot-connections=20")


def measure_slow_card(options: Options) -> Result:
    """the busiest card's excess after 10 s in which one card runs at half speed"""
    return measure_convergence(options, halve_card_speed, "--profile=uniform")


def measure_overload(options: Options) -> Result:
    """throughput under twice the peak load (or --rate), in percent of the peak"""
    benchmark = Benchmark(options, layout.CHASSIS)
    peak_rate = benchmark.measure_load(Load()).packet_rate
    recorder = StatusRecorder()
    # With the default window, the excess load would wait in the generator.
    measurement = benchmark.measure_main_load(Load(
        rate=2 * peak_rate, profile_arguments=["--window=4M"], is_above_peak=True,
        observe_cluster=recorder.record_samples))
    report = measurement.report
    print(f"  {recorder.count_suspected_cards()} cards suspected; packets: "
          f"{report['refused_packet_count']} refused, {report['timeout_packet_count']} timed out, "
          f"{report['unsent_packet_count']} not sent")
    return Result(100 * measurement.packet_rate / peak_rate, "percent of the peak",
                  benchmark.measurements)

"""T1: the highest fixed rate at which the dedicated layout keeps its p99 limit."""

import math
from collections.abc import Callable

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import BenchmarkError
from .measurement import Measurement

P99_LIMIT_US = 50
TARGET_RATE_PER_CORE = 3e6
MIN_RATE_PER_CORE = 10e3
# The search ends when the lowest failing rate is within this factor of the highest passing one.
RESOLUTION = 1.1
MAX_RATE_OF_THREE_WORKERS = 150e6
WRONG_RESULT_FIELDS = ("wrong_verdict_count", "lost_connection_count", "missing_verdict_count")


def find_highest_rate(is_within_limit: Callable[[float], bool], first_rate: float,
                      min_rate: float) -> float:
    """Doubles or halves the rate until the result changes, then bisects. Returns 0 for none."""
    passing_rate, failing_rate = 0.0, math.inf
    rate = first_rate
    while failing_rate > RESOLUTION * passing_rate and rate >= min_rate:
        if is_within_limit(rate):
            passing_rate = rate
        else:
            failing_rate = rate
        rate = min(2 * rate, math.sqrt(passing_rate * failing_rate)) or rate / 2
    return passing_rate


def search_dedicated_rate(options: Options) -> Result:
    """verdicts/s per card core, at the highest fixed rate that keeps the p99 limit"""
    benchmark = Benchmark(options, layout.DEDICATED)
    core_count = min(benchmark.layout.card_count, len(layout.get_available_cpus()))
    measurements: dict[float, Measurement] = {}

    def is_within_limit(rate: float) -> bool:
        limit_us = max(P99_LIMIT_US, 2 * benchmark.measure_echo_p99())
        measurement = measurements[rate] = benchmark.measure_load(Load(
            rate=rate, duration_s=options.duration_s or 10, warm_up_s=options.warm_up_s or 10,
            uses_control_cpu=rate > MAX_RATE_OF_THREE_WORKERS))
        violations = measurement.find_violations()
        if any(measurement.report[field] for field in WRONG_RESULT_FIELDS):
            raise BenchmarkError("; ".join(violations))
        is_passed = not violations and measurement.report["saved_latency_us"]["p99"] <= limit_us
        print(f"{rate / 1e6:.1f} M packets/s {'keep' if is_passed else 'miss'} the limit of "
              f"{limit_us:.0f} us", *violations, sep="; ", flush=True)
        return bool(is_passed)

    rate = find_highest_rate(is_within_limit, options.rate or TARGET_RATE_PER_CORE * core_count,
                             MIN_RATE_PER_CORE * core_count)
    if not rate:
        raise BenchmarkError("no rate keeps the p99 limit")
    best = measurements[rate]
    latency = best.report["saved_latency_us"]
    return Result(best.packet_rate / core_count,
                  f"verdicts/s per card core ({best.packet_rate / 1e6:.1f} M packets/s) with p50 "
                  f"{latency['p50']:.1f} us and p99 {latency['p99']:.1f} us", [best])

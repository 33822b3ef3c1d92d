"""T1: the highest fixed rate at which the dedicated layout keeps its p99 limit."""

import math
import statistics

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import BenchmarkError
from .measurement import Measurement

P99_LIMIT_US = 50
TARGET_RATE_PER_CORE = 3e6
MIN_RATE_PER_CORE = 10e3
# The search ends when the lowest failing rate is within this factor of the highest passing one.
RESOLUTION = 1.1
ECHO_DURATION_S = 2
MAX_RATE_OF_THREE_WORKERS = 150e6
WRONG_RESULT_FIELDS = ("wrong_verdict_count", "lost_connection_count", "missing_verdict_count")


def find_bounds(measurements: dict[float, Measurement], limit_us: float) -> tuple[float, float]:
    """Returns the measured rate below the lowest failing one, or 0, and that one, or infinity."""
    failing_rate = min((rate for rate, measurement in measurements.items()
                        if measurement.find_violations()
                        or measurement.report["saved_latency_us"]["p99"] > limit_us),
                       default=math.inf)
    return max((rate for rate in measurements if rate < failing_rate), default=0), failing_rate


def search_dedicated_rate(options: Options) -> Result:
    """verdicts/s per card core, at the highest fixed rate that keeps the p99 limit"""
    benchmark = Benchmark(options, layout.DEDICATED)
    core_count = min(benchmark.layout.card_count, len(layout.get_available_cpus()))
    measurements: dict[float, Measurement] = {}
    echo_p99s_us = [benchmark.measure_echo_p99(duration_s=ECHO_DURATION_S) for _ in range(2)]
    rate = options.rate or TARGET_RATE_PER_CORE * core_count
    # Doubles or halves the rate until the result changes, then bisects. After each step, all steps
    # are judged against the median of all echoes, so no single echo decides one.
    while True:
        measurement = measurements[rate] = benchmark.measure_load(Load(
            rate=rate, duration_s=options.duration_s or 10, warm_up_s=options.warm_up_s or 10,
            uses_control_cpu=rate > MAX_RATE_OF_THREE_WORKERS))
        if any(measurement.report[field] for field in WRONG_RESULT_FIELDS):
            raise BenchmarkError("; ".join(measurement.find_violations()))
        echo_p99s_us.append(benchmark.measure_echo_p99(duration_s=ECHO_DURATION_S))
        limit_us = max(P99_LIMIT_US, 2 * statistics.median_low(echo_p99s_us))
        passing_rate, failing_rate = find_bounds(measurements, limit_us)
        print(f"the limit is {limit_us:.0f} us: {passing_rate / 1e6:.1f} M packets/s keep it and "
              f"{failing_rate / 1e6:.1f} M miss it", *measurement.find_violations(), sep="; ",
              flush=True)
        if failing_rate <= RESOLUTION * passing_rate:
            break
        rate = (math.sqrt(passing_rate * min(failing_rate, 4 * passing_rate)) if passing_rate
                else failing_rate / 2)
        if rate < MIN_RATE_PER_CORE * core_count:
            raise BenchmarkError(f"no rate keeps the p99 limit of {limit_us:.0f} us")
    best = measurements[passing_rate]
    latency = best.report["saved_latency_us"]
    return Result(best.packet_rate / core_count,
                  f"verdicts/s per card core ({best.packet_rate / 1e6:.1f} M packets/s) with p50 "
                  f"{latency['p50']:.1f} us and p99 {latency['p99']:.1f} us, of {limit_us:.0f}",
                  [best])

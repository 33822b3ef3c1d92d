"""The measurement of each target."""

from collections.abc import Callable
from dataclasses import replace

from . import flood, layout, overload, redis_peer, workloads
from .benchmark import Benchmark, Load, Options, Result
from .block_list import measure_block_list
from .card_scaling import measure_card_scaling
from .crowded_hosts import measure_growth
from .disturbances import measure_all_events, measure_failovers, measure_membership_changes
from .frames import measure_frames
from .large_table import measure_large_table, measure_peak_ratio
from .maintenance import measure_maintenance
from .measurement import Measurement
from .purge import measure_purge
from .rate_search import MAX_RATE_OF_THREE_WORKERS, search_dedicated_rate
from .single_faults import measure_single_faults
from .soak import run_soak
from .time_breakdown import measure_time_breakdown


def count_cores(process_count: int) -> int:
    return min(process_count, len(layout.get_available_cpus()))


def measure_dedicated(options: Options) -> Result:
    """packets/s of the dedicated layout at a fixed rate, 84 M by default, and their latency"""
    benchmark = Benchmark(options, layout.DEDICATED)
    # A free core takes the kernel's threads, which would stall a card for milliseconds.
    load = Load(rate=84e6 * benchmark.scale_factor, warm_up_s=10,
                uses_control_cpu=(options.rate or 0) > MAX_RATE_OF_THREE_WORKERS)
    measurement = benchmark.measure_main_load(load)
    if options.is_full:
        benchmark.measure_load(Load(rate=1e6 * benchmark.scale_factor))
        benchmark.measure_echo_p99()
    latency = measurement.report["saved_latency_us"]
    unit = f"packets/s with p50 {latency['p50']:.1f} us and p99 {latency['p99']:.1f} us"
    return Result(measurement.packet_rate, unit, benchmark.measurements)


def measure_chassis(options: Options) -> Result:
    """packets/s of the chassis in a closed loop"""
    benchmark = Benchmark(options, layout.CHASSIS)
    load = Load(duration_s=120, warm_up_s=130) if options.is_full else Load()
    measurement = benchmark.measure_main_load(load)
    if options.is_full:
        benchmark.measure_load(Load(rate=0.8 * measurement.packet_rate, duration_s=20))
        benchmark.measure_echo_p99()
    return Result(measurement.packet_rate, "packets/s", benchmark.measurements)


def create_embedded_benchmark(options: Options, full_layout: layout.Layout) -> Benchmark:
    return Benchmark(replace(options, embedded_worker_count=options.embedded_worker_count or 0),
                     full_layout)


def make_embedded_load(benchmark: Benchmark, warm_up_s: float, duration_s: float) -> Load:
    return Load(warm_up_s=warm_up_s, duration_s=duration_s, profile_arguments=[
        f"--connection-rate={layout.CONNECTION_RATE * benchmark.scale_factor:.0f}"])


def measure_embedded(options: Options) -> Result:
    """packets/s of 16 service cards and 14 embedded workers in a closed loop"""
    benchmark = create_embedded_benchmark(options, layout.EMBEDDED)
    load = make_embedded_load(benchmark, *((130, 120) if options.is_full else (8, 10)))
    return Result(benchmark.measure_main_load(load).packet_rate, "packets/s",
                  benchmark.measurements)


def measure_table_growth(benchmark: Benchmark, profile: str, growth_factor: int = 2,
                         max_duration_s: float = 60) -> Measurement:
    """Opens `growth_factor` times as many connections as the layout has open."""
    new_connection_count = growth_factor * benchmark.layout.connection_count
    return benchmark.measure_main_load(Load(
        duration_s=max_duration_s, warm_up_s=0, settings=["unconfirmed_quota_percent=100"],
        awaits_resizing=not benchmark.options.is_cold, uses_control_cpu=True,
        profile_arguments=[f"--profile={profile}",
                           f"--max-new-connections={new_connection_count}"]))


def measure_first_packets(options: Options) -> Result:
    """first packets/s per card core, while the record count triples"""
    benchmark = Benchmark(options, layout.DEDICATED_LARGE)
    measurement = measure_table_growth(benchmark, "first-packets")
    figure = measurement.connection_rate / count_cores(benchmark.layout.card_count)
    return Result(figure, "first packets/s per card core", benchmark.measurements)


def measure_tcp_connections(options: Options) -> Result:
    """six-packet TCP connections/s, for twice as many as are open"""
    benchmark = Benchmark(options, layout.DEDICATED_LARGE)
    measurement = measure_table_growth(benchmark, "short-tcp")
    return Result(measurement.connection_rate, "connections/s", benchmark.measurements)


def measure_udp(options: Options) -> Result:
    """verdicts/s per core, the generator's included, with every link on UDP"""
    benchmark = Benchmark(options, layout.UDP, ["--transport=udp", f"--mtu={options.mtu}"])
    measurement = benchmark.measure_main_load(Load(duration_s=20))
    core_count = count_cores(benchmark.layout.card_count + measurement.report["worker_count"])
    figure = measurement.packet_rate / core_count
    if options.is_full:
        benchmark.measure_load(Load(rate=10e3, connection_count=10_000))
        benchmark.measure_echo_p99(10_000)
        print(f"{figure / redis_peer.measure_get_rate(options):.1f} times Redis GET per core")
    return Result(figure, "verdicts/s per core", benchmark.measurements)


TARGETS: dict[str, Callable[[Options], Result]] = {
    "T1": measure_dedicated,
    "T1-search": search_dedicated_rate,
    "T2": measure_chassis,
    "T4": measure_first_packets,
    "T4-tcp": measure_tcp_connections,
    "T5": measure_udp,
    "T6": measure_membership_changes,
    "T7": measure_failovers,
    "T6-T7": measure_all_events,
    "T9": flood.measure_floods,
    "T10": measure_card_scaling,
    "T10-growth": measure_growth,
    "T13": measure_frames,
    "T14": measure_embedded,
    "T15": measure_large_table,
    "T15-peak": measure_peak_ratio,
    "hot-connections": overload.measure_hot_connections,
    "slow-card": overload.measure_slow_card,
    "overload": overload.measure_overload,
    "time-breakdown": measure_time_breakdown,
    "maintenance": measure_maintenance,
    "purge": measure_purge,
    "block-list": measure_block_list,
    "workloads": workloads.measure_workloads,
    "single-faults": measure_single_faults,
    "soak": run_soak,
    "redis": redis_peer.measure_redis,
}

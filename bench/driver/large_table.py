"""T15: the peak with a large table, and every operation whose cost grows with the table."""

import subprocess
import time
from dataclasses import replace
from functools import partial

from .benchmark import Benchmark, Load, Options, Result
from .disturbances import (
    PEAK_FRACTION, WARM_UP_PACKETS_PER_CONNECTION, Action, EventRecorder, measure_events,
)
from .layout import BALANCED_EMBEDDED, LARGE_EMBEDDED, Layout
from .maintenance import block_port, expire_waiting_records, make_policy_load
from .measurement import Measurement
from .workloads import EXAMPLE_POLICY_PATH

# A low estimate of the peak in packets a second, from which its warm-up follows.
MIN_PEAK_RATE = 100e6
PEAK_DURATION_S = 8
# Bounds the time of one event of each kind.
ROUND_BUDGET_S = 750
PURGED_ADDRESS = "10.255.255.1"


def measure_peak(options: Options, layout: Layout) -> Measurement:
    benchmark = Benchmark(options, layout)
    warm_up_s = WARM_UP_PACKETS_PER_CONNECTION * benchmark.layout.connection_count / MIN_PEAK_RATE
    return benchmark.measure_load(Load(duration_s=PEAK_DURATION_S, warm_up_s=warm_up_s))


def measure_peak_ratio(options: Options) -> Result:
    """the peak with 500 M records, in percent of the peak with 150 M"""
    options = replace(options, embedded_worker_count=options.embedded_worker_count or 0)
    large = measure_peak(options, LARGE_EMBEDDED)
    small = measure_peak(replace(options, connection_count=None, capacity=None), BALANCED_EMBEDDED)
    large_count, small_count = (peak.report["status"]["connection_count"]
                                for peak in (large, small))
    return Result(100 * large.packet_rate / small.packet_rate,
                  f"percent of the peak with {small_count / 1e6:.0f} M records, at "
                  f"{large_count / 1e6:.0f} M", [large, small])


def make_command_event(kind: str, *arguments: str, input_text: str = "") -> Action:
    def run_command(recorder: EventRecorder) -> None:
        start_ns = time.monotonic_ns()
        subprocess.run(recorder.deployment.hosts[0].build_command(*arguments),
                       input=input_text, text=True, stdout=subprocess.DEVNULL, check=True)
        recorder.finish_event(kind, start_ns)

    return run_command


def purge_address(recorder: EventRecorder) -> None:
    """Reads every record, and deletes one that the generator does not know."""
    recorder.deployment.hosts[0].run_command(
        "conntrack", "-I", "-t", 3600, "-p", "tcp", "--state=ESTABLISHED", "-s", PURGED_ADDRESS,
        "-d", "198.51.100.1", "--sport=10000", "--dport=443")
    make_command_event("purge", "conntrack", "-D", "--address-file=-",
                       input_text=f"{PURGED_ADDRESS}\n")(recorder)


def list_actions() -> dict[str, Action]:
    return {
        "addition": partial(EventRecorder.add_and_remove_card, role="service-card"),
        "crash": partial(EventRecorder.fail_card, role="service-card", fault_name="crash"),
        "policy": make_policy_load("policy load", block_port(EXAMPLE_POLICY_PATH.read_text())),
        "expiry": expire_waiting_records,
        "purge": purge_address,
        "search": make_command_event("search", "conntrack", "-L", "-p", "tcp", "--dport=19"),
        "listing": make_command_event("listing", "conntrack", "-L"),
    }


def measure_large_table(options: Options) -> Result:
    """worst delay with 500 M records while cards change, and every record is read"""
    options = replace(options, embedded_worker_count=options.embedded_worker_count or 0,
                      event_count=1, duration_s=ROUND_BUDGET_S)
    peaks = [] if options.rate else [measure_peak(options, LARGE_EMBEDDED)]
    rate = options.rate or PEAK_FRACTION * peaks[0].packet_rate
    actions = [action for name, action in list_actions().items()
               if options.event_pattern.search(name)]
    result = measure_events(replace(options, rate=rate), actions, "large")
    return replace(result, measurements=peaks + result.measurements)

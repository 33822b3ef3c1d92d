"""A cluster grows to 1,000 card processes under load, and then loses a host."""

import math
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from faults.convergence import wait_for_stable_ring
from faults.injection import send_signal

from .benchmark import Benchmark, Options, Result
from .card_scaling import LAYOUT, SERVICE_CARD_COUNTS
from .disturbances import EventRecorder, evaluate_events, print_results
from .fault_run import start_benchmark_cluster, start_benchmark_traffic
from .measurement import Measurement

# The client has a further one.
HOST_COUNT = 7
INITIAL_CARD_FRACTION = 500 / 987
PACKET_RATE = 100_000
MAX_DURATION_S = 750
TIMELINE_INTERVAL_S = 0.025


def add_cards(recorder: EventRecorder, card_count: int) -> None:
    hosts = recorder.deployment.hosts
    counts = [len(range(index, card_count, len(hosts))) for index in range(len(hosts))]
    start_ns = time.monotonic_ns()
    with ThreadPoolExecutor(len(hosts)) as pool:
        for addition in [pool.submit(host.run_command, "card", "add", f"--count={count}")
                         for host, count in zip(hosts, counts) if count]:
            addition.result()
    recorder.finish_event("growth", start_ns)
    print(f"added {card_count} cards", flush=True)


def crash_host(recorder: EventRecorder) -> set[int]:
    """Returns the ids of its cards."""
    host = recorder.deployment.hosts[-1]
    recorder.log.skip_existing_lines()
    start_ns = time.monotonic_ns()
    send_signal(host, signal.SIGSTOP)  # No process observes the exit of another.
    send_signal(host, signal.SIGKILL)
    recorder.log.wait_for_line("two complete copies")
    recorder.finish_event("host crash", start_ns)
    return {process.id for process in host.list_processes() if process.role.endswith("-card")}


def measure_growth(options: Options) -> Result:
    """worst delay while 500 service cards become 987, and one of 7 hosts (or --hosts) fails"""
    final_count = options.service_card_count or SERVICE_CARD_COUNTS[-1]
    initial_count = round(INITIAL_CARD_FRACTION * final_count)
    options = replace(options, service_card_count=initial_count,
                      host_count=options.host_count or HOST_COUNT)
    rate = options.rate or PACKET_RATE
    arguments = [f"--packet-rate={rate:.0f}".replace("inf", "max"), "--warm-up=2",
                 f"--duration={MAX_DURATION_S}", f"--timeline-interval={TIMELINE_INTERVAL_S}"]
    benchmark = Benchmark(options, LAYOUT)
    with (start_benchmark_cluster(benchmark, divides_cpus=options.host_count != 1) as deployment,
          start_benchmark_traffic(benchmark, deployment, arguments) as traffic):
        recorder = EventRecorder(deployment, options.seed, TIMELINE_INTERVAL_S, math.isinf(rate),
                                 has_free_core=True)
        recorder.record_undisturbed_load()
        add_cards(recorder, final_count - initial_count)
        wait_for_stable_ring(deployment)
        start_ns = time.monotonic_ns()
        time.sleep(3)
        recorder.finish_event("after the growth", start_ns)
        crashed_ids = crash_host(recorder) if len(deployment.hosts) > 1 else set()
        report = traffic.finish_load()
        lines = [line for line in recorder.log.find_unexpected_lines(" is suspected")
                 if int(re.findall(r"card (\d+) is suspected", line)[0]) not in crashed_ids]
        print(f"{len(lines)} wrong suspicions", *lines[:10], sep="\n  ")
    results = evaluate_events(recorder.events, report, TIMELINE_INTERVAL_S)
    measurement = Measurement({**report, "events": results})
    print(measurement.format_summary())
    print_results(results)
    print(", ".join(f"{result['kind']}: {result['packet_rate'] / 1e6:.2f} M packets/s"
                    for result in results))
    return Result(max(result["delay_ms"] for result in results), "ms worst delay", [measurement])

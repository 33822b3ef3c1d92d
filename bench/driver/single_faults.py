"""Each single and slow fault once, under the settings that `up` chooses."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial

from faults.convergence import wait_for_convergence
from faults.deployment import Deployment
from faults.injection import FAULTS, PROCESS_FAULTS, cut_link
from faults.slowness import delay_host, starve_processes, throttle_host

from .benchmark import Benchmark, Options, Result
from .fault_run import start_benchmark_cluster, start_benchmark_traffic
from .layout import Layout
from .measurement import OVERLOAD_FIELDS, Measurement

LAYOUT = Layout(8, 4, 100_000, 12_000_000)
PACKET_RATE = 2_000_000
FAULT_DURATION_S = 2.5

Injection = Callable[[], AbstractContextManager[None]]


def list_faults(deployment: Deployment) -> Iterator[tuple[str, Injection]]:
    faults = (FAULTS if deployment.network else PROCESS_FAULTS) | {"starvation": starve_processes}
    for name, fault in faults.items():
        # The leader can change with each fault.
        victims = [deployment.get_leader()] + [
            process for role in ("service-card", "interface-card", "etcd")
            for process in deployment.list_processes(role)[-1:]]
        for victim in victims:
            yield f"{name} of {victim}", partial(fault, deployment, [victim])
    if len(deployment.hosts) > 2:
        host = deployment.hosts[1]
        for name, fault in (faults | {"delay": delay_host, "throttling": throttle_host}).items():
            yield f"{name} of {host.directory.name}", partial(fault, deployment, host)
        yield "link cut between two hosts", partial(cut_link, deployment, host, deployment.hosts[2])


def measure_single_faults(options: Options) -> Result:
    """saved packets that each single and slow fault costs; --hosts adds those of the network"""
    benchmark = Benchmark(options, LAYOUT)
    rate = options.rate or PACKET_RATE * benchmark.scale_factor
    # Each load is ended by a signal.
    arguments = [f"--packet-rate={round(rate)}", "--duration=600"]
    failure_count = 0
    measurements = []
    with start_benchmark_cluster(benchmark) as deployment:
        for name, inject_fault in list_faults(deployment):
            if not options.event_pattern.search(name):
                continue
            with start_benchmark_traffic(benchmark, deployment, arguments) as traffic:
                time.sleep(0.5)
                with inject_fault():
                    time.sleep(options.duration_s or FAULT_DURATION_S)
                wait_for_convergence(deployment)
                report = traffic.finish_load()
            # Refusals and timeouts are the figure, so they must not make the run invalid.
            measurements.append(Measurement(report, is_above_peak=True))
            failure_count += sum(report[field] for field in OVERLOAD_FIELDS)
            print(f"{name}: {report['refused_saved_packet_count']} refused, "
                  f"{report['timeout_packet_count']} timed out, "
                  f"{report['saved_latency_us']['max'] / 1000:.0f} ms", flush=True)
    return Result(failure_count, "saved packets refused or packets timed out", measurements)

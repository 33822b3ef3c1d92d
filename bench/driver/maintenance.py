"""The delay of packets while every card reads all its records."""

import subprocess
import time
from collections.abc import Callable
from dataclasses import replace

from .benchmark import Options, Result
from .disturbances import EventRecorder, measure_events
from .workloads import EXAMPLE_POLICY_PATH, make_large_policy

# The longest pass of the expiry sweep. The sweep after a policy load is shorter in the chassis.
SWEEP_DURATION_S = 10
# Bounds the time of one event of each kind.
ROUND_BUDGET_S = 200
# The defaults of the records that await their timeout.
TIMEOUTS_MS = {"dns_timeout_ms": 10_000, "tcp_closed_timeout_ms": 10_000}


def block_port(policy_text: str) -> str:
    """Blocks a port that the generator does not use."""
    return policy_text.replace("blocked_ports = {", "blocked_ports = { 19,")


def make_policy_load(kind: str, policy_text: str) -> Callable[[EventRecorder], None]:
    def load_policy(recorder: EventRecorder) -> None:
        host = recorder.deployment.hosts[0]
        path = host.directory / "benchmark.nft"
        path.write_text(policy_text)
        start_ns = time.monotonic_ns()
        host.run_command("policy", "load", path)
        time.sleep(SWEEP_DURATION_S)
        recorder.finish_event(kind, start_ns)

    return load_policy


def expire_waiting_records(recorder: EventRecorder) -> None:
    """Deletes in one pass the records that would have expired in two."""
    host = recorder.deployment.hosts[0]
    start_ns = time.monotonic_ns()
    host.run_command("settings", "set", *(f"{name}=2000" for name in TIMEOUTS_MS))
    time.sleep(SWEEP_DURATION_S)
    host.run_command("settings", "set", *(f"{name}={value}" for name, value in TIMEOUTS_MS.items()))
    recorder.finish_event("doubled expiry", start_ns)


def list_records(recorder: EventRecorder) -> None:
    start_ns = time.monotonic_ns()
    subprocess.run(recorder.deployment.hosts[0].build_command("conntrack", "-L"),
                   stdout=subprocess.DEVNULL, check=True)
    recorder.finish_event("listing", start_ns)


def measure_maintenance(options: Options) -> Result:
    """worst delay during a policy load, a burst of expiry and a listing of all records"""
    options = replace(options, duration_s=ROUND_BUDGET_S * options.event_count)
    large_policy = make_large_policy(options.seed)
    return measure_events(options, [
        make_policy_load("rule edited, of 7", block_port(EXAMPLE_POLICY_PATH.read_text())),
        expire_waiting_records, list_records,
        make_policy_load("10,000 rules added", large_policy),
        make_policy_load("rule edited, of 10,000", block_port(large_policy)),
        make_policy_load("10,000 rules replaced", make_large_policy(options.seed + 1)),
    ], "chassis")

#!/usr/bin/python3
"""Times `flowring conntrack` on a full table, and the verdict latency while each operation runs."""

import argparse
import json
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
TIMELINE_INTERVAL_S = 0.001
MIN_PHASE_S = 2
# The empty operation is the undisturbed run.
OPERATIONS = ["", "-L", "-L --json", "-L -s 192.0.2.1", "-E"]


def run_operation(flowring: list[str], operation: str) -> str:
    """Returns a summary of one run."""
    if not operation:
        time.sleep(MIN_PHASE_S)
        return ""
    start_time = time.monotonic()
    prefix = ["timeout", "--preserve-status", str(MIN_PHASE_S)] if operation == "-E" else []
    errors = subprocess.run(
        [*prefix, *flowring, "conntrack", *operation.split()], stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE, text=True, check=True).stderr
    counts = re.findall(r"(\d+) flow \w+ have been (\w+)", errors)
    return ", ".join([f"{time.monotonic() - start_time:.2f} s", *map(" ".join, counts)])


def measure_operations(flowring: list[str], arguments: argparse.Namespace) -> None:
    phases = []
    with subprocess.Popen(
            [*flowring, "generate", "--json", f"--connections={arguments.connections}",
             f"--packet-rate={arguments.packet_rate}", "--duration=600",
             f"--timeline-interval={TIMELINE_INTERVAL_S}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as generator:
        try:
            if not any(line.startswith("measuring") for line in generator.stderr or []):
                raise RuntimeError("generate exited before measuring")
            origin = time.monotonic()
            for operation in OPERATIONS * arguments.repeats:
                start_s = time.monotonic() - origin
                while (end_s := time.monotonic() - origin) < start_s + MIN_PHASE_S:
                    summary = run_operation(flowring, operation)
                phases.append((operation, start_s, end_s, summary))
        finally:
            generator.send_signal(signal.SIGINT)
        report = json.loads(generator.communicate()[0])
    for operation, start_s, end_s, summary in sorted(phases):
        entries = report["timeline"][int(start_s / TIMELINE_INTERVAL_S) + 1:
                                     int(end_s / TIMELINE_INTERVAL_S)]
        latency_us = statistics.median(entry["max_saved_latency_us"] for entry in entries)
        print(f"{operation or 'none':16} slowest verdict of the median millisecond: "
              f"{latency_us:5.0f} us  {summary}")
    print(f"wrong_verdict_count={report['wrong_verdict_count']}")
    print("-F", run_operation(flowring, "-F"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `up`.")
    parser.add_argument("--executable", default=f"{REPOSITORY_DIRECTORY}/build/release/flowring")
    parser.add_argument("--connections", default="20M")
    parser.add_argument("--capacity", default="24M")
    parser.add_argument("--packet-rate", default="2M")
    parser.add_argument("--repeats", type=int, default=3)
    arguments, up_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        flowring = [arguments.executable, f"--directory={directory}"]
        try:
            subprocess.run([*flowring, "up", f"--capacity={arguments.capacity}", *up_arguments],
                           stdout=sys.stderr, check=True)
            measure_operations(flowring, arguments)
        finally:
            subprocess.run([*flowring, "down"], stdout=sys.stderr, check=True)


if __name__ == "__main__":
    main()

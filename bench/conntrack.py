#!/usr/bin/python3
"""Times `flowring conntrack` on a full table, and the verdict latency while each operation runs."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
PHASE_S = 2
# The empty operation is the undisturbed run.
OPERATIONS = ["", "-L", "-L --json", "-L -s 192.0.2.1", "-E"]


def run_operation(flowring: list[str], operation: str) -> str:
    """Returns a summary of one run."""
    if not operation:
        time.sleep(PHASE_S)
        return ""
    start_time = time.monotonic()
    prefix = ["timeout", "--preserve-status", str(PHASE_S)] if operation == "-E" else []
    errors = subprocess.run(
        [*prefix, *flowring, "conntrack", *operation.split()], stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE, text=True, check=True).stderr
    counts = re.findall(r"(\d+) flow \w+ have been (\w+)", errors)
    return ", ".join([f"{time.monotonic() - start_time:.2f} s", *map(" ".join, counts)])


def measure_operation(flowring: list[str], operation: str, packet_rate: str) -> None:
    """Repeats `operation` for as long as a generator measures latency."""
    with subprocess.Popen(
            [*flowring, "generate", "--json", f"--packet-rate={packet_rate}",
             f"--duration={PHASE_S}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as generator:
        if not any(line.startswith("measuring") for line in generator.stderr or []):
            raise RuntimeError("generate exited before measuring")
        deadline = time.monotonic() + PHASE_S
        while time.monotonic() < deadline:
            summary = run_operation(flowring, operation)
        report = json.loads(generator.communicate()[0])
    latency_us = report["saved_latency_us"]
    print(f"{operation or 'none':16} p50 {latency_us['p50']:.0f} us, p99 {latency_us['p99']:.0f} us"
          f", {report['wrong_verdict_count']} wrong verdicts; {summary}", flush=True)


def measure_loads(flowring: list[str], repeat_count: int) -> None:
    """Lists the table into a file, and loads that into the emptied table."""
    for output_options in map(str.split, ["", "-o save"]):
        with tempfile.NamedTemporaryFile() as listing:
            errors = subprocess.run([*flowring, "conntrack", "-L", *output_options], stdout=listing,
                                    stderr=subprocess.PIPE, text=True, check=True).stderr
            record_count = int(re.findall(r"(\d+) flow entries", errors)[0])
            for _ in range(repeat_count):
                print("-F", run_operation(flowring, "-F"))
                start_time = time.monotonic()
                summary = run_operation(flowring, f"--load-file {listing.name}")
                rate = record_count / (time.monotonic() - start_time)
                if not summary.endswith(f", {record_count} created"):
                    raise RuntimeError(f"loading record_count={record_count} gave: {summary}")
                print("--load-file", *output_options, f"{summary}, {rate / 1e6:.2f} M records/s",
                      flush=True)


def measure_operations(flowring: list[str], arguments: argparse.Namespace) -> None:
    subprocess.run([*flowring, "settings", "set", "udp_replied_timeout_ms=3600000"], check=True)
    subprocess.run([*flowring, "generate", f"--connections={arguments.connections}",
                    "--duration=0.1"], stdout=subprocess.DEVNULL, check=True)
    for operation in [] if arguments.only_loads else OPERATIONS * arguments.repeats:
        measure_operation(flowring, operation, arguments.packet_rate)
    measure_loads(flowring, arguments.repeats)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `up`.")
    parser.add_argument("--executable", default=f"{REPOSITORY_DIRECTORY}/build/release/flowring")
    parser.add_argument("--connections", default="20M")
    parser.add_argument("--capacity", default="24M")
    parser.add_argument("--packet-rate", default="2M")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only-loads", action="store_true", help="time only -F and --load-file")
    arguments, up_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        flowring = [arguments.executable, f"--directory={directory}"]
        try:
            subprocess.run([*flowring, "up", "--no-restart", f"--capacity={arguments.capacity}",
                            *up_arguments], stdout=sys.stderr, check=True)
            measure_operations(flowring, arguments)
        finally:
            subprocess.run([*flowring, "down"], stdout=sys.stderr, check=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Starts a cluster, measures one target, stops the cluster and prints the figure last."""

import argparse
import json
import re
import secrets
import signal
import subprocess
import sys
from pathlib import Path

from driver.benchmark import Options
from driver.comparison import CASES, compare_builds
from driver.disturbances import EMBEDDED_LAYOUTS, FAILURE_KINDS, LAYOUTS
from driver.flood import FAULTS, FLOOD_KINDS, FLOOD_NAMES
from driver.local_cluster import BenchmarkError
from driver.targets import TARGETS

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
CARD_ROLES = ("service", "interface")


def parse_count(text: str) -> float:
    """Parses a number with an optional suffix k, M or G. "max" is infinite."""
    exponents = str.maketrans({"k": "e3", "M": "e6", "G": "e9"})
    return float("inf" if text == "max" else text.translate(exponents))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:18}{target.__doc__}" for name, target in TARGETS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add_argument = parser.add_argument
    add_argument("target", choices=[*TARGETS, "compare"])
    add_argument("--rate", type=parse_count, help="packets a second, or max")
    add_argument("--duration", dest="duration_s", type=float, help="seconds")
    add_argument("--warm-up", dest="warm_up_s", type=float, help="seconds")
    add_argument("--connections", dest="connection_count", type=parse_count)
    add_argument("--capacity", type=parse_count)
    add_argument("--service-cards", dest="service_card_count", type=int)
    add_argument("--interface-cards", dest="interface_card_count", type=int)
    add_argument("--mtu", type=int, default=1500, help="of T5's links (default: 1500)")
    add_argument("--peak-rate", type=parse_count,
                 help="of T9 and the overload targets, which otherwise measure it first")
    add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
    add_argument("--full", dest="is_full", action="store_true",
                 help="use the published durations; add latency runs, the echo and, to T5, Redis")
    add_argument("--cold", dest="is_cold", action="store_true",
                 help="start T4 at once, while the cards still fault in and resize their tables")
    add_argument("--embedded", dest="embedded_worker_count", type=int, nargs="?", const=0,
                 metavar="WORKERS", help="steer in the generator, on the interface cards' cores")
    add_argument("--up-arguments", default="", help="more arguments of flowring up")
    add_argument("--generate-arguments", default="", help="more arguments of flowring generate")
    add_argument("--build-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/release")
    add_argument("--output", type=argparse.FileType("w"), help="write every report as JSON")
    add_argument = parser.add_argument_group("T9").add_argument
    add_argument("--flood-rate", dest="flood_rates", nargs="+", type=parse_count,
                 help="packets a second (default: 5M 10M)")
    add_argument("--flood-kind", dest="flood_kinds", nargs="+", choices=FLOOD_NAMES,
                 default=["spoofed"], metavar="KIND[+FAULT]",
                 help=f"{', '.join(FLOOD_KINDS)}; the first runs at each rate, others at the last")
    add_argument("--flood-client-rate", type=parse_count, default=2000,
                 help="real clients of the flooded servers a second; 0 for a build without them")
    add_argument("--fault", dest="faults", nargs="+", choices=FAULTS, default=[],
                 help="card changes, each during one more flood; restart follows kill")
    add_argument("--variant-duration", dest="variant_duration_s", type=float,
                 help="seconds of each other kind and fault, and up to 15 before each flood")
    add_argument = parser.add_argument_group("T6, T7, single-faults and soak").add_argument
    add_argument("--store", choices=("sqlite", "etcd"), default="sqlite")
    add_argument("--transport", choices=("auto", "udp"), default="auto")
    add_argument("--hosts", dest="host_count", type=int,
                 help="run in this many network namespaces, and add network faults; requires root")
    add_argument("--only", dest="event_pattern", type=lambda text: re.compile(text),
                 default="", metavar="REGEX",
                 help="of single-faults, workloads, T13, T15 and compare: selects runs by name")
    add_argument = parser.add_argument_group("T6 and T7").add_argument
    add_argument("--layout", dest="layout_name", choices=LAYOUTS,
                 help="default: chassis for T6, dedicated for T7; large is the table of T15")
    add_argument("--events", dest="event_count", type=int, default=20,
                 help="of each kind (default: 20)")
    add_argument("--roles", nargs="+", choices=CARD_ROLES, default=CARD_ROLES,
                 help="the kinds of card to disturb (default: both)")
    add_argument("--failures", dest="failure_kinds", nargs="+", choices=FAILURE_KINDS,
                 help="of T7 (default: crash pause); isolation puts every link on UDP, as root")
    add_argument = parser.add_argument_group(
        "compare", f"runs {', '.join(CASES)} at a reduced size on one build, or two alternately"
    ).add_argument
    add_argument("build_directories", nargs="*", type=Path, metavar="BUILD",
                 help="the baseline's build directory and the candidate's, or only one")
    add_argument("--repeats", dest="repeat_count", type=int, choices=range(1, 11), metavar="1..10",
                 help="runs of each case and build (default: 3 for two builds, 1 for one)")
    return parser


def main() -> int:
    parser = create_parser()
    arguments = vars(parser.parse_intermixed_args())
    target_name = arguments.pop("target")
    output_file = arguments.pop("output")
    build_directories = arguments.pop("build_directories")
    repeat_count = arguments.pop("repeat_count")
    if target_name != "compare" and (build_directories or repeat_count):
        parser.error(f"BUILD and --repeats are for compare, not for {target_name}")
    if target_name == "compare" and output_file:
        parser.error("compare has no --output")
    if arguments["layout_name"] in EMBEDDED_LAYOUTS:
        arguments["embedded_worker_count"] = arguments["embedded_worker_count"] or 0
    if arguments["embedded_worker_count"] is not None:
        arguments["roles"] = ["service"]  # No standalone interface card has packets.
    # SystemExit unwinds the stack, which stops the cluster.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    try:
        if target_name == "compare":
            return 0 if compare_builds(Options(**arguments), build_directories, repeat_count) else 1
        result = TARGETS[target_name](Options(**arguments))
    except (BenchmarkError, OSError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    if output_file:
        json.dump([measurement.report for measurement in result.measurements], output_file)
    violations = [text for item in result.measurements for text in item.find_violations()]
    if violations:
        print(f"{target_name}: invalid: {'; '.join(violations)}")
        return 1
    print(f"{target_name}: {result.figure:.0f} {result.unit}")
    return 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Checks a directory written by record_run.py. Exits with 1 if a promise was violated."""

import argparse
import gc
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from cluster_checks import check_event, check_idle_status, check_report, get_max_delay_ms
from connection_checks import ConnectionChecker
from policy_loads import DenialChecker
from recording import Violation, parse_history, parse_listing

MAX_EXAMPLE_COUNT = 3
# Faster packets are omitted from the search for each event's longest delay.
MIN_REPORTED_DELAY_NS = 5_000_000
AVAILABILITY_CHECKS = {"packet_timed_out", "refused_unavailable", "saved_packet_refused",
                       "generator_unanswered_packet_count", "generator_refused_saved_packet_count"}


def find_violations(directory: Path, allows_load_refusals: bool) -> Iterator[Violation]:
    """Also prints the size of the recording and the longest delay of each kind of event."""
    run = json.loads((directory / "run.json").read_text())
    with (directory / "history.tsv").open() as lines:
        generated_connections = parse_history(lines)
    with (directory / "scripted-history.tsv").open() as lines:
        connections = generated_connections | parse_history(lines)
    listed_keys, records = set(), {}
    with (directory / "listing.jsonl").open() as lines:
        for key, record in parse_listing(lines):
            if key in listed_keys:
                yield Violation("record_duplicated", str(key))
            listed_keys.add(key)
            if key in connections:
                records[key] = record
    slow_packets, saved_packet_count = [], 0
    for key, packets in connections.items():
        denial = DenialChecker(packets, run["policy_loads"])
        yield from denial.check_verdicts()
        checker = ConnectionChecker(denial.list_earlier_packets(), run["settings"])
        yield from (violation for violation in checker.check_verdicts()
                    if not (allows_load_refusals and violation.check == "refused_under_load"))
        record_checker = checker if denial.denial_start_ns == math.inf else denial
        yield from record_checker.check_record(records.get(key), *run["listing_interval_ns"])
        saved_packet_count += len(checker.saved_packets)
        # The scripted client has no core of its own, so its delays include its own stalls.
        if key in generated_connections:
            slow_packets += [packet for packet in checker.saved_packets
                             if packet.receive_ns - packet.due_ns > MIN_REPORTED_DELAY_NS]
    if not saved_packet_count:
        yield Violation("history_empty", "saved_packet_count=0")
    delays_ms = defaultdict(list)
    for event in run["events"]:
        delay_ms = get_max_delay_ms(event, slow_packets)
        delays_ms[event["name"]].append(delay_ms)
        yield from check_event(event, delay_ms)
    yield from check_idle_status(run["final_status"])
    yield from check_report(run["report"], allows_load_refusals)
    print(f"checked {sum(map(len, connections.values()))} of {run['report']['sent_packet_count']} "
          f"packets, {len(connections)} connections, {len(listed_keys)} records")
    for name, values in sorted(delays_ms.items()):
        print(f"{name}: event_count={len(values)}, max_delay_ms={max(values):.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--allow-load-refusals", action="store_true",
                        help="permit refusals of new connections, as at peak load or in a flood")
    parser.add_argument("--allow-unavailability", action="store_true",
                        help="permit timeouts and other refusals, as after concurrent faults")
    options = parser.parse_args()
    # Collections would scan millions of packets, which have no reference cycle.
    gc.disable()
    counts: Counter[str] = Counter()
    for violation in find_violations(options.directory, options.allow_load_refusals):
        counts[violation.check] += 1
        if counts[violation.check] <= MAX_EXAMPLE_COUNT:
            print(f"{violation.check}: {violation.detail}")
    print(f"violations: {dict(counts) or 'none'}")
    allowed_checks = AVAILABILITY_CHECKS if options.allow_unavailability else set()
    return 1 if set(counts) - allowed_checks else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Summarizes one run of host.py, from the output directories of all hosts in their order."""

import argparse
import json
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

COUNT_NAMES = ("sent_packet_count", "wrong_verdict_count", "lost_connection_count",
               "refused_saved_packet_count", "refused_connection_count", "unanswered_packet_count",
               "opened_connection_count", "probed_connection_count", "unsent_packet_count",
               "aborted", "idle_limit_exceeded")
PROGRESS_PATTERN = re.compile(r"^([\d.]+) .*refused (\d+), timeouts (\d+), wrong (\d+)", re.M)


def read_json(path: Path) -> Any:
    return json.loads(path.read_text() or "null") if path.exists() else None


def read_json_lines(path: Path) -> list[Any]:
    lines = path.read_text().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("}")]


def format_spread(values: list[float]) -> str:
    return f"{min(values):.1f} / {median(values):.1f} / {max(values):.1f}" if values else "-"


@dataclass
class HostRun:
    directory: Path

    def __post_init__(self) -> None:
        self.report = read_json(self.directory / "report.json")
        self.times = read_json(self.directory / "times.json")
        self.samples = read_json_lines(self.directory / "samples.jsonl")
        self.echoes = read_json_lines(self.directory / "echo.jsonl")
        self.progress = [(float(match[0]), *map(int, match[1:])) for match in
                         PROGRESS_PATTERN.findall((self.directory / "progress.log").read_text())]

    def get_start_time(self) -> float:
        return float(self.report["measurement_start_ns"] / 1e9 + self.times["monotonic_offset"])

    def get_intervals(self, start: float, end: float) -> list[Any]:
        return [interval for interval in self.report["timeline"]
                if start <= self.get_start_time() + interval["start_s"] + 0.5 < end]

    def count_failures(self, time: float) -> int:
        """Refusals and timeouts until `time`."""
        return int(max((sum(line[1:3]) for line in self.progress if line[0] <= time), default=0))

    def get_counter_rates(self, start: float, end: float) -> dict[str, float]:
        first, *_, last = [sample for sample in self.samples if start <= sample["time"] <= end]
        changes = {role: last["cpu"][role] - first["cpu"][role] for role in last["cpu"]}
        ticks = [(new - old) / 100 for old, new in zip(first["ticks"], last["ticks"])]
        changes.update(bytes=last["sent"][0] - first["sent"][0], idle=ticks[3], steal=ticks[7],
                       sends=last["sent"][1] - first["sent"][1])
        return {name: change / (last["time"] - first["time"]) for name, change in changes.items()}


def print_totals(hosts: list[HostRun]) -> None:
    reports = [host.report for host in hosts]
    rate = sum(report["packets_per_second"] for report in reports)
    connection_rate = sum(report["saved_connections_per_second"] for report in reports)
    requested_rate = sum(report["requested_packet_rate"] or 0 for report in reports)
    print(f"{len(hosts)} reports: {rate / 1e6:.1f} M packets/s (requested "
          f"{requested_rate / 1e6:.1f}), {connection_rate / 1e6:.2f} M new/s; per host "
          f"{format_spread([report['packets_per_second'] / 1e6 for report in reports])}; opening "
          f"{hosts[0].times['load'] - hosts[0].times['opening']:.0f} s")
    print({name: total for name in COUNT_NAMES
           if (total := sum(report.get(name, 0) for report in reports))})
    rates = [host.get_counter_rates(host.get_start_time(),
                                    host.get_start_time() + host.report["duration_s"])
             for host in hosts]
    totals = {name: sum(host_rates[name] for host_rates in rates) for name in rates[0]}
    print(f"{totals['bytes'] / rate:.1f} bytes per packet; MB/s per host",
          format_spread([host_rates["bytes"] / 1e6 for host_rates in rates]),
          f"; {totals['sends'] / len(hosts):.0f} sends/s; idle cores",
          format_spread([host_rates["idle"] for host_rates in rates]), "; steal",
          format_spread([host_rates["steal"] for host_rates in rates]))
    roles = ("service-card", "interface-card", "relay")
    print("ns per packet:", {role: round(1e9 * totals[role] / rate, 1)
                             for role in (*roles, "generate")},
          f"cards and relays {1e9 * sum(totals[role] for role in roles) / rate:.1f}")
    print("ms:", {name: format_spread([report["saved_latency_us"][name] / 1e3
                                       for report in reports]) for name in ("p50", "p99", "max")},
          "echo p99", format_spread([median(echo["p99_ms"] for echo in host.echoes)
                                     for host in hosts if host.echoes]))
    for host in hosts:
        failures = {name: host.report[name] for name in COUNT_NAMES[1:6] if host.report[name]}
        if failures:
            print(" ", host.directory.parent.name, failures)


def print_timeline(hosts: list[HostRun], status: list[Any], step_s: int) -> None:
    origin = hosts[0].times["load"]
    print("s, M packets/s, failed (hosts), median and largest worst ms, echo ms, M records, "
          "cards, degraded, moving")
    end_time = max(host.get_start_time() + host.report["duration_s"] for host in hosts)
    for offset in range(0, round(end_time - origin), step_s):
        start, end = origin + offset, origin + offset + step_s
        intervals = [host.get_intervals(start, end) for host in hosts]
        rate = sum(interval["verdict_count"] for part in intervals for interval in part) / step_s
        worst = [max((interval["max_saved_latency_us"] for interval in part), default=0) / 1e3
                 for part in intervals]
        echo = [max((value for run in host.echoes
                     for second, value in enumerate(run["timeline_max_ms"])
                     if start <= run["time"] + second < end), default=0) for host in hosts]
        failures = [host.count_failures(end) - host.count_failures(start) for host in hosts]
        samples = [sample for sample in status if start <= sample["time"] < end] or [Counter()]
        print(f"{offset:4} {rate / 1e6:7.1f} {sum(failures):9} ({sum(map(bool, failures)):2}) "
              f"{median(worst):6.0f} {max(worst):6.0f} {median(echo):5.0f} "
              f"{samples[-1]['connection_count'] / 1e6:7.1f} {samples[-1]['card_count']:4} "
              f"{max(sample['degraded_partition_count'] for sample in samples):6} "
              f"{samples[-1]['moving_partition_count']:5}")


def print_events(all_hosts: list[HostRun], status: list[Any]) -> None:
    origin = all_hosts[0].times["load"]
    for host in all_hosts:
        if not host.report:
            print(f"{host.directory.parent.name}: last sample at "
                  f"{host.samples[-1]['time'] - origin:.1f} s; refused, timeouts, wrong until then "
                  f"{host.progress[-1][1:] if host.progress else None}")
    for previous, sample in zip(status, status[1:]):
        if bool(previous["degraded_partition_count"]) != bool(sample["degraded_partition_count"]):
            print(f"{sample['time'] - origin:6.1f} s: {sample['degraded_partition_count']} "
                  f"degraded, {sample['lost_partition_count']} lost")
    for event in read_json(all_hosts[0].directory / "events.json") or []:
        if event["unix_time_ms"] / 1e3 > all_hosts[0].times["opening"]:
            print(f"{event['unix_time_ms'] / 1e3 - origin:6.1f} s: {event['message'][:150]} "
                  f"{event['outcome'][:100]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name")
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--step-s", type=int, default=0, help="also print a timeline and events")
    options = parser.parse_args()
    directories = [directory / options.name for directory in options.directories]
    print(f"== {options.name}")
    if probes := [probe for path in directories if (probe := read_json(path / "network.json"))]:
        print({name: format_spread([probe[name] for probe in probes])
               for name in ("megabytes_per_second", "p50_ms", "p99_ms", "lost_count")})
        return
    all_hosts = [HostRun(path) for path in directories if (path / "times.json").exists()]
    hosts = [host for host in all_hosts if host.report]
    print_totals(hosts)
    status = read_json_lines(directories[0] / "status.jsonl")
    start = hosts[0].get_start_time()
    samples = [sample for sample in status
               if start <= sample["time"] <= start + hosts[0].report["duration_s"]]
    if len(samples) > 1:
        first, last = samples[0], samples[-1]
        busy = {name: (last[name] - first[name]) / (last["time"] - first["time"]) / len(all_hosts)
                for name in ("busy_seconds", "interface_busy_seconds")}
        print(f"busy cores per host: service {busy['busy_seconds']:.2f}, interface "
              f"{busy['interface_busy_seconds']:.2f}; {last['connection_count'] / 1e6:.1f} M "
              f"records in {last['resident_bytes'] / 1e9:.1f} GB")
    if options.step_s:
        print_timeline(hosts, status, options.step_s)
        print_events(all_hosts, status)


if __name__ == "__main__":
    main()

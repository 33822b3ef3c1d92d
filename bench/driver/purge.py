"""The rate and the delay of purges by address, and the packets' latency beside them."""

import json
import os
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from ipaddress import IPv4Address
from typing import Any

from . import layout
from .benchmark import Benchmark, Load, Options, Result
from .local_cluster import BenchmarkError, LocalCluster

ADDRESS_RATE = 10_000
REQUEST_RATE = 100
RECORDS_PER_ADDRESS = 20
PARTITION_COUNT = 65_536
MAX_DELAY_S = 3
MAX_P99_RATIO = 2
# Stages without and with purges alternate.
ROUND_COUNT = 3
# Half of the chassis's peak.
PACKET_RATE = 40e6


def format_subscriber(index: int) -> tuple[str, str, str]:
    """Returns what is purged, its address, and a public server. The generator uses neither source.

    Seven in ten subscribers have IPv6, as the generator's connections do.
    """
    if index % 10 < 3:
        address = str(IPv4Address((10 << 24) + index))
        return address, address, "198.51.100.1"
    network = f"2001:db8:{0x2000 + (index >> 16):x}:{index & 0xFFFF:x}::"
    return f"{network}/64", f"{network}1", "2001:db8:f000::1"


def generate_record_lines(subscriber_count: int) -> Iterator[str]:
    for index in range(subscriber_count):
        _, address, server = format_subscriber(index)
        start = f"-A -t 3600 -u SEEN_REPLY -p tcp --state ESTABLISHED -s {address} -d {server}"
        yield "".join(f"{start} --sport {10_000 + port} --dport 443\n"
                      for port in range(RECORDS_PER_ADDRESS))


class Purger:
    """Sends requests at a fixed rate, whatever their delay."""

    def __init__(self, stage_duration_s: float, address_rate: float):
        self.stage_duration_s = stage_duration_s
        self.batch_size = max(1, round(address_rate / REQUEST_RATE))
        self.stage_request_count = int(stage_duration_s * REQUEST_RATE)
        self.delays_s: list[float] = []
        self.cpus: set[int] = set()
        self.url = ""
        self.token = ""
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def load_records(self, cluster: LocalCluster) -> None:
        controller = json.loads(cluster.run_command("status", "--json"))["controllers"][0]
        self.cpus = os.sched_getaffinity(controller["pid"])
        self.url = f"http://{controller['ip_address']}:{controller['port']}/v1/connections/delete"
        self.token = cluster.run_command("key", "token").strip()
        subscriber_count = ROUND_COUNT * self.stage_request_count * self.batch_size
        subprocess.run(
            [cluster.executable, "--directory", cluster.directory, "conntrack", "--load-file", "-"],
            input="".join(generate_record_lines(subscriber_count)), text=True, check=True)

    def send_request(self, request_index: int, due_time: float) -> float:
        """Returns the seconds from `due_time` to the confirmation."""
        first_index = request_index * self.batch_size
        addresses = [format_subscriber(first_index + index)[0] for index in range(self.batch_size)]
        request = urllib.request.Request(self.url, json.dumps({"addresses": addresses}).encode(),
                                         {"Authorization": f"Bearer {self.token}"})
        with self.opener.open(request) as response:
            deleted_count = json.load(response)["deleted_count"]
        if deleted_count != self.batch_size * RECORDS_PER_ADDRESS:
            raise BenchmarkError(f"{self.batch_size} addresses had deleted_count={deleted_count}")
        return time.monotonic() - due_time

    def send_requests(self, _cluster: LocalCluster, _duration_s: float) -> None:
        """The last requests of a stage end in the next one, which is not measured."""
        os.sched_setaffinity(0, self.cpus)  # The threads would otherwise preempt cards.
        start_time = time.monotonic()
        futures: list[Future[float]] = []
        with ThreadPoolExecutor(2 * MAX_DELAY_S * REQUEST_RATE) as executor:
            for round_index in range(ROUND_COUNT):
                stage_time = (start_time + self.stage_duration_s
                              + round_index * (2 * self.stage_duration_s + MAX_DELAY_S))
                for index in range(self.stage_request_count):
                    due_time = stage_time + index / REQUEST_RATE
                    time.sleep(max(0, due_time - time.monotonic()))
                    futures.append(executor.submit(self.send_request, len(futures), due_time))
        self.delays_s = [future.result() for future in futures]


def list_latencies_us(stages: list[dict[str, Any]], quantile: str) -> list[int]:
    return [round(stage["saved_latency_us"][quantile]) for stage in stages]


def measure_purge(options: Options) -> Result:
    """worst delay of purges over HTTP at 10,000 addresses a second, and the packets' p99"""
    benchmark = Benchmark(options, layout.CHASSIS)
    duration_s = options.duration_s or 5
    purger = Purger(duration_s, ADDRESS_RATE * benchmark.scale_factor)
    stage_durations_s = [duration_s, duration_s, MAX_DELAY_S] * ROUND_COUNT
    report = benchmark.measure_load(Load(
        rate=options.rate or PACKET_RATE * benchmark.scale_factor,
        warm_up_s=options.warm_up_s or 10, duration_s=sum(stage_durations_s),
        profile_arguments=[f"--flood-stage={seconds},0,spoofed,0" for seconds in stage_durations_s],
        prepare_cluster=purger.load_records, observe_cluster=purger.send_requests)).report

    plain_stages, purge_stages = (report["flood_stages"][index::3] for index in range(2))
    for quantile in ("p50", "p99"):
        print(f"{quantile} in us: {list_latencies_us(plain_stages, quantile)} without purges, "
              f"{list_latencies_us(purge_stages, quantile)} with them")
    p99_ratio = (statistics.median(list_latencies_us(purge_stages, "p99"))
                 / statistics.median(list_latencies_us(plain_stages, "p99")))
    pass_count = sum(card["counters"]["address_scan_partition_count"]
                     for card in report["status"]["service_cards"]) / PARTITION_COUNT
    print(f"{len(purger.delays_s)} requests of {purger.batch_size} addresses in {pass_count:.1f} "
          f"passes; median delay {statistics.median(purger.delays_s):.2f} s")
    is_met = max(purger.delays_s) <= MAX_DELAY_S and p99_ratio <= MAX_P99_RATIO
    unit = (f"ms at {purger.batch_size * REQUEST_RATE} addresses/s, with {p99_ratio:.2f} times the "
            f"median p99: {'met' if is_met else 'missed'}")
    return Result(1000 * max(purger.delays_s), unit, benchmark.measurements)

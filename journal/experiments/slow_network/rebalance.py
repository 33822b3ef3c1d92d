"""Prints the worst delay of each membership change on hosts with slow links. Requires root.

PYTHONPATH=bench python3 rebalance.py build/release/flowring ./delay_router
"""

import argparse
import json
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from driver.bridge_topology import Namespace
from faults.deployment import Host, get_host_arguments

parser = argparse.ArgumentParser()
parser.add_argument("executable", type=Path)
parser.add_argument("router")
parser.add_argument("--hosts", type=int, default=5)
parser.add_argument("--megabits", default="200")
parser.add_argument("--packet-rate", default="320k", help="Per host")
parser.add_argument("--connections", default="200k", help="Per host")
parser.add_argument("--direct", action="store_true")
parser.add_argument("--timeline", action="store_true")
options = parser.parse_args()


def start_hosts(cleanup: ExitStack, directory: Path) -> list[Host]:
    switch = Namespace(cleanup)
    router = subprocess.Popen([*switch.command_prefix, "nice", "-n", "-20", options.router,
                               str(options.hosts), options.megabits, "500"], stdout=subprocess.PIPE)
    cleanup.callback(router.kill)
    assert router.stdout and router.stdout.readline()
    hosts: list[Host] = []
    for number in range(1, options.hosts + 1):
        namespace = Namespace(cleanup)
        switch.configure(f"link set tun{number} netns {namespace.pid}")
        namespace.configure(f"address add 192.0.2.{number}/24 dev tun{number}",
                            f"link set tun{number} mtu 9000 txqueuelen 10000 up")
        host = Host(options.executable, directory / f"host{number}", f"192.0.2.{number}",
                    namespace.command_prefix)
        cleanup.callback(host.run_command, "down", "--no-wait")
        arguments = ["join", "192.0.2.1", f"--key-file={directory}/host1/cluster.key"]
        if not hosts:
            arguments = ["up", f"--total-service-cards={3 * options.hosts}", "--capacity=10M",
                         "--mtu=9000", "--set=max_load_shift_percent=0",
                         *([] if options.direct else ["--relay-port=7399"])]
        host.run_command(*arguments, *get_host_arguments(host, 3, 1), "--no-wait")
        hosts.append(host)
    while hosts[0].run_json("status")["rebalancing"]:
        time.sleep(0.1)
    return hosts


def count_sent_bytes(host: Host) -> int:
    devices = json.loads(subprocess.check_output([*host.command_prefix, "ip", "-j", "-s", "link"]))
    return int(devices[-1]["stats64"]["tx"]["bytes"])


with ExitStack() as stack:
    run_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    all_hosts = start_hosts(stack, run_directory)
    generators = [subprocess.Popen(host.build_command(
        "generate", "--local-cards", "--workers=1", f"--connections={options.connections}",
        f"--packet-rate={options.packet_rate}", "--duration=100", "--timeline-interval=0.1",
        "--profile=uniform", "--json"), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        for host in all_hosts]
    for generator in generators:
        stack.callback(generator.kill)
    for generator in generators:
        assert generator.stderr and "measuring\n" in generator.stderr
    time.sleep(1)
    intervals = {}
    # The interface card stays: without it, its client's packets would cross the network twice.
    card_ids = [card["id"] for card in all_hosts[0].run_json("status")["service_cards"]
                if card["ip_address"] == all_hosts[-1].ip_address]
    for name in ("none", "drain", "resume"):
        start_time = time.monotonic()
        if name != "none":
            all_hosts[0].run_command("card", name, *card_ids)
        else:
            byte_count = count_sent_bytes(all_hosts[1])
            time.sleep(2)
            print(f"load: {(count_sent_bytes(all_hosts[1]) - byte_count) * 4e-6:.0f} Mbit/s")
        intervals[name] = (start_time, time.monotonic())
        time.sleep(0.5)
    for generator in generators:
        generator.send_signal(signal.SIGINT)
    reports = [json.loads(generator.communicate()[0]) for generator in generators]
    for name, (start_time, end_time) in intervals.items():
        delays = sorted(
            row["max_saved_latency_us"] / 1000 for report in reports for row in report["timeline"]
            if start_time <= report["measurement_start_ns"] / 1e9 + row["start_s"] < end_time + 0.3)
        print(f"{name}: {end_time - start_time:.1f} s, worst {delays[-1]:.0f} ms, "
              f"median of the 0.1 s maxima {delays[len(delays) // 2]:.0f} ms")
        if options.timeline:
            print(*(round(max(row["max_saved_latency_us"] for report in reports
                              for row in report["timeline"]
                              if 0 <= report["measurement_start_ns"] / 1e9 + row["start_s"]
                              - start_time - index / 10 < 0.1) / 1000)
                    for index in range(int((end_time - start_time) * 10) + 3)))
    print({name: sum(report[f"{name}_count"] for report in reports) for name in (
        "wrong_verdict", "unanswered_packet", "refused_saved_packet", "refused_connection")},
        sum(path.read_text().count("is suspected") for path in run_directory.glob("*/logs/con*")))

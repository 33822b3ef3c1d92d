#!/usr/bin/env python3
"""One host's part of a measurement across hosts. Run the same command on every host at once.

`start` starts the cluster, `load` runs a generator and records the host's counters, `network`
measures plain UDP, and `stop` stops the host. Host 0 also records the cluster's status.
"""

import argparse
import gzip
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

BARRIER_PORT = 7390
BARRIER_TIMEOUT_S = 60
SAMPLE_INTERVAL_S = 0.5
STATUS_INTERVAL_S = 1
STATUS_FIELDS = ("connection_count", "capacity", "rebalancing", "degraded_partition_count",
                 "lost_partition_count", "moving_partition_count", "same_domain_partition_count")
ROLES = ("service-card", "interface-card", "relay", "controller", "generate")


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.index: int = options.index
        self.addresses = [socket.gethostbyname(name) for name in options.hosts.split(",")]
        self.address = self.addresses[self.index]
        self.directory: Path = options.work_directory / "cluster"
        self.output_directory: Path = options.output_directory / options.name
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.program = [str(options.program), "--directory", str(self.directory)]
        self.is_finished = threading.Event()

    def wait_for_all_hosts(self, timeout_s: float = BARRIER_TIMEOUT_S) -> None:
        """A barrier without payload: host 0 closes all connections once every host has one."""
        deadline = time.monotonic() + timeout_s
        if self.index == 0:
            connections: list[socket.socket] = []
            with socket.create_server((self.address, BARRIER_PORT), backlog=1024) as server:
                while len(connections) < len(self.addresses) - 1:
                    server.settimeout(max(0.01, deadline - time.monotonic()))
                    try:
                        connections.append(server.accept()[0])
                    except TimeoutError:
                        print(f"the barrier timed out with {len(connections)} other hosts")
                        break
            for connection in connections:
                connection.close()
            return
        while time.monotonic() < deadline:
            try:
                with socket.create_connection((self.addresses[0], BARRIER_PORT), 5) as connection:
                    connection.settimeout(timeout_s)
                    connection.recv(1)
                    return
            except OSError:
                time.sleep(0.1)
        print("the barrier timed out")

    def start_cluster(self) -> None:
        options = self.options
        shutil.rmtree(self.directory, ignore_errors=True)
        options.work_directory.mkdir(parents=True, exist_ok=True)
        key_path = options.work_directory / "cluster.key"
        shutil.copy(options.key_file, key_path)
        key_path.chmod(0o600)
        common = ["--address", self.address, "--host", f"host{self.index}", "--key-file",
                  str(key_path)]
        peers: list[str] = []
        if options.domain_size:
            common += ["--failure-domain", f"rack{self.index // options.domain_size}"]
            peers = ["--controller-peers",
                     ",".join(self.addresses[options.domain_size * rack] for rack in (1, 2))]
        cards = ["--service-cards", str(options.service_cards), *shlex.split(options.arguments)]
        self.wait_for_all_hosts()
        if self.index == 0:
            if not options.skip_init:
                subprocess.check_output([*self.program, "init", *common[:6], *peers])
            total_count = options.service_cards * len(self.addresses)
            command = ["up", *common, *peers, *cards, "--total-service-cards", str(total_count),
                       *shlex.split(options.up_arguments)]
        else:
            command = ["join", self.addresses[0], *common, *cards]
        with (self.output_directory / "start.log").open("w") as log:
            result = subprocess.run([*self.program, *command], stdout=log, stderr=log)
        if result.returncode != 0:
            raise SystemExit((self.output_directory / "start.log").read_text())
        self.wait_for_all_hosts()
        if self.index == 0:
            settings = subprocess.check_output([*self.program, "settings", "show"])
            (self.output_directory / "settings.txt").write_bytes(settings)

    def stop_host(self) -> None:
        subprocess.run([*self.program, "down", "--no-wait"], capture_output=True, timeout=120)
        with gzip.open(self.output_directory / "logs.gz", "wt") as output:
            for path in sorted((self.directory / "logs").glob("*.log")):
                lines = path.read_text(errors="replace").splitlines()
                line_count = 6000 if "controller" in path.name else 300
                output.writelines(f"{path.name}: {line}\n" for line in lines[-line_count:])

    def get_probe_command(self, *arguments: str) -> list[str]:
        return [str(self.options.network_program), "--address", self.address, "--peers",
                ",".join(self.addresses), *arguments]

    def measure_network(self) -> None:
        self.wait_for_all_hosts()
        command = self.get_probe_command(*shlex.split(self.options.arguments))
        (self.output_directory / "network.json").write_bytes(subprocess.check_output(command))

    def fetch_status(self) -> dict[str, Any] | None:
        try:
            return dict(json.loads(subprocess.run(
                [*self.program, "status", "--json"], capture_output=True, timeout=10).stdout))
        except (subprocess.TimeoutExpired, json.JSONDecodeError):
            return None

    def record_status(self) -> None:
        events = {}
        with (self.output_directory / "status.jsonl").open("w", buffering=1) as output:
            while not self.is_finished.wait(STATUS_INTERVAL_S):
                if not (status := self.fetch_status()):
                    continue
                cards = [card for card in status["service_cards"] if card["reachable"]]
                sample = {name: status.get(name) for name in STATUS_FIELDS}
                sample.update(time=time.time(), card_count=len(cards), **{
                    name: sum(card[name] for card in cards)
                    for name in ("busy_seconds", "copied_record_count", "resident_bytes")})
                sample["interface_busy_seconds"] = sum(
                    card["busy_seconds"] for card in status["interface_cards"])
                print(json.dumps(sample), file=output)
                events.update({(event["unix_time_ms"], event["message"]): event
                               for event in status.get("events", [])})
                (self.output_directory / "events.json").write_text(json.dumps([*events.values()]))
                (self.output_directory / "last_status.json.gz").write_bytes(
                    gzip.compress(json.dumps(status).encode(), 1))

    def read_last_status(self) -> dict[str, Any]:
        path = self.output_directory / "status.jsonl"
        lines = path.read_text().splitlines() if path.exists() else []
        return dict(json.loads(lines[-1])) if lines else {}

    def read_cpu_seconds(self) -> dict[str, float]:
        """By role, of the processes that name this host's directory or key file."""
        seconds = dict.fromkeys(ROLES, 0.0)
        for path in Path("/proc").glob("[0-9]*"):
            try:
                words = (path / "cmdline").read_text(errors="replace").split("\0")
                if any(word.startswith(f"{self.options.work_directory}/") for word in words):
                    fields = (path / "stat").read_text().rpartition(")")[2].split()
                    for role in set(ROLES) & set(words):
                        seconds[role] += sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")
            except OSError:
                continue
        return seconds

    def record_counters(self) -> None:
        with (self.output_directory / "samples.jsonl").open("w", buffering=1) as output:
            while not self.is_finished.wait(SAMPLE_INTERVAL_S):
                devices = {line.split(":")[0].strip(): line.split(":")[1].split()[8:10]
                           for line in Path("/proc/net/dev").read_text().splitlines()[2:]}
                memory = Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]
                ticks = Path("/proc/stat").read_text().split()[1:9]
                print(json.dumps({
                    "time": time.time(), "sent": [*map(int, devices[self.options.device])],
                    "ticks": [*map(int, ticks)], "available_kib": int(memory),
                    "cpu": {role: round(value, 2)
                            for role, value in self.read_cpu_seconds().items()}}), file=output)

    def record_progress(self, generator: subprocess.Popen[str]) -> None:
        assert generator.stderr
        with (self.output_directory / "progress.log").open("w", buffering=1) as output:
            for line in generator.stderr:
                output.write(f"{time.time():.2f} {line}")

    def record_echoes(self) -> None:
        """Runs of 10 s, which start at the same time on every host."""
        with (self.output_directory / "echo.jsonl").open("w", buffering=1) as output:
            start_time = time.time()
            while not self.is_finished.wait(max(0, start_time - time.time())):
                text = subprocess.check_output(
                    self.get_probe_command("--duration", "10", "--rate", "200"))
                print(json.dumps({"time": start_time + 1, **json.loads(text)}), file=output)
                start_time += 12.2

    def wait_until_opened(self) -> None:
        """Until the cluster has the connections of all hosts, or has gained none for 10 s."""
        expected_count = 0.998 * self.options.connections * len(self.addresses)
        count, progress_time = 0, time.monotonic()
        while count < expected_count and time.monotonic() < progress_time + 10:
            time.sleep(0.5)
            if (new_count := self.read_last_status().get("connection_count", 0)) > count:
                count, progress_time = new_count, time.monotonic()
        time.sleep(1)

    def run_load(self) -> None:
        options = self.options
        packet_rate = "max"
        if options.peak_name:
            path = options.output_directory / options.peak_name / "report.json"
            packet_rate = str(int(0.7 * json.loads(path.read_text())["packets_per_second"]))
        self.wait_for_all_hosts()
        times = {"opening": time.time(), "monotonic_offset": time.time() - time.monotonic()}
        with (self.output_directory / "report.json").open("w") as report:
            generator = subprocess.Popen(
                [*self.program, "generate", "--json", "--local-cards", "--packet-rate", packet_rate,
                 "--connections", str(options.connections), "--workers", str(options.workers),
                 "--seed", str(int.from_bytes(os.urandom(3), "big")),
                 *shlex.split(options.arguments)], stdout=report, stderr=subprocess.PIPE, text=True)
        (self.output_directory / "generator.pid").write_text(str(generator.pid))
        threads = [threading.Thread(target=self.record_counters),
                   threading.Thread(target=self.record_progress, args=(generator,))]
        if self.index == 0:
            threads.append(threading.Thread(target=self.record_status))
        for thread in threads:
            thread.start()
        # The parent of the workers starts their load. While it is stopped, a host that has opened
        # its connections only keeps them alive, and does not starve the hosts that still open.
        while generator.poll() is None and len(subprocess.run(
                ["pgrep", "-P", str(generator.pid)],
                capture_output=True).stdout.split()) < options.workers:
            time.sleep(0.01)
        generator.send_signal(signal.SIGSTOP)
        if self.index == 0:
            self.wait_until_opened()
        self.wait_for_all_hosts(BARRIER_TIMEOUT_S if self.index == 0 else 600)
        generator.send_signal(signal.SIGCONT)
        times["load"] = time.time()
        (self.output_directory / "times.json").write_text(json.dumps(times))
        if options.echo:
            threading.Thread(target=self.record_echoes, daemon=True).start()
        generator.wait()
        # No host may stop while another probes. After a fault, the caller waits for the survivors.
        if not options.peak_name:
            self.wait_for_all_hosts(300)
        self.is_finished.set()
        for thread in threads:
            thread.join()
        (self.output_directory / "exit_code").write_text(str(generator.returncode))

    def end_load(self) -> None:
        """Returns when the generator has probed its connections."""
        os.kill(int((self.output_directory / "generator.pid").read_text()), signal.SIGINT)
        while not (self.output_directory / "exit_code").exists():
            time.sleep(0.2)

    def wait_for_redundancy(self) -> None:
        """On host 0, until every partition has had two copies for 3 s."""
        deadline = time.time() + self.options.timeout_s
        degraded_time = time.time()
        while time.time() < min(deadline, degraded_time + 3):
            time.sleep(0.2)
            status = self.read_last_status()
            if (status["degraded_partition_count"] or status["time"] < time.time() - 3
                    or (self.options.until_balanced and status["rebalancing"])):
                degraded_time = time.time()
        print(self.read_last_status())


def main() -> None:
    actions = {"start": Host.start_cluster, "stop": Host.stop_host, "load": Host.run_load,
               "end-load": Host.end_load, "network": Host.measure_network,
               "wait": Host.wait_for_redundancy}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--hosts", required=True, help="all hosts' addresses, with commas")
    parser.add_argument("--device", required=True, help="the device that leads to the others")
    for name in ("program", "network-program", "key-file", "work-directory", "output-directory"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("action", choices=actions)
    parser.add_argument("name", help="the run's name")
    parser.add_argument("--arguments", default="", help="for up and join, generate or the probe")
    parser.add_argument("--up-arguments", default="")
    parser.add_argument("--skip-init", action="store_true", help="for builds without `init`")
    parser.add_argument("--service-cards", type=int, default=2)
    parser.add_argument("--domain-size", type=int, default=0,
                        help="hosts per failure domain; also selects etcd")
    parser.add_argument("--connections", type=int, default=200_000)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--peak-name", help="offer 70%% of this host's rate in that run")
    parser.add_argument("--echo", action="store_true", help="run a plain echo beside the load")
    parser.add_argument("--timeout-s", type=float, default=120)
    parser.add_argument("--until-balanced", action="store_true")
    options = parser.parse_args()
    actions[options.action](Host(options))


if __name__ == "__main__":
    main()

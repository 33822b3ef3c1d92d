#!/usr/bin/python3
"""Times the flow log: ends a table's connections, and then lets an exporter write the backlog."""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from driver.local_cluster import LocalCluster

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]


def discard_streams(listener: socket.socket) -> None:
    buffer = bytearray(1 << 20)
    while True:
        with listener.accept()[0] as connection:
            while connection.recv_into(buffer):
                pass


def get_busy_seconds(cluster: LocalCluster) -> float:
    status = json.loads(cluster.run_command("status", "--json"))
    return float(sum(card["busy_seconds"] for card in status["service_cards"]))


def count_buffered_records(cluster: LocalCluster) -> int:
    [exporter] = json.loads(cluster.run_command("export", "list", "--json"))
    if exporter["lost_record_count"] != 0:
        raise RuntimeError(f"the flow log lost records: {exporter}")
    return int(exporter["buffered_record_count"])


def drain_flow_log(cluster: LocalCluster, output: list[str]) -> tuple[float, float]:
    """Returns the elapsed seconds, and the exporter's CPU seconds."""
    command = [str(cluster.executable), f"--directory={cluster.directory}", "export", *output]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as exporter:
        if not exporter.stderr or exporter.stderr.readline() != "exporting\n":
            raise RuntimeError("the exporter did not start")
        start_time = time.monotonic()
        while count_buffered_records(cluster) != 0:
            time.sleep(0.05)
        duration_s = time.monotonic() - start_time
        exporter.send_signal(signal.SIGTERM)
        usage = os.wait4(exporter.pid, 0)[2]
    return duration_s, usage.ru_utime + usage.ru_stime


def measure_output(cluster: LocalCluster, output: list[str], connection_count: str) -> None:
    drain_flow_log(cluster, output)
    cluster.run_command("generate", f"--connections={connection_count}", "--duration=0.1")
    cluster.run_command("conntrack", "-F")
    record_count = count_buffered_records(cluster)
    start_busy_s = get_busy_seconds(cluster)
    duration_s, cpu_s = drain_flow_log(cluster, output)
    busy_s = get_busy_seconds(cluster) - start_busy_s
    print(f"{output[0]}: {record_count} records, {record_count / duration_s / 1e6:.2f} M/s; "
          f"per record {cpu_s / record_count * 1e9:.0f} ns in the exporter, "
          f"{busy_s / record_count * 1e9:.0f} ns in the cards", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `up`.")
    parser.add_argument("--executable", type=Path,
                        default=REPOSITORY_DIRECTORY / "build/release/flowring")
    parser.add_argument("--connections", default="5M")
    parser.add_argument("--capacity", default="8M")
    parser.add_argument("--repeats", type=int, default=3)
    arguments, up_arguments = parser.parse_known_args()
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=discard_streams, args=(listener,), daemon=True).start()
    endpoint = f"127.0.0.1:{listener.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(arguments.executable, Path(directory) / "cluster")
        path = Path(directory) / "flows.json"
        outputs = [["--json", str(path)], ["--ipfix", endpoint, "--tcp"],
                   ["--syslog", endpoint, "--tcp"]]
        try:
            sys.stderr.write(cluster.run_command(
                "up", "--no-restart", f"--capacity={arguments.capacity}",
                "--set=flow_log_buffer_kib=4000000", "--set=flow_log_interim_ms=0", *up_arguments))
            for output in outputs * arguments.repeats:
                measure_output(cluster, output, arguments.connections)
                path.unlink(missing_ok=True)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()

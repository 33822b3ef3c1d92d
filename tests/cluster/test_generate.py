import csv
import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import (
    COMMAND_TIMEOUT_S, EXECUTABLE, REPOSITORY_DIRECTORY, finish_traffic, is_process_running,
    wait_until,
)

SMALL_LOAD = ("--connections", "1k", "--packet-rate", "5k", "--duration", "0.5")


def test_generators_with_one_seed_share_a_cluster(cluster):
    arguments = ("generate", "--json", "--seed", 7, "--connection-rate", 0, *SMALL_LOAD)
    generators = [cluster.start(*arguments, "--workers", count) for count in (1, 3)]
    for generator in generators:
        assert finish_traffic(generator)["probed_connection_count"] == 1000
    assert cluster.wait_until_balanced()["connection_count"] == 2000


def test_advancing_acks_get_the_expected_verdicts(cluster, tmp_path):
    history_path = tmp_path / "history.tsv"
    report = cluster.run_json("generate", *SMALL_LOAD, "--advance-acks", "--connection-rate", 500,
                              "--history", history_path)
    assert report["probed_connection_count"] == 1000
    rows = csv.DictReader(history_path.read_text().splitlines(), delimiter="\t")
    segments = {(row["source_address"], row["source_port"], row["sequence"])
                for row in rows if (row["protocol"], row["step"]) == ("tcp", "data")}
    assert len(segments) > len({segment[:2] for segment in segments})


def test_history_agrees_with_the_report(cluster, tmp_path):
    history_path = tmp_path / "history.tsv"
    report = cluster.run_json(
        "generate", *SMALL_LOAD, "--workers", 2, "--syn-flood-rate", "1k", "--history", history_path
    )
    rows = list(csv.DictReader(history_path.read_text().splitlines(), delimiter="\t"))
    assert len(rows) == report["sent_packet_count"]
    assert sum(row["verdict"] == "accept" for row in rows) == report["accepted_packet_count"]
    assert all(int(row["due_ns"]) <= int(row["send_ns"]) < int(row["receive_ns"]) for row in rows)


def test_connections_that_a_policy_ends_are_reported_as_lost(cluster, tmp_path):
    example_policy = (REPOSITORY_DIRECTORY / "examples/mobile_core.nft").read_text()
    policy_path = tmp_path / "policy.nft"
    policy_path.write_text(example_policy.replace("{ 23, 445 }", "{ 23, 443, 445 }"))
    generator = cluster.start_traffic(3600, connection_count=1400, packet_rate=0)
    cluster.run("policy", "load", policy_path)
    generator.send_signal(signal.SIGINT)
    output, errors = generator.communicate(timeout=COMMAND_TIMEOUT_S)
    assert generator.returncode == 3
    assert "expected=accept/established" in errors
    assert json.loads(output)["lost_connection_count"] == pytest.approx(900, abs=5)


def test_workers_exit_with_their_parent(cluster):
    generator = cluster.start_traffic(3600, connection_count=10)
    (worker_pid,) = Path(f"/proc/{generator.pid}/task/{generator.pid}/children").read_text().split()
    generator.kill()
    wait_until(lambda: not is_process_running(worker_pid))


@pytest.mark.parametrize("option, value", [
    ("--connections", "many"), ("--connections", "3G"), ("--packet-rate", "-1"),
    ("--duration", "nan"), ("--profile", "fixed"), ("--ipv6-fraction", "2"), ("--burst", "0"),
    ("--flood-stage", "1,5M"), ("--flood-stage", "1,5M,icmp,0"), ("--flood-stage", "1,5M,udp,2"),
])
def test_invalid_option_is_named(create_cluster, option, value):
    assert option in create_cluster().run_failing("generate", option, value)


def test_flood_stages_divide_the_measurement(cluster):
    report = cluster.run_json("generate", *SMALL_LOAD[:4], "--flood-stage=0.5,0,spoofed,0",
                              "--flood-stage=1,2k,udp,1")
    stages = report["flood_stages"]
    assert [stage["duration_s"] for stage in stages] == [0.5, 1]
    assert [stage["accepted_flood_count"] for stage in stages] == [
        0, report["phases"]["measuring"]["accepted_flood_count"]]
    assert report["accepted_flood_count"] > 0


def test_benchmark_prints_its_figure_last():
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_DIRECTORY / "bench/run.py", "T2", "--service-cards=3",
         "--interface-cards=2", "--connections=1k", "--capacity=1M", "--duration=1", "--warm-up=0",
         "--generate-arguments=--window=64", f"--build-directory={EXECUTABLE.parent}"],
        text=True,
    )
    target, figure, unit = output.splitlines()[-1].split()
    assert (target, unit) == ("T2:", "packets/s")
    assert int(figure) > 0

import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster import EXECUTABLE, REPOSITORY_DIRECTORY
from driver import comparison
from driver.local_cluster import BenchmarkError
from driver.measurement import Measurement

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < comparison.MIN_CPU_COUNT,
                                reason="compare requires 4 CPUs")

VALID_REPORT = {
    "packets_per_second": 1e6, "saved_connections_per_second": 1e3, "duration_s": 1,
    "flood_packets_per_second": 0, "requested_packet_rate": None, "requested_flood_rate": None,
    "requested_connection_rate": None, "refused_connection_count": 0, "timeout_packet_count": 0,
    "refused_saved_packet_count": 0, "wrong_verdict_count": 0,
}


@dataclass(frozen=True)
class CaseOptions:
    event_pattern: re.Pattern = re.compile("T14")
    build_directory: Path = Path()
    seed: int = 7


def run_compare(*arguments):
    return subprocess.run(
        [sys.executable, REPOSITORY_DIRECTORY / "bench/run.py", "compare", *arguments],
        text=True, capture_output=True, check=False)


def test_builds_alternate_and_only_valid_runs_count(monkeypatch, tmp_path, capsys):
    (tmp_path / "flowring").touch()
    build_directories = [tmp_path, EXECUTABLE.parent]
    outcomes = iter([
        (1e6, {}), (90e6, {"refused_connection_count": 1}),
        (2e6, {}), (80e6, {"wrong_verdict_count": 1}),
        (9e6, {}), (5e6, {}),
        (70e6, {"timeout_packet_count": 1}), None])
    calls = []

    def run_case(options):
        calls.append((options.build_directory, options.seed))
        outcome = next(outcomes)
        if outcome is None:
            raise BenchmarkError("the generator exited with code 1")
        return comparison.create_run(outcome[0], [Measurement(VALID_REPORT | outcome[1])])

    monkeypatch.setitem(comparison.CASES, "T14", ("packets/s", run_case))
    assert not comparison.compare_builds(CaseOptions(), build_directories, 4)
    assert calls == [(directory, seed) for seed in (7, 9, 11, 13)
                     for directory in build_directories]
    assert "1.00 2.00 9.00 70.00* | 90.00* 80.00! 5.00 0.00! | 2.50x\n" in capsys.readouterr().out


def test_one_build_prints_one_line_for_each_case():
    result = run_compare(EXECUTABLE.parent, "--only=T14|first", "--connections=10k",
                         "--capacity=1M", "--duration=0.5", "--warm-up=0", "--embedded=1",
                         "--service-cards=3", "--generate-arguments=--window=64")
    # A busy machine can invalidate a run, which adds a mark and a last line.
    rates = re.findall(r"(?m)^(\S+) +M [a-z ]+/s +([\d.]+)[*!]?$", result.stdout)
    assert [name for name, _ in rates] == ["T14", "T4-first"], result.stderr
    assert result.stderr.count("saved connections a second") == 2


@pytest.mark.parametrize("arguments, message", [
    ([], "1 or 2 builds"), (["/nonexistent"], "/nonexistent/flowring does not exist"),
    ([EXECUTABLE.parent, "--only=T99"], "--only selects none"),
])
def test_invalid_argument_is_named(arguments, message):
    result = run_compare(*arguments)
    assert result.returncode == 1 and message in result.stderr

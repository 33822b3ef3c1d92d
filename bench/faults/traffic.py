"""Runs `flowring generate` in the background, and audits the cluster when it ends."""

import json
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .convergence import find_imbalance, find_leaks, list_nonzero_fields, wait_for_convergence
from .deployment import HANG_TIMEOUT_S, CheckError, Deployment, JsonObject, wait_until_empty
from .history import History, parse_history
from .history_checker import HistoryChecker, Violation

IDLE_TIMEOUT_SETTINGS = [f"{state}_timeout_ms" for state in (
    "tcp_half_open", "tcp_established", "tcp_half_closed", "tcp_closed", "udp_unreplied",
    "udp_replied", "dns")]
FAILURE_FIELDS = (
    "wrong_verdict_count", "lost_connection_count", "unanswered_packet_count",
    "refused_saved_packet_count", "refused_connection_count", "aborted",
)
DAY_MS = 86_400_000
# The promised time from a record's expiry to its deletion.
MAX_SWEEP_DURATION_S = 10


@dataclass(frozen=True)
class Traffic:
    process: subprocess.Popen[str]
    log_path: Path
    history_path: Path

    def check_running(self) -> None:
        if self.process.poll() is not None:
            raise CheckError(f"generate has exited: {self.log_path.read_text()[-2000:]}")

    def finish_load(self) -> JsonObject:
        """Returns the generator's report, after it has probed every connection."""
        self.check_running()
        self.process.send_signal(signal.SIGINT)
        output, _ = self.process.communicate(timeout=HANG_TIMEOUT_S)
        if not output:
            raise CheckError(f"generate printed no report: {self.log_path.read_text()[-2000:]}")
        return dict(json.loads(output))


@contextmanager
def start_traffic(deployment: Deployment, arguments: Sequence[str],
                  history_sample: int | None) -> Iterator[Traffic]:
    """Enters once the connections are open. The history has one connection in `history_sample`."""
    host = deployment.client_host
    log_path, history_path = host.directory / "logs/generate.log", host.directory / "history.tsv"
    command = host.build_command("generate", "--json", *arguments)
    if history_sample:
        command += [f"--history={history_path}", f"--history-sample={history_sample}"]
    with log_path.open("w") as log, subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=log, text=True) as process:
        try:
            traffic = Traffic(process, log_path, history_path)
            while "measuring" not in log_path.read_text():
                traffic.check_running()
                time.sleep(0.03)
            yield traffic
        finally:
            process.kill()


def check_admission(deployment: Deployment) -> None:
    """Opens and uses connections on all cards through a new client. None may be refused."""
    report = deployment.client_host.run_json(
        "generate", "--connections=500", "--packet-rate=2k", "--duration=0.2", "--workers=1")
    if problems := list_nonzero_fields(report, *FAILURE_FIELDS):
        raise CheckError(f"new connections failed: {', '.join(problems)}")


@dataclass(frozen=True)
class Audit:
    report: JsonObject
    status: JsonObject
    history: History
    violations: list[Violation]

    def summarize_violations(
            self, is_tolerated: Callable[[Violation], bool] = lambda _: False) -> list[str]:
        violations = [violation for violation in self.violations if not is_tolerated(violation)]
        counts = Counter(violation.anomaly for violation in violations)
        examples = {violation.anomaly: violation for violation in reversed(violations)}
        return [f"{count} times, {examples[anomaly]}" for anomaly, count in counts.items()]

    def find_problems(self) -> list[str]:
        """Returns what must not happen while at most one fault is present at a time."""
        return (self.summarize_violations() + list_nonzero_fields(self.report, *FAILURE_FIELDS)
                + list_nonzero_fields(self.status, "lost_partition_count")
                + find_imbalance(self.status))


def audit_cluster(deployment: Deployment, traffic: Traffic) -> Audit:
    """Ends the load and disables expiry. Raises CheckError unless the cluster converges, with no
    leaked copy. The idle timeouts must not have changed since the load started."""
    wait_for_convergence(deployment)
    report = traffic.finish_load()
    settings = deployment.client_host.run_json("settings", "show")
    deployment.set_settings(**dict.fromkeys(IDLE_TIMEOUT_SETTINGS, DAY_MS))
    # No record expires from now on. The status has the counts of each card's last heartbeat.
    sweep_deadline = (time.monotonic() + MAX_SWEEP_DURATION_S
                      + settings["heartbeat_interval_ms"] / 1000)
    status: JsonObject = {}

    def find_current_leaks() -> list[str]:
        status.update(deployment.get_status())
        return find_leaks(status)

    wait_until_empty(find_current_leaks)
    lines = deployment.client_host.run_command("conntrack", "-L", "--json").splitlines()
    listing_time_ns = time.monotonic_ns()
    # A record that had already expired is not listed, but counts until the sweep deletes it.
    is_overdue = False
    while len(lines) < status["connection_count"] and not is_overdue:
        time.sleep(0.1)
        is_overdue = time.monotonic() >= sweep_deadline
        wait_until_empty(find_current_leaks)
    if len(lines) != status["connection_count"]:
        raise CheckError(f"{len(lines)} records, but connection_count={status['connection_count']}")
    with traffic.history_path.open() as history_file:
        history = parse_history(history_file)
    if not history:
        raise CheckError(f"{traffic.history_path} has no packet")
    checker = HistoryChecker(history, settings)
    violations = checker.check_packets()
    violations += checker.check_listing(map(json.loads, lines), listing_time_ns)
    return Audit(report, status, history, violations)

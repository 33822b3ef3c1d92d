"""Samples the progress and the scheduler's counters of a cluster's processes in the background."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from faults.deployment import Deployment

SAMPLE_INTERVAL_S = 0.1
STATUS_FIELDS = ("packet_count", "busy_seconds", "owned_record_count", "copied_record_count")


@dataclass(frozen=True)
class ProcessSample:
    time_s: float
    # Has cpu_s, run_queue_s and disk_byte_count, and the STATUS_FIELDS that the role has.
    values: dict[str, float]


def read_kernel_counters(pid: int) -> dict[str, float]:
    cpu_ns, run_queue_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    io_counts = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return {"cpu_s": cpu_ns / 1e9, "run_queue_s": run_queue_ns / 1e9,
            "disk_byte_count": int(io_counts["read_bytes"]) + int(io_counts["write_bytes"])}


def list_child_pids(pid: int) -> list[int]:
    return [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/stat")
            if read_parent_pid(path) == pid]


def read_parent_pid(stat_path: Path) -> int | None:
    with suppress(FileNotFoundError, ProcessLookupError):
        return int(stat_path.read_text().rpartition(")")[2].split()[1])
    return None


class ProcessSampler:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._is_stopped = threading.Event()
        self.worker_pids: list[int] = []
        # By role and pid.
        self.samples: dict[str, dict[int, list[ProcessSample]]] = {
            "service": {}, "interface": {}, "worker": {}}

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        with ThreadPoolExecutor() as executor:
            result = executor.submit(self._record_samples)
            try:
                yield
            finally:
                self._is_stopped.set()
            result.result()

    def _record_samples(self) -> None:
        while not self._is_stopped.wait(-time.monotonic() % SAMPLE_INTERVAL_S):
            status = self._deployment.get_status()
            for role in ("service", "interface"):
                for card in status[f"{role}_cards"]:
                    if card["fresh"]:
                        self._add_sample(role, card["pid"], {
                            field: card[field] for field in STATUS_FIELDS if field in card})
            for pid in self.worker_pids:
                self._add_sample("worker", pid, {})

    def _add_sample(self, role: str, pid: int, values: dict[str, float]) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):  # The process has exited.
            sample = ProcessSample(time.monotonic(), values | read_kernel_counters(pid))
            self.samples[role].setdefault(pid, []).append(sample)

    def select_samples(self, role: str, start_s: float,
                       end_s: float) -> dict[int, list[ProcessSample]]:
        """Omits the processes that have fewer than two samples in the interval."""
        selection = {
            pid: [sample for sample in samples if start_s <= sample.time_s <= end_s]
            for pid, samples in self.samples[role].items()}
        return {pid: samples for pid, samples in selection.items() if len(samples) > 1}


def compute_increase(samples: list[ProcessSample], field: str) -> float:
    return samples[-1].values[field] - samples[0].values[field]


def compute_rate(samples: list[ProcessSample], field: str) -> float:
    return compute_increase(samples, field) / (samples[-1].time_s - samples[0].time_s)

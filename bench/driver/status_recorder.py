"""Samples a cluster's status during a measurement, and derives the balance of its cards."""

import json
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .local_cluster import LocalCluster

SAMPLE_INTERVAL_S = 1.0

# Runs during the measured interval, and receives its duration in seconds.
Fault = Callable[[LocalCluster, float], None]


def fetch_status(cluster: LocalCluster) -> dict[str, Any]:
    return dict(json.loads(cluster.run_command("status", "--json")))


def count_suspicions(cluster: LocalCluster) -> int:
    """Reads the log, because a suspicion can begin and end between two samples."""
    return sum(path.read_text().count(" is suspected: ")
               for path in cluster.directory.glob("logs/controller*.log"))


def compute_excess(values: Sequence[float]) -> float:
    return max(values) / statistics.mean(values) - 1 if any(values) else 0


class StatusRecorder:
    """Samples the cluster's status during the measured interval, while a fault runs."""

    def __init__(self, fault: Fault = lambda *_: None):
        self.fault = fault
        # By the time since the start of the interval, in seconds.
        self.samples: dict[float, dict[str, Any]] = {}
        self.suspicion_count = 0

    def record_samples(self, cluster: LocalCluster, duration_s: float) -> None:
        start_time = time.monotonic()
        initial_suspicion_count = count_suspicions(cluster)
        with ThreadPoolExecutor() as executor:
            fault_result = executor.submit(self.fault, cluster, duration_s)
            while (elapsed_s := time.monotonic() - start_time) < duration_s - 0.1:
                self.samples[elapsed_s] = fetch_status(cluster)
                time.sleep((start_time - time.monotonic()) % SAMPLE_INTERVAL_S)
            fault_result.result()
        self.suspicion_count = count_suspicions(cluster) - initial_suspicion_count

    def get_active_cards(self, time_s: float) -> dict[int, dict[str, Any]]:
        status = self.samples[min(self.samples, key=lambda sample_s: abs(sample_s - time_s))]
        return {card["pid"]: card for card in status["service_cards"] if card["state"] == "active"}

    def list_increases(self, field: str, start_s: float, end_s: float) -> list[float]:
        """Omits the cards that were not active, in one process, at both times."""
        start = self.get_active_cards(start_s)
        return [card[field] - start[pid][field]
                for pid, card in self.get_active_cards(end_s).items() if pid in start]

    def compute_rate_excess(self, field: str, start_s: float, end_s: float) -> float:
        """Returns how far the largest increase of a service card's `field` is above the mean."""
        return compute_excess(self.list_increases(field, start_s, end_s))

    def compute_record_excess(self, start_s: float, end_s: float) -> float:
        """Returns how far any card's owned or held records were above the mean in any sample."""
        excesses = (
            compute_excess([card["owned_record_count"] + factor * card["replica_record_count"]
                            for card in self.get_active_cards(time_s).values()])
            for time_s in self.samples if start_s <= time_s <= end_s for factor in (0, 1))
        return max(excesses, default=0)

    def print_balance(self, start_s: float, end_s: float) -> None:
        print(f"  above the mean from {start_s:.0f} to {end_s:.0f} s: "
              f"busy time {self.compute_rate_excess('busy_seconds', start_s, end_s):.1%}, "
              f"packets {self.compute_rate_excess('packet_count', start_s, end_s):.1%}, "
              f"records {self.compute_record_excess(start_s, end_s):.1%}")

    def find_last_ring_change_s(self) -> float:
        final_version = self.samples[max(self.samples)]["ring_version"]
        return min(time_s for time_s, status in self.samples.items()
                   if status["ring_version"] == final_version)

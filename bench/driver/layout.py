"""The cluster sizes of the targets, and their scaling to a smaller machine."""

import os
import re
from dataclasses import dataclass
from pathlib import Path

REFERENCE_CORE_COUNT = 32
# The chassis's interface cards start on six cores, and its generator has five.
CHASSIS_INGRESS_CORE_COUNT = 11
# New connections a second in the chassis and the embedded layout.
CONNECTION_RATE = 2e6
# With N service cards, `flowring up` requires up to N / (N - 1) times as much.
BYTES_PER_CONNECTION = 200
# It also requires up to these, whatever the capacity.
BYTES_PER_CARD = 70e6
BYTES_PER_HOST = 420e6


@dataclass(frozen=True)
class Layout:
    service_card_count: int
    interface_card_count: int
    connection_count: int
    capacity: int

    @property
    def card_count(self) -> int:
        return self.service_card_count + self.interface_card_count

    @property
    def required_memory_bytes(self) -> float:
        return (self.capacity * BYTES_PER_CONNECTION * self.service_card_count
                / (self.service_card_count - 1)
                + self.card_count * BYTES_PER_CARD + BYTES_PER_HOST)

    def scale_by(self, factor: float) -> "Layout":
        return Layout(
            service_card_count=max(3, round(self.service_card_count * factor)),
            interface_card_count=max(2, round(self.interface_card_count * factor)),
            connection_count=round(self.connection_count * factor),
            capacity=round(self.capacity * factor),
        )


CHASSIS = Layout(48, 12, 150_000_000, 350_000_000)
DEDICATED = Layout(16, 12, 50_000_000, 120_000_000)
DEDICATED_LARGE = Layout(16, 12, 50_000_000, 350_000_000)
# Its interface cards are the generator's workers.
EMBEDDED = Layout(16, 14, 150_000_000, 320_000_000)
# The split with the highest peak, and the same with a table that fills 128 GiB.
BALANCED_EMBEDDED = Layout(21, 9, 150_000_000, 320_000_000)
LARGE_EMBEDDED = Layout(21, 9, 490_000_000, 530_000_000)
UDP = Layout(8, 4, 25_000_000, 60_000_000)


def get_available_cpus() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def list_client_cpu_arguments(layout: Layout) -> list[str]:
    """Returns the arguments of `flowring up` that give the generator the controller's core too."""
    cpus = get_available_cpus()
    if len(cpus) != REFERENCE_CORE_COUNT or layout.card_count != DEDICATED.card_count:
        return []
    return [f"--client-cpus={','.join(map(str, cpus[layout.card_count:]))}"]


def list_embedded_cpus(layout: Layout, worker_count: int) -> list[int]:
    """Returns a CPU for each worker that steers. A `worker_count` of 0 selects the default."""
    cpus = get_available_cpus()
    default_count = (layout.interface_card_count if layout.card_count <= len(cpus)
                     else max(1, len(cpus) * CHASSIS_INGRESS_CORE_COUNT // REFERENCE_CORE_COUNT))
    return cpus[-(worker_count or default_count):]


def get_scale_factor(layout: Layout) -> float:
    """Returns the fraction of `layout` that this machine's cores and available memory allow."""
    memory_kib = int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0])
    factor = min(1.0, len(get_available_cpus()) / REFERENCE_CORE_COUNT)
    while layout.scale_by(factor).required_memory_bytes > memory_kib * 1024:
        factor *= 0.98
    return factor

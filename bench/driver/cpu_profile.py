"""Samples every CPU with perf, and attributes each process's time to a kind of code."""

import re
import signal
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

SAMPLE_FREQUENCY_HZ = 199
KERNEL_ADDRESS_PREFIX = "ffff"
# The duty cycle and the transport, whose time includes the polls that find no message.
LINK_SYMBOL_PATTERN = re.compile(
    r"::(SharedMemory|Udp|Relay|Reliable|Link::|LinkPoller|Queue[PRW]|DataReader|"
    r"Transport|NodeStatus|DutyCycle|IdleStrategy|Clock::now|read_network_links)|"
    r"clock_gettime|sched_yield")
CODE_KINDS = ("computing", "links", "kernel")


@dataclass(frozen=True)
class CpuSample:
    time_s: float
    code_kind: str
    symbol: str


def classify_code(address: str, symbol: str) -> str:
    if address.startswith(KERNEL_ADDRESS_PREFIX):
        return "kernel"
    return "links" if LINK_SYMBOL_PATTERN.search(symbol) else "computing"


@contextmanager
def record_profile(path: Path) -> Iterator[None]:
    """The samples have the times of time.monotonic()."""
    with subprocess.Popen(["perf", "record", "--quiet", "--all-cpus", "--event=cpu-clock",
                           f"--freq={SAMPLE_FREQUENCY_HZ}", "--clockid=monotonic",
                           "--no-buildid", f"--output={path}"]) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)


class CpuProfile:
    """Has the samples of each process's polling thread, whose id is the pid."""

    def __init__(self, path: Path) -> None:
        self._samples_by_thread: dict[int, list[CpuSample]] = defaultdict(list)
        output = subprocess.run(["perf", "script", f"--input={path}", "--fields=tid,time,ip,sym"],
                                stdout=subprocess.PIPE, text=True, check=True).stdout
        for thread_id, time_s, address, symbol in re.findall(
                r"^ *(\d+) +([\d.]+): +(\w+) (.*)$", output, re.MULTILINE):
            self._samples_by_thread[int(thread_id)].append(
                CpuSample(float(time_s), classify_code(address, symbol), symbol))

    def list_samples(self, pids: list[int], start_s: float, end_s: float) -> list[CpuSample]:
        return [sample for pid in pids for sample in self._samples_by_thread[pid]
                if start_s <= sample.time_s < end_s]

    def compute_fractions(self, pids: list[int], start_s: float, end_s: float) -> list[float]:
        """Returns the fraction of the processes' CPU time in each of CODE_KINDS."""
        counts = Counter(sample.code_kind for sample in self.list_samples(pids, start_s, end_s))
        return [counts[kind] / max(1, counts.total()) for kind in CODE_KINDS]

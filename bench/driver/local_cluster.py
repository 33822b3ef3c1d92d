"""Runs the commands of a temporary cluster."""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .layout import Layout

# flowring generate prints its report with these exit codes.
REPORT_EXIT_CODES = (0, 3, 4)


class BenchmarkError(Exception):
    """A peer has failed, or a flowring command, which has printed the cause on standard error."""


def read_generator_report(command: Sequence[str],
                          line_handlers: dict[str, Callable[[], object]]) -> str:
    """Calls a handler when the generator prints its line on standard error."""
    with tempfile.TemporaryFile("w+") as report_file, subprocess.Popen(
            command, stdout=report_file, stderr=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stderr or ():
                sys.stderr.write(line)
                line_handlers.get(line.strip(), lambda: None)()
            if process.wait() not in REPORT_EXIT_CODES:
                raise BenchmarkError(f"the generator exited with code {process.returncode}")
        finally:
            process.kill()
        report_file.seek(0)
        return report_file.read()


@dataclass(frozen=True)
class LocalCluster:
    executable: Path
    directory: Path

    def run_command(self, *arguments: str) -> str:
        """Returns the standard output of `flowring ARGUMENTS`."""
        process = subprocess.run(
            [str(self.executable), "--directory", str(self.directory), *arguments],
            stdout=subprocess.PIPE, text=True, check=False)
        if process.returncode != 0:
            raise BenchmarkError(
                f"flowring {' '.join(arguments)} exited with code {process.returncode}")
        return process.stdout

    def wait_for_constant_memory(self) -> None:
        """Returns once the cards' resident memory grows by less than 0.2% in a second."""
        previous_bytes = 0
        while True:
            status = json.loads(self.run_command("status", "--json"))
            resident_bytes = sum(card.get("resident_bytes", 0) for card in status["service_cards"])
            if resident_bytes < 1.002 * previous_bytes:
                return
            previous_bytes = resident_bytes
            time.sleep(1)

    def run_generator(self, handle_measurement_start: Callable[[], object], *arguments: str) -> str:
        """Returns the JSON report of `flowring generate ARGUMENTS`."""
        command = [str(self.executable), "--directory", str(self.directory), "generate", "--json"]
        return read_generator_report([*command, *arguments],
                                     {"measuring": handle_measurement_start})


@contextmanager
def start_cluster(executable: Path, layout: Layout,
                  up_arguments: Sequence[str]) -> Iterator[LocalCluster]:
    """Stops the cluster and deletes its directory on leaving the context, by an error too."""
    with tempfile.TemporaryDirectory(prefix="flowring-bench-") as directory:
        cluster = LocalCluster(executable, Path(directory))
        try:
            cluster.run_command(
                "up", "--no-restart", f"--service-cards={layout.service_card_count}",
                f"--interface-cards={layout.interface_card_count}",
                f"--capacity={layout.capacity}", *up_arguments)
            yield cluster
        finally:
            cluster.run_command("down")

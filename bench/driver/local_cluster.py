"""Runs the commands of a temporary cluster."""

import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .layout import Layout


class BenchmarkError(Exception):
    """A flowring command has failed. It has printed the cause on standard error."""


@dataclass(frozen=True)
class LocalCluster:
    executable: Path
    directory: Path

    def run_command(self, *arguments: str, accepted_exit_codes: Sequence[int] = (0,)) -> str:
        """Returns the standard output of `flowring ARGUMENTS`."""
        process = subprocess.run(
            [str(self.executable), "--directory", str(self.directory), *arguments],
            stdout=subprocess.PIPE, text=True, check=False)
        if process.returncode not in accepted_exit_codes:
            raise BenchmarkError(
                f"flowring {' '.join(arguments)} exited with code {process.returncode}")
        return process.stdout


@contextmanager
def start_cluster(executable: Path, layout: Layout,
                  up_arguments: Sequence[str]) -> Iterator[LocalCluster]:
    """Stops the cluster and deletes its directory on leaving the context, by an error too."""
    with tempfile.TemporaryDirectory(prefix="flowring-bench-") as directory:
        cluster = LocalCluster(executable, Path(directory))
        try:
            cluster.run_command(
                "up", f"--service-cards={layout.service_card_count}",
                f"--interface-cards={layout.interface_card_count}",
                f"--capacity={layout.capacity}", *up_arguments)
            yield cluster
        finally:
            cluster.run_command("down")

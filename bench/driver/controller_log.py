"""Waits for events in the controllers' logs.

Polling `flowring status` instead would take half a core from the cards under measurement.
"""

import re
import time
from collections import deque

from faults.deployment import HANG_TIMEOUT_S, CheckError, Deployment

POLL_INTERVAL_S = 0.01


class ControllerLog:
    """Reads the log of the first controller. Every controller logs each change of the cluster."""

    def __init__(self, deployment: Deployment) -> None:
        controller = deployment.list_processes("controller")[0]
        self._path = controller.host.directory / f"logs/{controller}.log"
        self._offset = 0
        self._lines: deque[str] = deque()
        self._expected_lines: set[str] = set()

    def skip_existing_lines(self) -> None:
        self._read_new_lines()
        self._lines.clear()

    def wait_for_line(self, pattern: str) -> None:
        """Consumes the lines up to the first one that contains the regular expression."""
        deadline = time.monotonic() + HANG_TIMEOUT_S
        while time.monotonic() < deadline:
            self._read_new_lines()
            while self._lines:
                if re.search(pattern, line := self._lines.popleft()):
                    self._expected_lines.add(line)
                    return
            time.sleep(POLL_INTERVAL_S)
        raise CheckError(f"{self._path} has no new line with {pattern=} after {HANG_TIMEOUT_S} s")

    def find_unexpected_lines(self, text: str) -> list[str]:
        """Returns the lines of the whole log that contain `text` and have ended no wait."""
        return [line for line in self._path.read_text().splitlines()
                if text in line and line not in self._expected_lines]

    def _read_new_lines(self) -> None:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            for line in file.read().split(b"\n")[:-1]:
                self._offset += len(line) + 1
                self._lines.append(line.decode())

"""Faults under load in a cluster of a user without privileges, and with the usual limits."""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from cluster import EXECUTABLE
from fault_scenario import TRANSPORTS, run_scenario
from faults.convergence import wait_for_failover
from faults.history_checker import Anomaly
from faults.injection import PROCESS_FAULTS, crash_processes, pause_processes
from test_single_faults import fail_each_role


@pytest.fixture
def user_executable():
    """Yields a script that runs flowring as such a user, who owns the script's directory."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        prefix = "prlimit --nofile=1024:4096 --nice=0 --rtprio=0"
        if os.geteuid() == 0:
            prefix += " setpriv --reuid=nobody --regid=nogroup --clear-groups"
            shutil.chown(directory, "nobody")
        executable = shutil.copy(EXECUTABLE, directory)  # The checkout may be private.
        script = directory / "run"
        script.write_text(f'#!/bin/sh\ncd /\nexec {prefix} "{executable}" "$@"\n')
        script.chmod(0o755)
        yield script


@pytest.mark.parametrize("fault_name, transport", zip(PROCESS_FAULTS, TRANSPORTS))
def test_process_fault_of_an_ordinary_user(user_executable, fault_name, transport):
    with run_scenario(user_executable.parent, executable=user_executable,
                      transport=transport) as deployment:
        assert Path(f"/proc/{deployment.get_leader().get_pid()}").stat().st_uid != 0
        fail_each_role(deployment, "sqlite", fault_name)


def test_failover_that_outlasts_the_default_hold_time_loses_nothing(user_executable):
    def check_audit(audit):
        assert audit.status["lost_partition_count"] == 0
        assert Anomaly.TIMEOUT in {violation.anomaly for violation in audit.violations}
        assert audit.summarize_violations(
            lambda violation: violation.anomaly in (Anomaly.TIMEOUT, Anomaly.REFUSAL)) == []

    with run_scenario(user_executable.parent, check_audit, executable=user_executable,
                      settings={"max_hold_ms": 1000}) as deployment:
        card = deployment.list_processes("service-card")[0]
        with contextlib.ExitStack() as faults:
            with pause_processes(deployment, [deployment.get_leader()]):
                faults.enter_context(crash_processes(deployment, [card]))
                time.sleep(3)
            wait_for_failover(deployment, [card])

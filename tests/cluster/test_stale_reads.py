"""A leader without its store may have been replaced, so commands do not print its values."""

import os
import signal

from cluster import COMMAND_TIMEOUT_S


def test_show_commands_need_the_confirmation_of_the_store(start_cluster):
    cluster = start_cluster("--capacity", "100k", "--metadata-store", "etcd")
    pids = [pid for name, pid in cluster.get_pids().items() if name.startswith("etcd")]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for process in [cluster.start(command, "show") for command in ("policy", "settings")]:
        output, errors = process.communicate(timeout=COMMAND_TIMEOUT_S)
        assert (process.returncode, output) == (1, "")
        assert "may be outdated" in errors

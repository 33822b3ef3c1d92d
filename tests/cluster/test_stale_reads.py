"""A leader without its store may have been replaced, so commands that print its values fail."""

import os
import signal

from cluster import COMMAND_TIMEOUT_S


def test_show_commands_need_the_confirmation_of_the_store(start_cluster):
    cluster = start_cluster("--capacity", "100k", "--metadata-store", "etcd")
    expected_outputs = {name: cluster.run(name, "show").stdout for name in ("policy", "settings")}
    pids = [pid for name, pid in cluster.get_pids().items() if name.startswith("etcd")]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for name, process in [(name, cluster.start(name, "show")) for name in expected_outputs]:
        output, errors = process.communicate(timeout=COMMAND_TIMEOUT_S)
        assert (process.returncode, output) == (1, expected_outputs[name])
        assert "may be outdated" in errors
        assert "the output is unconfirmed" in errors

"""Containers that share a cluster directory."""

import os
import signal

import pytest

from cluster import Cluster, is_process_running, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace requires root")
CONTAINER_PREFIX = ("unshare", "--pid", "--fork", "--mount-proc")


@pytest.mark.parametrize("prefix", [
    CONTAINER_PREFIX, (*CONTAINER_PREFIX, "--net"), ("unshare", "--pid", "--fork")])
def test_command_from_another_pid_namespace_changes_nothing(cluster, prefix):
    pids = cluster.get_pids()
    container = Cluster(cluster.directory, prefix)
    for command in ("down", "down --no-wait", "up --no-restart --capacity 100k", "card add",
                    "card restart 1", "card remove 1", "restart --crashed", "restart --rolling"):
        assert "PID namespace" in container.run_failing(*command.split()), command
    assert cluster.get_pids() == pids
    assert all(map(is_process_running, pids.values()))
    assert {member["state"] for member in cluster.get_members()} == {"active"}


@pytest.mark.parametrize("survivor", ["service-card-2", "etcd-1"])
def test_any_one_process_keeps_the_directory_until_it_exits(start_cluster, survivor):
    cluster = start_cluster("--metadata-store", "etcd")
    container = Cluster(cluster.directory, CONTAINER_PREFIX)
    container.run("status")
    pids = cluster.get_pids()
    survivor_pid = pids.pop(survivor)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids.values())))
    assert "PID namespace" in container.run_failing("down", "--no-wait")
    os.kill(survivor_pid, signal.SIGKILL)
    wait_until(lambda: container.run("down", "--no-wait", check=False).returncode == 0)


def test_restarted_container_starts(create_cluster):
    cluster = create_cluster()
    # The exit of `up` ends the container, which kills the processes and leaves their files.
    for _ in range(2):
        Cluster(cluster.directory, CONTAINER_PREFIX).run_up()
        assert cluster.get_pids()

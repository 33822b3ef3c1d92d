import contextlib
import itertools
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster
from dashboard_page import start_browser


def pytest_addoption(parser):
    parser.addoption(
        "--conformance-directory", type=Path, help="captures with the Linux kernel's verdicts"
    )
    parser.addoption(
        "--old-executable", type=Path, help="the flowring from which a running transfer is upgraded"
    )


def delete_unless_failed(directory, session):
    """Yields `directory`, and then deletes it unless a test has failed meanwhile."""
    failure_count = session.testsfailed
    yield directory
    if session.testsfailed == failure_count:
        shutil.rmtree(directory)


@pytest.fixture
def tmp_path(tmp_path, request):
    """pytest would keep three runs, and each etcd member preallocates over 100 MB."""
    yield from delete_unless_failed(tmp_path, request.session)


@pytest.fixture(scope="session", autouse=True)
def base_directory(tmp_path_factory, request):
    """Also holds the directories of the fixtures that several tests share."""
    yield from delete_unless_failed(tmp_path_factory.getbasetemp(), request.session)


@pytest.fixture
def create_cluster(tmp_path):
    """Returns a function that creates a Cluster, not yet started, which the test's end stops."""
    indexes = itertools.count(1)
    with contextlib.ExitStack() as cleanup:

        def create(command_prefix=()):
            cluster = Cluster(tmp_path / f"cluster {next(indexes)}", command_prefix)
            cleanup.callback(cluster.close)
            # pytest shows this output if the test fails.
            cleanup.callback(lambda: print(cluster.read_logs("controller")[-4000:]))
            return cluster

        yield create


@pytest.fixture
def start_cluster(create_cluster):
    """Returns a function that takes the arguments of `up` and returns a running Cluster."""

    def start(*arguments):
        cluster = create_cluster()
        cluster.run_up(*arguments)
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def namespace_prefix():
    """Returns the command prefix of a private network namespace that has 192.0.2.1 and .2."""
    script = (
        "ip link set lo up && ip address add 192.0.2.1 dev lo && "
        "ip address add 192.0.2.2 dev lo && echo ready && exec cat"
    )
    command = ["unshare", "--map-root-user", "--net", "sh", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("this user cannot create a network namespace")
        yield "nsenter", "--target", holder.pid, "--user", "--net", "--preserve-credentials"


@pytest.fixture
def browser():
    with start_browser() as driver:
        yield driver

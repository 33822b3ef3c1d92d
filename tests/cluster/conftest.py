import contextlib
import itertools
from pathlib import Path

import pytest

from cluster import Cluster


def pytest_addoption(parser):
    parser.addoption(
        "--conformance-directory", type=Path, help="captures with the Linux kernel's verdicts"
    )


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

"""An operator's drain is not mistaken for that of an earlier, interrupted restart."""

import pytest


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--service-cards", 3, "--interface-cards", 3, "--capacity", "100k")


def is_drain_kept(cluster, operator_host):
    # What an interrupted `card restart 5` leaves behind.
    cluster.run("card", "drain", 5)
    (cluster.directory / "processes/interface-card-5.restarting").touch()
    operator_host.run("card", "resume", 5)
    operator_host.run("card", "drain", 5)
    cluster.run("restart", "--rolling")
    card = cluster.get_member(5)
    return card["draining"] and card["drained_by_operator"]


def test_rolling_restart_keeps_a_later_local_drain(cluster):
    assert is_drain_kept(cluster, cluster)


def test_rolling_restart_keeps_a_later_remote_drain(cluster, create_cluster):
    host = create_cluster()
    host.run(*cluster.get_join_arguments(), "--host", "host2", "--service-cards", 0,
             "--interface-cards", 1)
    assert is_drain_kept(cluster, host)

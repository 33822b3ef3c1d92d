"""A corrupt metadata store counts as one that lost data."""

import contextlib
import os
import signal
import sqlite3

import pytest

from cluster import is_process_running, wait_until

PAGE_BYTES = 4096
CORRUPTIONS = {
    "policy_bit": lambda data: data.replace(b"{ 23, 445 }", b"{ 23, 444 }"),
    "schema_bit": lambda data: data.replace(b") last_index", b") last_indey"),
    "header": lambda data: bytes(100) + data[100:],
    "page": lambda data: data[:PAGE_BYTES] + bytes(PAGE_BYTES) + data[2 * PAGE_BYTES :],
}


def corrupt_database(cluster, name):
    """Returns the new content."""
    path = cluster.directory / "metadata.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    data = CORRUPTIONS[name](path.read_bytes())
    assert data != path.read_bytes()
    path.write_bytes(data)
    return data


@pytest.mark.parametrize("name", CORRUPTIONS)
def test_running_cards_restore_a_corrupt_store(start_cluster, name):
    cluster = start_cluster("--capacity", "100k")
    cluster.run("settings", "set", "udp_replied_timeout_ms=700000")
    policy_text = cluster.run("policy", "show").stdout
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid))
    corrupt_database(cluster, name)

    cluster.run("restart", "--crashed", timeout=60)
    assert cluster.run("policy", "show").stdout == policy_text
    cluster.run("card", "add")
    assert (cluster.directory / "metadata.db.corrupt").exists()

    cluster.run("down")
    cluster.run_up("--capacity", "100k")
    assert cluster.run("policy", "show").stdout == policy_text
    assert cluster.run_json("settings", "show")["udp_replied_timeout_ms"] == 700000


def test_stopped_cluster_does_not_start_from_a_corrupt_store(start_cluster):
    cluster = start_cluster("--capacity", "100k")
    cluster.run("down")
    data = corrupt_database(cluster, "policy_bit")
    result = cluster.run(
        "up", "--service-cards", 3, "--interface-cards", 1, "--capacity", "100k", check=False
    )
    assert result.returncode == 1
    assert "from a backup, or delete it" in result.stderr
    assert (cluster.directory / "metadata.db").read_bytes() == data

    (cluster.directory / "metadata.db").unlink()
    cluster.run_up("--capacity", "100k")

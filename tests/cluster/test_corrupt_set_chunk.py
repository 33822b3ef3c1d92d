"""The leader rewrites a set chunk that is corrupt in the store."""

import contextlib
import os
import signal
import sqlite3

from cluster import is_process_running, wait_until
from test_large_sets import write_policy


def test_running_cards_restore_corrupt_set_chunks(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "100k", "--policy", write_policy(tmp_path, 300_000))
    policy_text = cluster.run("policy", "show").stdout
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid))

    def run_statement(statement):
        path = cluster.directory / "metadata.db"
        with contextlib.closing(sqlite3.connect(path, timeout=60)) as database, database:
            return database.execute(statement).fetchall()

    query = "SELECT key, bytes FROM set_chunks ORDER BY key"
    chunks = run_statement(query)
    assert chunks
    run_statement("UPDATE set_chunks SET bytes = zeroblob(length(bytes))")
    cluster.run("restart", "--crashed")
    wait_until(lambda: run_statement(query) == chunks)

    cluster.run("down")
    cluster.run_up("--capacity", "100k")
    assert cluster.run("policy", "show").stdout == policy_text

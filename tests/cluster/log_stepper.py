"""Lets the SQLite cluster log of a test cluster advance one entry at a time."""

import functools
import runpy
import sqlite3
import subprocess
import tempfile

from cluster import COMMAND_TIMEOUT_S, REPOSITORY_DIRECTORY, wait_until

# In the order of flowring::StepKind.
STEP_KINDS = (
    "assign", "add_replica", "mark_complete", "transfer", "finish_transfer", "remove_replica",
    "repair", "declare_loss", "roll_back",
)


@functools.cache
def load_entry_class():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["protoc", f"--python_out={directory}", "log.proto"], check=True,
                       cwd=REPOSITORY_DIRECTORY / "src/cluster")
        return runpy.run_path(f"{directory}/log_pb2.py")["LogEntry"]


class LogStepper:
    """While the context is entered, a trigger fails each append beyond the permitted index."""

    def __init__(self, directory):
        self._database = sqlite3.connect(
            directory / "metadata.db", timeout=COMMAND_TIMEOUT_S, isolation_level=None)
        self._card_ids = {}

    def __enter__(self):
        self._database.executescript("""
            BEGIN IMMEDIATE;
            CREATE TABLE permitted AS SELECT max(log_index) AS log_index FROM entries;
            CREATE TRIGGER limit_log BEFORE INSERT ON entries
              WHEN NEW.log_index > (SELECT log_index FROM permitted)
              BEGIN SELECT RAISE(ABORT, 'the test has stopped the log'); END;
            COMMIT;""")
        return self

    def __exit__(self, *_exception):
        self._database.execute("DROP TRIGGER limit_log")
        self._database.close()

    def iterate_steps(self):
        """Yields (kind, partitions, card id, new replica's id) from the start of the log.

        No later entry is committed until the steps of the current one have been consumed.
        """
        for index in range(1, 1000):
            self._database.execute("UPDATE permitted SET log_index = max(log_index, ?)", [index])
            rows = wait_until(lambda: self._database.execute(
                "SELECT bytes FROM entries WHERE log_index = ?", [index]).fetchall())
            entry = load_entry_class().FromString(rows[0][0])
            self._card_ids |= {member.node_id: member.card_id for member in entry.updated_members}
            steps = entry.steps
            card_ids = [self._card_ids.get(node_id) for node_id in steps.node_ids]
            for kind, first, count, node, new_replica in zip(
                    steps.kinds, steps.first_partitions, steps.partition_counts, steps.nodes,
                    steps.new_replicas, strict=True):
                yield (STEP_KINDS[kind], range(first, first + count), card_ids[node],
                       card_ids[new_replica])

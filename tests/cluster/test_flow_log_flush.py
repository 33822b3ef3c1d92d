"""Commands that end more connections than the flow log's buffer holds."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import wait_until
from test_address_purge import load_subscribers, run_conntrack
from test_flow_log import SETTINGS, start_exporter, stop_exporter

CONNECTION_COUNT = 300_000
# Each of the four cards has copies of half of the connections, and buffers half of those.
BUFFER_KIB = 6000
OUTPUT_RECORDS_PER_SECOND = 50_000
DENYING_POLICY = """table inet t { chain c { type filter hook forward priority 0;
    tcp dport 443 drop
    ct state established accept
}; }
"""


@pytest.fixture
def cluster(start_cluster):
    settings = {**SETTINGS, "flow_log_buffer_kib": BUFFER_KIB}
    cluster = start_cluster(*(f"--set={name}={value}" for name, value in settings.items()))
    load_subscribers(cluster, range(300), CONNECTION_COUNT // 300)
    return cluster


def count_lines_slowly(stream):
    line_count = 0
    for line_count, _ in enumerate(stream, 1):
        if line_count % 1000 == 0:
            time.sleep(1000 / OUTPUT_RECORDS_PER_SECOND)
    return line_count


def flush_table(cluster, _tmp_path):
    cluster.run("conntrack", "-F")


def purge_addresses(cluster, _tmp_path):
    result = run_conntrack(cluster, "-D --address-file -", "10.0.0.0/8\n2001:db8:2000::/36\n")
    assert result.returncode == 0, result.stderr


def load_denying_policy(cluster, tmp_path):
    (tmp_path / "policy.nft").write_text(DENYING_POLICY)
    cluster.run("policy", "load", tmp_path / "policy.nft")


def wait_until_table_is_empty(cluster):
    wait_until(lambda: cluster.get_status()["connection_count"] == 0)


@pytest.mark.parametrize("end_connections", [flush_table, purge_addresses, load_denying_policy])
def test_slow_exporter_gets_every_record(cluster, tmp_path, end_connections):
    exporter = start_exporter(cluster, "--json", "-")
    with ThreadPoolExecutor() as executor:
        line_count = executor.submit(count_lines_slowly, exporter.stdout)
        try:
            end_connections(cluster, tmp_path)
            wait_until_table_is_empty(cluster)
            wait_until(lambda: cluster.run_json("export", "list")[0]["buffered_record_count"] == 0)
        finally:
            exporter.terminate()

    assert cluster.run_json("export", "list")[0]["lost_record_count"] == 0
    assert line_count.result() == CONNECTION_COUNT


@pytest.mark.parametrize("is_running", [False, True], ids=["absent", "stalled"])
def test_flush_ends_although_the_exporter_takes_no_records(cluster, is_running):
    # Nothing reads its output.
    exporter = start_exporter(cluster, "--json", "-")
    if not is_running:
        stop_exporter(exporter)
    cluster.run("conntrack", "-F")

    wait_until_table_is_empty(cluster)
    assert cluster.run_json("export", "list")[0]["lost_record_count"] > 0

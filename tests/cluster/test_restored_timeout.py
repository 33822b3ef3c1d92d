"""Loaded records under an idle timeout that is lowered and then restored."""

from cluster import wait_until
from test_conntrack_load import build_listing, load_content


def test_loaded_record_follows_a_restored_timeout(start_cluster):
    cluster = start_cluster("--service-cards", 3, "--interface-cards", 1)
    assert load_content(cluster, build_listing(1).encode()).returncode == 0

    def get_remaining_s():
        return int(cluster.run("conntrack", "-L").stdout.split()[2])

    cluster.run("settings", "set", "tcp_established_timeout_ms=600000")
    wait_until(lambda: get_remaining_s() < 599)  # The time falls once the sweep has cut it.
    cluster.run("settings", "set", "tcp_established_timeout_ms=7440000")
    wait_until(lambda: get_remaining_s() > 6000, timeout_s=20)

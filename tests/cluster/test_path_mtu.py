"""Paths that drop large packets. See journal/bug-large-packets-of-the-leader-are-lost.md."""

import contextlib
import time

from fault_scenario import THREE_HOSTS, start_idle_cluster
from faults.deployment import index_members
from faults.injection import crash_processes


def test_failover_ends_although_the_leaders_large_packets_are_lost(tmp_path):
    with start_idle_cluster(tmp_path, **THREE_HOSTS) as deployment:
        first_host = deployment.hosts[0]
        card = next(process for process in deployment.hosts[1].list_processes()
                    if process.role == "service-card")

        def is_repaired():
            status = deployment.get_status()
            return not (index_members(status)[card.id]["reachable"]
                        or status["degraded_partition_count"])

        match = f"iifname eth0 ip saddr {first_host.ip_address} udp length gt 1200"
        # The card restarts only after the filter is gone.
        with contextlib.ExitStack() as restart, deployment.network.drop_packets([match]):
            restart.enter_context(crash_processes(deployment, [card]))
            deadline = time.monotonic() + 5
            while not (has_ended := is_repaired()) and time.monotonic() < deadline:
                time.sleep(0.2)
    assert has_ended, "the repair has not ended"

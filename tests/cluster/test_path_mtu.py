"""Paths that drop large packets. See journal/bugs/links/large-packets-of-the-leader-are-lost.md."""

import contextlib
import time

from fault_scenario import THREE_HOSTS, start_idle_cluster
from faults.deployment import index_members
from faults.injection import crash_processes
from known_issue import check_promise, mark_known_issue


def crash_card_and_await_repair(deployment, length_selector):
    """Returns whether the repair ends while the leader's host's large packets are lost."""
    leader_host = deployment.get_leader().host
    card = next(process for process in deployment.list_processes("service-card")
                if process.host is not leader_host)

    def is_repaired():
        status = leader_host.run_json("status")
        return not (index_members(status)[card.id]["reachable"]
                    or status["degraded_partition_count"])

    match = f"iifname eth0 ip saddr {leader_host.ip_address} {length_selector} gt 1200"
    # The card restarts only after the filter is gone.
    with contextlib.ExitStack() as restart, deployment.network.drop_packets([match]):
        restart.enter_context(crash_processes(deployment, [card]))
        deadline = time.monotonic() + 5
        while not (has_ended := is_repaired()) and time.monotonic() < deadline:
            time.sleep(0.2)
    return has_ended


def test_failover_ends_although_the_leaders_large_packets_are_lost(tmp_path):
    with start_idle_cluster(tmp_path, **THREE_HOSTS) as deployment:
        assert crash_card_and_await_repair(deployment, "udp length"), "the repair has not ended"


@mark_known_issue("etcd's TCP connections keep their segment size", is_deterministic=False)
def test_repair_ends_although_large_packets_to_etcd_are_lost(tmp_path):
    with start_idle_cluster(tmp_path, store="etcd", **THREE_HOSTS) as deployment:
        check_promise(crash_card_and_await_repair(deployment, "meta length"),
                      "the repair has not ended")

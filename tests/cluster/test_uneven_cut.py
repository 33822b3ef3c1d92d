"""A brief cut of the leader's host that ends at a different time for each other host."""

import re

import pytest

from fault_scenario import SETTINGS, THREE_HOSTS, run_scenario
from faults.convergence import wait_for_convergence

SUSPICION_TIMEOUT_S = SETTINGS["suspicion_timeout_ms"] / 1000


@pytest.mark.parametrize("is_one_way", [True, False])
def test_uneven_cut_of_the_leaders_host_fails_over_no_other_host(tmp_path, is_one_way):
    with run_scenario(tmp_path, **THREE_HOSTS) as deployment:
        host = deployment.get_leader().host
        first_peer, last_peer = (peer for peer in deployment.hosts if peer != host)
        # The first peer is back before its probe's deadline, and the last one after it.
        for timeout_count in (0.8, 1, 1.2):
            duration_s = timeout_count * SUSPICION_TIMEOUT_S
            deployment.network.cut_host_unevenly(host.ip_address, is_one_way, {
                first_peer.ip_address: duration_s,
                last_peer.ip_address: duration_s + SUSPICION_TIMEOUT_S})
            wait_for_convergence(deployment)
        log = "".join(path.read_text() for path in tmp_path.glob("*/logs/controller*.log"))
        suspected_ids = set(map(int, re.findall(r"card (\d+) is suspected", log)))
        assert suspected_ids <= {process.id for process in host.list_processes()}

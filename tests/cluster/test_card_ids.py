"""No card id is allocated twice."""

import os
import signal

from cluster import is_process_running, wait_until
from test_admin_api import call_controller


def allocate_ids(cluster, count):
    token = cluster.run("key", "token").stdout.strip()

    def request_ids():
        try:
            body = f'{{"count": {count}}}'
            _, reply = call_controller(cluster, "POST", "/v1/cards/allocate", body, token=token)
            return reply.get("first_id")
        except ConnectionError:
            return None

    return wait_until(request_ids)


def test_id_of_a_removed_card_is_not_reused_after_a_controller_restart(start_cluster):
    cluster = start_cluster("--capacity", "100k")
    cluster.run("card", "add")
    removed_id = max(member["id"] for member in cluster.get_members())
    cluster.run("card", "remove", removed_id)
    cluster.run("card", "restart", cluster.get_leader()["id"])
    assert allocate_ids(cluster, 1) > removed_id


def test_ids_are_not_reused_after_a_controller_crash_before_the_start(create_cluster):
    cluster = create_cluster()
    cluster.run_up(
        "--capacity", "100k", "--total-service-cards", 6, "--no-wait", is_supervised=True
    )
    first_id = allocate_ids(cluster, 3)
    pid = next(pid for name, pid in cluster.get_pids().items() if name.startswith("controller"))
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid))
    assert allocate_ids(cluster, 1) >= first_id + 3

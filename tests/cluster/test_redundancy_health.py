"""`healthy` means that every card answers, and that the next failure would be failed over."""

import os
import signal

from cluster import wait_until


def get_problem_kinds(cluster):
    return {problem["kind"] for problem in cluster.get_status()["health"]["problems"]}


def test_silence_of_most_cards_is_critical(start_cluster):
    cluster = start_cluster("--capacity", "100k")
    pids = [card["pid"] for card in cluster.get_status()["service_cards"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: get_problem_kinds(cluster) >= {"card_down", "repair_blocked"})
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not get_problem_kinds(cluster))


def test_missing_processes_are_reported_after_the_retention(start_cluster):
    cluster = start_cluster(
        "--capacity", "100k", "--service-cards", 3, "--metadata-store", "etcd",
        "--set", "dead_member_retention_ms=100",
    )
    wait_until(lambda: not get_problem_kinds(cluster))
    follower = next(item for item in cluster.get_status()["controllers"] if not item["leader"])
    pids = cluster.get_pids()
    os.kill(pids["etcd-2"], signal.SIGSTOP)
    wait_until(lambda: "store_member_down" in get_problem_kinds(cluster))
    os.kill(pids["etcd-2"], signal.SIGCONT)
    for pid in (follower["pid"], pids["service-card-1"]):
        os.kill(pid, signal.SIGKILL)
    expected_kinds = {"controller_missing", "too_few_service_cards"}
    wait_until(lambda: get_problem_kinds(cluster) == expected_kinds)


def test_dead_supervisor_is_reported(create_cluster):
    cluster = create_cluster()
    cluster.run_up("--capacity", "100k", is_supervised=True)
    assert not get_problem_kinds(cluster)
    # Either of the two would restart the other.
    pids = [cluster.get_pids()[name] for name in ("supervisor", "supervisor-guard")]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    wait_until(lambda: get_problem_kinds(cluster) == {"supervisor_down"})
    cluster.run("restart", "--crashed")
    assert not get_problem_kinds(cluster)

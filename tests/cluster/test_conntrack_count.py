"""Counts and counters while cards do not answer or records move."""

import os
import signal
import time

from cluster import wait_until

RECORD_COUNT = 1000


def is_right(result):
    return result.returncode != 0 or int(result.stdout) >= RECORD_COUNT


def load_records(cluster, tmp_path):
    path = tmp_path / "listing.txt"
    path.write_text("".join(
        f"-A -t 3600 -p tcp -s 100.64.0.1 -d 192.0.2.1 --sport {port} --dport 443"
        " --state ESTABLISHED\n" for port in range(1, RECORD_COUNT + 1)
    ))
    cluster.run("conntrack", "--load-file", path)


def test_count_is_complete_or_fails_while_cards_are_suspected(start_cluster, tmp_path):
    cluster = start_cluster("--service-cards", 4, "--interface-cards", 1)
    load_records(cluster, tmp_path)

    def count_records():
        return cluster.run("conntrack", "-C", check=False)

    wait_until(lambda: count_records().stdout == f"{RECORD_COUNT}\n")
    cards = cluster.get_status()["service_cards"][:2]
    try:
        for card in cards:
            os.kill(card["pid"], signal.SIGSTOP)
        wait_until(lambda: any(
            cluster.get_member(card["id"])["state"] == "suspected" for card in cards))
        # The first results can still include the statistics from before the pause.
        deadline = time.monotonic() + 20
        while is_right(result := count_records()) and time.monotonic() < deadline:
            time.sleep(0.1)
    finally:
        for card in cards:
            os.kill(card["pid"], signal.SIGCONT)
    wait_until(lambda: count_records().stdout == f"{RECORD_COUNT}\n")
    assert is_right(result), f"conntrack -C exited with 0 and printed {result.stdout.strip()}"


def test_count_is_exact_while_cards_join_leave_and_fail(start_cluster, tmp_path):
    cluster = start_cluster("--service-cards", 4, "--interface-cards", 1)
    load_records(cluster, tmp_path)
    for arguments in (("card", "add"), ("card", "remove", 1)):
        command = cluster.start(*arguments)
        while command.poll() is None:
            assert cluster.run("conntrack", "-C").stdout == f"{RECORD_COUNT}\n"
        assert command.returncode == 0
    os.kill(cluster.get_member(2)["pid"], signal.SIGKILL)
    assert cluster.run("conntrack", "-C").stdout == f"{RECORD_COUNT}\n"


def test_status_and_statistics_report_what_they_omit(start_cluster, tmp_path):
    cluster = start_cluster("--service-cards", 4, "--interface-cards", 1)
    load_records(cluster, tmp_path)
    status = cluster.wait_until_balanced()
    assert status["uncounted_partition_count"] == 0
    cards = status["service_cards"][:2]
    try:
        for card in cards:
            os.kill(card["pid"], signal.SIGSTOP)
        wait_until(lambda: all(
            cluster.get_member(card["id"])["state"] == "suspected" for card in cards))
        assert cluster.get_status()["uncounted_partition_count"] > 0
        assert "(incomplete: " in cluster.run("status").stdout
        result = cluster.run("conntrack", "-S", check=False)
        assert result.returncode == 1
        for card in cards:
            assert f"card {card['id']} did not answer" in result.stderr
            assert f"cpu={card['id']} " not in result.stdout
    finally:
        for card in cards:
            os.kill(card["pid"], signal.SIGCONT)

"""`flowring conntrack -C` while cards do not answer."""

import os
import signal
import time

from cluster import wait_until
from known_issue import check_promise, mark_known_issue

RECORD_COUNT = 1000


def is_right(result):
    return result.returncode != 0 or int(result.stdout) >= RECORD_COUNT


@mark_known_issue("the count omits the partitions that have no answering owner")
def test_count_is_complete_or_fails_while_cards_are_suspected(start_cluster, tmp_path):
    cluster = start_cluster("--service-cards", 4, "--interface-cards", 1)
    path = tmp_path / "listing.txt"
    path.write_text("".join(
        f"-A -t 3600 -p tcp -s 100.64.0.1 -d 192.0.2.1 --sport {port} --dport 443"
        " --state ESTABLISHED\n" for port in range(1, RECORD_COUNT + 1)
    ))
    cluster.run("conntrack", "--load-file", path)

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
    check_promise(is_right(result),
                  f"conntrack -C exited with 0 and printed {result.stdout.strip()}")

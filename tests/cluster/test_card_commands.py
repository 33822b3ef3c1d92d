"""card and restart."""

import contextlib
import http.server
import json
import os
import shutil
import signal
import threading
import time

import pytest

from cluster import REPOSITORY_DIRECTORY, Cluster, finish_traffic, is_process_running, wait_until
from mock_tls import enable_cluster_tls


def test_add_and_remove_under_traffic(cluster):
    generator = cluster.start_traffic(4)
    addition = cluster.run_json("card", "add")
    assert addition["moved_record_fraction"] == pytest.approx(1 / 5, rel=0.2)
    assert addition["copied_record_count"] > 0
    assert cluster.get_member(addition["id"])["owned_record_count"] > 0
    pid = cluster.get_member(1)["pid"]
    assert cluster.run_json("card", "remove", 1)["id"] == 1
    assert not is_process_running(pid)
    assert 1 not in [member["id"] for member in cluster.get_members()]
    finish_traffic(generator)


def test_clients_find_replaced_interface_cards(cluster):
    assert len(cluster.run_json("card", "add", "--role", "interface", "--count", 2)["ids"]) == 2
    cluster.run("card", "remove", 5, 6)
    finish_traffic(cluster.start_traffic(1))


def test_weight_sets_the_share(cluster):
    addition = cluster.run_json("card", "add", "--weight", 2)
    assert addition["moved_record_fraction"] == pytest.approx(2 / 6, rel=0.2)
    cluster.run("card", "set-weight", addition["id"], 1)
    assert cluster.get_member(addition["id"])["weight"] == 1


def test_concurrent_additions_get_distinct_ids(cluster):
    additions = [cluster.start("card", "add") for _ in range(3)]
    assert [addition.wait() for addition in additions] == [0, 0, 0]
    assert len({card["id"] for card in cluster.get_status()["service_cards"]}) == 7


def test_unsafe_removals_are_refused(start_cluster):
    cluster = start_cluster("--service-cards", 3)
    pids = cluster.get_pids()
    assert "service card" in cluster.run_failing("card", "remove", 1)
    assert "at least 3" in cluster.run_failing("card", "remove", 1, "--force")
    assert "card 99" in cluster.run_failing("card", "remove", 99)
    assert "card 99" in cluster.run_failing("card", "remove", 4, 99, "--force")
    assert "card 99" in cluster.run_failing("card", "restart", 99)
    assert "required" in cluster.run_failing("card", "remove")
    assert all(map(is_process_running, pids.values()))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_card_is_logged_and_restarts(cluster, signal_number):
    pid = cluster.get_member(1)["pid"]
    os.kill(pid, signal_number)
    reason = wait_until(lambda: cluster.get_member(1)["failure_reason"])
    wait_until(lambda: reason in cluster.read_logs("controller"))
    cluster.run("card", "restart", 1)
    assert cluster.get_member(1)["state"] == "active"
    assert not is_process_running(pid)


def test_paused_card_is_removed_by_force(cluster):
    generator = cluster.start_traffic(2)
    os.kill(cluster.get_member(2)["pid"], signal.SIGSTOP)
    cluster.run("card", "remove", 2, "--force")
    finish_traffic(generator)
    assert [card["id"] for card in cluster.get_status()["service_cards"]] == [1, 3, 4]


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_rolling_restart_replaces_every_process(start_cluster, store):
    cluster = start_cluster("--metadata-store", store, "--service-cards", 3)
    old_pids = cluster.get_pids()
    generator = cluster.start_traffic(12)
    cluster.run("restart", "--rolling")
    assert finish_traffic(generator)["refused_saved_packet_count"] == 0
    assert cluster.get_pids().keys() == old_pids.keys()
    assert all(map(is_process_running, cluster.get_pids().values()))
    assert not any(map(is_process_running, old_pids.values()))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_commands_find_the_new_leader(start_cluster, signal_number):
    cluster = start_cluster("--metadata-store", "etcd")
    leader = cluster.get_leader()
    drain = cluster.start("card", "drain", 1)
    wait_until(lambda: cluster.get_member(1)["draining"])
    os.kill(leader["pid"], signal_number)
    assert drain.wait(timeout=120) == 0
    cluster.run("card", "add")
    assert cluster.get_leader()["id"] != leader["id"]


class FailingLeaderHandler(http.server.BaseHTTPRequestHandler):
    """A controller that loses the leadership each time that it has removed one card."""

    def send_json(self, status, content):
        self.send_response(status)
        body = json.dumps(content).encode()
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        members = [{"id": card_id, "host": "edge1"} for card_id in self.server.card_ids]
        leadership = {"leader": True, "fencing_token": "1.1.1"}
        self.send_json(200, members if self.path.startswith("/v1/members") else leadership)

    def do_POST(self):
        card_ids = json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("ids")
        if self.path.startswith("/v1/cards/wait"):
            self.send_json(200, {"copied_record_count": 7})
        elif set(card_ids) <= self.server.card_ids:
            self.server.card_ids.remove(card_ids[0])
            self.send_json(503, {"error": "controller 101 is the leader"})
        else:
            self.send_json(409, {"error": "a card is not a member of the cluster"})


@contextlib.contextmanager
def serve_mock_controller(directory, handler):
    """Yields the server, and a Cluster whose commands reach it."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        # Commands trust only the authority of their key, so a real cluster issues the certificate.
        issuer = Cluster(directory / "issuer")
        try:
            issuer.run_up("--capacity", "100k", "--no-wait")
        finally:
            issuer.close()
        enable_cluster_tls(server, issuer)
        server.card_ids = {1, 2, 3, 4, 5}
        for name in ("controller.toml", "client.toml"):
            text = (REPOSITORY_DIRECTORY / "examples/daemons" / name).read_text()
            text = text.replace("/var/lib/flowring", ".")
            (directory / name).write_text(text.replace("7400", str(server.server_port)))
        cluster = Cluster(directory)
        shutil.copy(issuer.directory / "cluster.key", directory)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server, cluster
        finally:
            server.shutdown()


def test_removal_continues_after_a_leader_change(tmp_path):
    with serve_mock_controller(tmp_path, FailingLeaderHandler) as (server, cluster):
        result = cluster.run_json("card", "remove", 1, 2)
        assert (result["ids"], result["copied_record_count"]) == ([1, 2], 7)
        assert "not a member" in cluster.run_failing("card", "remove", 2, 3)
        assert server.card_ids == {3, 4, 5}


class SlowlyFailingLeaderHandler(FailingLeaderHandler):
    """A controller that loses the leadership after each of the server's `terms_s`."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.terms_s:
            time.sleep(self.server.terms_s.pop(0))
            self.send_json(503, {"error": "controller 101 is the leader"})
        else:
            self.send_json(200, {"copied_record_count": 7})


def test_command_survives_leader_changes_that_are_far_apart(tmp_path):
    with serve_mock_controller(tmp_path, SlowlyFailingLeaderHandler) as (server, cluster):
        server.terms_s = [0, 10.5]  # A command waits for a leader for 10 s.
        assert cluster.run_json("card", "drain", 1)["copied_record_count"] == 7

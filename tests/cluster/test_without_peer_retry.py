"""`restart --without-peer` outlasts the restart of the controller that it asks."""

import json
import shutil
import socket
import threading

import pytest

from cluster import Cluster
from mock_tls import enable_cluster_tls
from test_command_order import Proxy, ProxyHandler

LOST_ADDRESS = "127.0.0.3"
LOST_CARD_ID = 77


class RestartingControllerHandler(ProxyHandler):
    """Adds a card of the lost host to the members, and closes the first such request unanswered."""

    def do_GET(self):
        status, body = self.forward_request(None)
        if self.path.startswith("/v1/members"):
            self.server.member_request_count += 1
            if self.server.member_request_count == 1:
                return
            members = json.loads(body)
            card = next(member for member in members if member["role"] != "controller")
            body = json.dumps([*members, {
                **card, "id": LOST_CARD_ID, "host": "lost", "ip_address": LOST_ADDRESS}]).encode()
        self.send_reply(status, body)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.posted_bodies.append(json.loads(body))
        self.send_reply(200, b"{}")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--capacity", "100k", "--metadata-store", "etcd")


def test_removal_is_repeated_after_a_lost_request(cluster, tmp_path):
    directory = tmp_path / "peer"
    shutil.copytree(cluster.directory / "tls", directory / "tls")
    (directory / "processes").mkdir()
    directory.chmod(0o700)
    for name in ("cluster.key", "client.toml"):
        shutil.copy(cluster.directory / name, directory)
    with Proxy(cluster.get_controller_endpoint(), False) as proxy, socket.socket() as lost_socket:
        lost_socket.bind((LOST_ADDRESS, 0))  # It does not listen.
        proxy.RequestHandlerClass = RestartingControllerHandler
        proxy.member_request_count, proxy.posted_bodies = 0, []
        enable_cluster_tls(proxy, cluster)
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        state = cluster.get_host_state()
        controller = state["controllers"][0]
        state["controllers"] = [
            {**controller, "port": proxy.server_port},
            {**controller, "ip_address": LOST_ADDRESS, "port": lost_socket.getsockname()[1]}]
        del state["etcd_members"][1:]
        (directory / "host.json").write_text(json.dumps(state))
        try:
            output = Cluster(directory).run("restart", "--without-peer", LOST_ADDRESS).stdout
        finally:
            proxy.shutdown()
    assert "removed 1 cards" in output
    assert any(body.get("host") == "lost" for body in proxy.posted_bodies)

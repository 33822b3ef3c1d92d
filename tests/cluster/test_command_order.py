"""A command takes effect at most once, and never after a later one was confirmed."""

import http.client
import http.server
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import COMMAND_TIMEOUT_S, Cluster
from mock_tls import enable_cluster_tls

SETTING = "tcp_established_timeout_ms"


def format_policy(address):
    return f"""table inet filter {{
  set blocked {{ type ipv4_addr; elements = {{ {address} }} }}
  chain forward {{
    type filter hook forward priority 0; policy accept;
    ct state established accept
    ip daddr @blocked drop
  }}
}}
"""


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_reply(*self.forward_request(None))

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.is_holding.is_set():
            self.send_reply(*self.forward_request(body))
            return
        if not self.server.holds_request:
            self.forward_request(body)
        self.server.is_holding.set()
        self.server.is_released.wait(COMMAND_TIMEOUT_S)
        if self.server.holds_request:
            self.forward_request(body)
        self.server.is_finished.set()

    def forward_request(self, body):
        connection = http.client.HTTPConnection(self.server.controller_endpoint)
        connection.request(
            self.command, self.path, body, {"Authorization": self.headers["Authorization"] or ""}
        )
        response = connection.getresponse()
        return response.status, response.read()

    def send_reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


class Proxy(http.server.ThreadingHTTPServer):
    """Holds the first POST, or else its reply, until is_released is set. It drops that reply."""

    def __init__(self, controller_endpoint, holds_request):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.controller_endpoint = controller_endpoint
        self.holds_request = holds_request
        self.is_holding = threading.Event()
        self.is_released = threading.Event()
        self.is_finished = threading.Event()


def run_overlapping_commands(cluster, proxy_directory, first, second, holds_request):
    """Runs `second` while a proxy holds the request of `first`, which is killed, or its reply."""
    with Proxy(cluster.get_controller_endpoint(), holds_request) as proxy:
        proxy_directory.mkdir(mode=0o700, exist_ok=True)
        enable_cluster_tls(proxy, cluster)
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        for name in ("cluster.key", "client.toml"):
            shutil.copy(cluster.directory / name, proxy_directory)
        state = cluster.get_host_state()
        state["controllers"][0]["port"] = proxy.server_port
        (proxy_directory / "host.json").write_text(json.dumps(state))
        process = Cluster(proxy_directory).start(*first)
        try:
            assert proxy.is_holding.wait(60)
            if holds_request:
                process.kill()
            cluster.run(*second)
            proxy.is_released.set()
            assert proxy.is_finished.wait(COMMAND_TIMEOUT_S)
            _, errors = process.communicate(timeout=COMMAND_TIMEOUT_S)
            if not holds_request:
                # A drain must not report success for a card that serves again.
                assert process.returncode == (1 if "drain" in first else 0), errors
        finally:
            process.kill()
            proxy.shutdown()


@pytest.fixture
def cluster(start_cluster, tmp_path):
    for index in (1, 2):
        (tmp_path / f"{index}.nft").write_text(format_policy(f"192.0.2.{index}"))
    return start_cluster("--capacity", "100k", "--policy", tmp_path / "1.nft")


@pytest.mark.parametrize("holds_request", [True, False], ids=["interrupted", "resent"])
def test_command_does_not_undo_a_later_one(cluster, tmp_path, holds_request):
    """After an interruption, each second command finds nothing to change."""
    timeout_ms = cluster.run_json("settings", "show")[SETTING]

    def has_initial_policy():
        return "192.0.2.2" not in cluster.run("policy", "show").stdout

    cases = [
        (("policy", "load", tmp_path / "2.nft"), ("policy", "load", tmp_path / "1.nft"),
         has_initial_policy),
        (("policy", "add", "blocked", "192.0.2.2"), ("policy", "delete", "blocked", "192.0.2.2"),
         has_initial_policy),
        (("settings", "set", f"{SETTING}=600000"), ("settings", "set", f"{SETTING}={timeout_ms}"),
         lambda: cluster.run_json("settings", "show")[SETTING] == timeout_ms),
        (("card", "set-weight", 1, 1.1), ("card", "set-weight", 1, 1),
         lambda: cluster.get_member(1)["weight"] == 1),
        (("card", "drain", 5), ("card", "resume", 5),
         lambda: not cluster.get_member(5)["draining"]),
    ]
    undone_commands = []
    for first, second, is_second_in_effect in cases:
        run_overlapping_commands(cluster, tmp_path / "proxy", first, second, holds_request)
        if not is_second_in_effect():
            undone_commands.append(second[:2])
    assert undone_commands == []


def test_concurrent_commands_all_take_effect(cluster):
    addresses = [f"198.51.100.{number}" for number in range(10, 34, 2)]
    names = [SETTING, "udp_replied_timeout_ms"]
    commands = [("policy", "add", "blocked", address) for address in addresses]
    commands += [("settings", "set", f"{name}=700000") for name in names]
    with ThreadPoolExecutor(len(commands)) as executor:
        list(executor.map(lambda command: cluster.run(*command), commands))
    text = cluster.run("policy", "show").stdout
    assert [address for address in addresses if address not in text] == []
    assert {cluster.run_json("settings", "show")[name] for name in names} == {700000}

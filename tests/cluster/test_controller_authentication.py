"""A command gives the token only to its own cluster's controller."""

import http.server
import os
import signal
import threading

import pytest

from cluster import is_process_running, wait_until
from mock_tls import enable_tls


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    timeout = 1

    def do_GET(self):
        self.server.authorizations.append(self.headers["Authorization"])
        self.send_error(404)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_other_server_on_the_loopback_port_gets_no_token(
        start_cluster, tmp_path, monkeypatch, uses_tls):
    cluster = start_cluster("--capacity", "100k")
    controller = cluster.get_leader()
    os.kill(controller["pid"], signal.SIGTERM)
    wait_until(lambda: not is_process_running(controller["pid"]))
    address = ("127.0.0.1", controller["port"])
    with http.server.ThreadingHTTPServer(address, RecordingHandler) as server:
        server.authorizations = []
        if uses_tls:
            enable_tls(server, tmp_path / "other_tls")
            # An authority that the system trusts does not count either.
            monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "other_tls/ca.pem"))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.run_failing("status")
        server.shutdown()
    assert server.authorizations == []

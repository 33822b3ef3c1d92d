"""A policy load ends although another policy command commits during each of its uploads."""

import json
import shutil
import threading

import pytest

from cluster import Cluster
from mock_tls import enable_cluster_tls
from test_command_order import Proxy, ProxyHandler, format_policy


@pytest.mark.parametrize("is_body_lost", [False, True])
def test_element_changes_do_not_starve_a_load(start_cluster, tmp_path, is_body_lost):
    path = tmp_path / "policy.nft"
    path.write_text(format_policy("192.0.2.1"))
    cluster = start_cluster("--capacity", "100k", "--policy", path)
    path.write_text(format_policy("192.0.2.2"))
    uploads = []

    class SlowUploadHandler(ProxyHandler):
        def do_POST(self):
            if body := self.rfile.read(int(self.headers["Content-Length"])):
                uploads.append(body)
                if len(uploads) <= 5:
                    cluster.run("policy", "add", "blocked", f"198.51.100.{len(uploads)}")
            elif is_body_lost and len(uploads) == 1:
                self.path = self.path.replace("body_token=", "body_token=unknown")
            self.send_reply(*self.forward_request(body))

    directory = tmp_path / "proxy"
    directory.mkdir(mode=0o700)
    for name in ("cluster.key", "client.toml"):
        shutil.copy(cluster.directory / name, directory)
    with Proxy(cluster.get_controller_endpoint(), holds_request=False) as proxy:
        proxy.RequestHandlerClass = SlowUploadHandler
        enable_cluster_tls(proxy, cluster)
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        state = cluster.get_host_state()
        state["controllers"][0]["port"] = proxy.server_port
        (directory / "host.json").write_text(json.dumps(state))
        try:
            Cluster(directory).run("policy", "load", path)
        finally:
            proxy.shutdown()
    assert len(uploads) == (2 if is_body_lost else 1)
    assert "192.0.2.2" in cluster.run("policy", "show").stdout

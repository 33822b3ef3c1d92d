"""Named tokens of the HTTP API."""

import http.client
import json

from cluster import wait_until
from test_admin_api import call_controller, send_request


def test_named_token_acts_under_its_name_until_it_is_revoked(start_cluster):
    cluster = start_cluster("--metadata-store", "etcd")
    token = cluster.run("key", "token", "create", "packet-core").stdout.strip()
    other_token = cluster.run("key", "token", "create", "other").stdout.strip()

    def list_statuses(method, path, body=None, token=token):
        return sorted(
            send_request(http.client.HTTPConnection(controller["ip_address"], controller["port"]),
                         method, path, body, token)[0]
            for controller in cluster.get_host_state()["controllers"])

    def list_events():
        return [event["message"] for event in cluster.get_status()["events"]]

    assert list_statuses("POST", "/v1/settings", '{"overload_queue_length": 99}') == [200, 503, 503]
    wait_until(lambda: "API token packet-core changed the settings" in list_events())
    assert list_statuses("POST", "/v1/key/tokens/revoke", '{"name": "other"}') == [401] * 3

    cluster.run("key", "token", "revoke", "packet-core")
    assert list_statuses("GET", "/v1/settings") == [401] * 3
    assert list_statuses("GET", "/v1/settings", token=other_token) == [200] * 3
    assert "API token packet-core was revoked" in list_events()


def test_tokens_survive_a_stop_and_keep_their_access(start_cluster):
    cluster = start_cluster()
    tokens = {name: cluster.run("key", "token", "create", name, *options).stdout.strip()
              for name, *options in (["script"], ["prometheus", "--monitoring"], ["revoked"])}
    cluster.run("key", "token", "revoke", "revoked")
    cluster.run("down")
    cluster.run_up()
    assert cluster.run("key", "token", "list").stdout == "prometheus\tmonitoring\nscript\tadmin\n"
    assert [call_controller(cluster, "GET", path, token=token)[0] for token in tokens.values()
            for path in ("/dashboard/data", "/v1/policy")] == [200, 200, 200, 401, 401, 401]
    for path in cluster.directory.glob("**/*.db*"):
        assert tokens["script"].encode() not in path.read_bytes()

    assert "revoke it first" in cluster.run_failing("key", "token", "create", "script")
    assert "no token has name=revoked" in cluster.run_failing("key", "token", "revoke", "revoked")
    assert "1 to 64 letters" in cluster.run_failing("key", "token", "create", "two\nlines")
    key_token = cluster.run("key", "token").stdout.strip()
    status, reply = call_controller(cluster, "POST", "/v1/key/tokens/create",
                                    json.dumps({"name": "short", "sha256": "00"}), key_token)
    assert status == 400 and "sha256" in reply["error"]

"""Authentication and input validation of the HTTP API and of etcd."""

import contextlib
import gzip
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys

import pytest

from cluster import wait_until

HEADER_CLIENT_SCRIPT = """
import http.client, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1])
context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
connection = http.client.HTTPSConnection("192.0.2.1", 7400, context=context)
connection.connect()
headers = {f"X-{index}": "x" * 1000 for index in range(int(sys.argv[2]))}
try:
    connection.request("GET", "/", headers=headers)
    print(connection.getresponse().status)
except (ConnectionError, ssl.SSLError):
    print("closed")
"""


def send_request(connection, method, path, body=None, token=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    connection.request(method, path, body, headers)
    response = connection.getresponse()
    return response.status, json.load(response)


def call_controller(cluster, *arguments, **options):
    connection = http.client.HTTPConnection(cluster.get_controller_endpoint())
    return send_request(connection, *arguments, **options)


def test_requests_need_the_token(cluster):
    token = cluster.run("key", "token").stdout.strip()
    for path in ["/v1/status", "/v1/policy", "/v1/settings", "/v1/members", "/v1/bootstrap"]:
        assert call_controller(cluster, "GET", path)[0] == 401
        assert call_controller(cluster, "GET", path, token="0" * len(token))[0] == 401
        assert call_controller(cluster, "GET", path, token=token)[0] == 200
    assert call_controller(cluster, "POST", "/v1/cards/remove")[0] == 401


def test_malformed_requests_are_rejected(cluster):
    token = cluster.run("key", "token").stdout.strip()
    for path, body, expected_status in [
        ("/v1/policy", "table", 400),
        ("/v1/settings", "{", 400),
        ("/v1/settings", "[" * 100_000, 400),
        ("/v1/settings?timeout_s=x", "{}", 400),
        ("/v1/settings", '{"max_hold_ms": -1}', 409),
        ("/v1/cards/remove", "{}", 400),
        ("/v1/cards/resume", '{"id": 1}', 400),
        ("/v1/cards/remove", '{"ids": [4294967297]}', 400),
        ("/v1/cards/remove", '{"ids": {"a": 1}}', 400),
        ("/v1/cards/weight", '{"id": 1, "weight": -1}', 409),
    ]:
        status, content = call_controller(cluster, "POST", path, body, token)
        assert status == expected_status and content["error"], (path, content)
    assert len(cluster.get_status()["service_cards"]) == 4


@pytest.mark.parametrize("request_start", [
    b"", b"GET /v1/status HTTP/1.1\r\nX-Padding: a",
    b"POST /v1/policy HTTP/1.1\r\nContent-Length: 1000\r\n\r\na"])
def test_slow_clients_without_a_token_block_no_command(cluster, request_start):
    controller = cluster.get_leader()
    token = cluster.run("key", "token").stdout.strip()
    upload = http.client.HTTPConnection(cluster.get_controller_endpoint())
    upload.request("POST", "/v1/settings", headers={
        "Authorization": f"Bearer {token}", "Content-Length": 2, "Expect": "100-continue"})
    assert upload.sock.recv(100).startswith(b"HTTP/1.1 100")
    with contextlib.ExitStack() as connections:
        for _ in range(900):
            connection = socket.create_connection(("127.0.0.1", controller["port"]))
            connections.enter_context(connection).sendall(request_start)
        cluster.run("settings", "set", "dns_timeout_ms=12000")
        assert len(os.listdir(f"/proc/{controller['pid']}/fd")) < 700
        upload.send(b"{}")
        assert upload.getresponse().status == 200


def test_server_compresses_and_reports_unknown_routes_and_oversized_bodies(cluster):
    authorization = {"Authorization": "Bearer " + cluster.run("key", "token").stdout.strip()}

    def get_response(method, path, headers):
        connection = http.client.HTTPConnection(cluster.get_controller_endpoint())
        connection.request(method, path, headers=authorization | headers)
        return connection.getresponse()

    response = get_response("GET", "/metrics", {"Accept-Encoding": "br, gzip;q=0.5"})
    assert b"flowring_store_available 1" in gzip.decompress(response.read())
    assert get_response("GET", "/v1/missing", {}).status == 404
    assert get_response("POST", "/v1/policy", {"Content-Length": 1 << 40}).status == 413


def test_follower_names_the_leader(start_cluster):
    cluster = start_cluster("--metadata-store", "etcd")
    token = cluster.run("key", "token").stdout.strip()
    endpoints = ["{ip_address}:{port}".format(**controller)
                 for controller in cluster.get_host_state()["controllers"]]

    def get_responses(path):
        return {f"http://{endpoint}": send_request(
            http.client.HTTPConnection(endpoint), "GET", path, token=token)
            for endpoint in endpoints}

    # A controller that has not read the log yet answers with its own status.
    wait_until(lambda: sorted(
        status for status, _ in get_responses("/v1/status").values()) == [200, 503, 503])
    for path in ("/v1/status", "/dashboard/data"):
        responses = get_responses(path)
        [leader_url] = [url for url, (status, _) in responses.items() if status == 200]
        del responses[leader_url]
        assert [body.get("leader_url") for _, body in responses.values()] == [leader_url] * 2


def test_etcd_needs_a_certificate_of_its_cluster(start_cluster):
    cluster = start_cluster("--metadata-store", "etcd")
    other_cluster = start_cluster()
    port = cluster.get_host_state()["etcd_members"][0]["client_port"]

    def get_version(tls_directory):
        context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.pem")
        if tls_directory:
            context.load_cert_chain(tls_directory / "host.pem", tls_directory / "host.key")
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        return send_request(connection, "GET", "/version")

    assert get_version(cluster.directory / "tls")[0] == 200
    for tls_directory in [None, other_cluster.directory / "tls"]:
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            get_version(tls_directory)


def test_key_authenticates_tls_off_loopback(namespace_prefix, create_cluster, tmp_path):
    first_host = create_cluster(namespace_prefix)
    assert "https://192.0.2.1:7400" in first_host.run_up("--address", "192.0.2.1").stdout
    second_host = create_cluster(namespace_prefix)
    second_host.run("key", "generate", tmp_path / "other.key")
    arguments = (
        "join", "192.0.2.1", "--address", "192.0.2.2", "--host", "second",
        "--service-cards", 1, "--interface-cards", 0, "--key-file",
    )
    errors = second_host.run_failing(*arguments, tmp_path / "other.key")
    assert "does not match the cluster key" in errors
    second_host.run(*arguments, first_host.directory / "cluster.key")
    assert len(second_host.get_status()["service_cards"]) == 5


def test_range_header_is_ignored(cluster):
    token = cluster.run("key", "token", "--monitoring").stdout.strip()
    for byte_range in ["0-20000", "100000-", "-5", "0-1,20000-20001"]:
        connection = http.client.HTTPConnection(cluster.get_controller_endpoint(), timeout=60)
        connection.request("GET", "/dashboard/data", headers={
            "Authorization": f"Bearer {token}", "Accept-Encoding": "br",
            "Range": f"bytes={byte_range}"})
        response = connection.getresponse()
        assert response.status == 200
        assert json.load(response)


def test_tls_limits_headers_but_not_an_authenticated_body(
        namespace_prefix, create_cluster, tmp_path):
    cluster = create_cluster(namespace_prefix)
    cluster.run_up("--address", "192.0.2.1")

    def send_headers(header_count):
        command = (*namespace_prefix, sys.executable, "-c", HEADER_CLIENT_SCRIPT,
                   cluster.directory / "tls/ca.pem", header_count)
        return subprocess.check_output(list(map(str, command)), text=True, timeout=60).strip()

    assert send_headers(1000) == "closed"
    assert send_headers(20) == "200"
    policy_path = tmp_path / "large.nft"
    policy_path.write_text("# comment\n" * 30_000 + cluster.run("policy", "show").stdout)
    cluster.run("policy", "load", policy_path)


def test_applied_settings_are_not_reported_as_refused(cluster):
    token = cluster.run("key", "token").stdout.strip()
    status, _ = call_controller(cluster, "POST", "/v1/settings?linearizable=x",
                                '{"unconfirmed_quota_percent": 21}', token=token)
    is_applied = cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 21
    assert (status == 200) == is_applied

"""`flowring capacity`, and the memory that a host needs for the repair of another."""

import http.client
import json
import subprocess

import pytest

from cluster import finish_traffic, wait_until

TWO_CARDS = ("--service-cards", 2, "--interface-cards", 1)


def get_capacity(cluster):
    return cluster.get_status()["capacity"]


def list_record_limits(cluster):
    return {card["record_limit"] for card in cluster.get_status()["service_cards"]}


def call_controller(cluster, method, path, body=None):
    connection = http.client.HTTPConnection(cluster.get_controller_endpoint())
    token = cluster.run("key", "token").stdout.strip()
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    return response.status, response.read().decode()


def find_problem(cluster, kind):
    problems = cluster.get_status()["health"]["problems"]
    return next((problem for problem in problems if problem["kind"] == kind), None)


@pytest.fixture
def create_small_host(create_cluster, tmp_path):
    """Returns a function that creates a Cluster whose processes see `megabytes` of free memory."""

    def create(megabytes):
        path = tmp_path / f"meminfo-{megabytes}"
        path.write_text(f"MemAvailable: {megabytes * 1_000_000 // 1024} kB\n")
        script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
        prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c", script, path)
        if subprocess.run([*prefix, "true"], check=False).returncode != 0:
            pytest.skip("this user cannot create a mount namespace")
        return create_cluster(prefix)

    return create


def test_capacity_changes_under_load(start_cluster):
    cluster = start_cluster("--capacity", 123_457)
    assert get_capacity(cluster) == 123_457
    generator = cluster.start_traffic(4, connection_count="50k")
    assert cluster.run("capacity", "set", "1M").stdout == "capacity=1000000\n"
    assert cluster.run_json("capacity", "set", 765_433)["capacity"] == 765_433
    errors = cluster.run_failing("capacity", "set", "10k")
    assert "too low" in errors and f"on host {cluster.get_members()[0]['host']}" in errors
    assert "too little memory" in cluster.run_failing("capacity", "set", "900G")
    assert finish_traffic(generator)["refused_saved_packet_count"] == 0
    # More than the first capacity.
    report = finish_traffic(cluster.start_traffic(1, "200k", arguments=("--seed", 2)))
    assert report["lost_connection_count"] == 0
    assert cluster.get_status()["connection_count"] > 200_000
    assert cluster.run("capacity", "show").stdout == "capacity=765433\n"
    assert "\ncapacity: 765433 (" in cluster.run("status").stdout
    _, metrics = call_controller(cluster, "GET", "/metrics")
    assert "flowring_capacity_connections 765433\n" in metrics


def test_http_api_validates_the_capacity(cluster):
    for body in ["{}", "[]", '{"capacity": 0}', '{"capacity": -1}', '{"capacity": "1M"}',
                 '{"capacity": 1.5}', '{"capacity": 1000000000001}']:
        assert call_controller(cluster, "POST", "/v1/capacity", body)[0] == 400
        assert call_controller(cluster, "POST", "/v1/capacity/check-addition", body)[0] == 400
    assert call_controller(cluster, "POST", "/v1/capacity", '{"capacity": 900000000000}')[0] == 409
    status, reply = call_controller(cluster, "POST", "/v1/capacity", '{"capacity": 2000000}')
    assert (status, json.loads(reply)["capacity"]) == (200, 2_000_000)
    assert call_controller(cluster, "GET", "/v1/capacity") == (200, reply)


def test_capacity_survives_restarts_and_applies_to_new_cards(start_cluster, create_cluster):
    cluster = start_cluster("--capacity", "100k")
    cluster.run("capacity", "set", "600k")
    limits = list_record_limits(cluster)
    cluster.run("restart", "--rolling")
    assert get_capacity(cluster) == 600_000
    (card_id,) = cluster.run_json("card", "add")["ids"]
    second_host = create_cluster()
    second_host.run(*cluster.get_join_arguments(), *TWO_CARDS, "--host", "second")
    assert list_record_limits(cluster) == limits
    assert get_capacity(cluster) == pytest.approx(1_200_000, abs=10)
    cluster.run("card", "drain", card_id)
    assert get_capacity(cluster) == pytest.approx(1_000_000, abs=10)

    second_host.run("down")
    cluster.run("down")
    result = cluster.run("up", "--no-restart", "--service-cards", 3)
    assert "for 600000 connections" in result.stdout
    cluster.run("down")
    cluster.run_up("--capacity", "200k")
    assert get_capacity(cluster) == 200_000


def test_hosts_keep_the_memory_for_the_loss_of_another(create_small_host):
    first_host = create_small_host(1300)
    first_host.run_up("--service-cards", 3, "--interface-cards", 1, "--capacity", "2M",
                      "--host", "first")
    join_arguments = (*first_host.get_join_arguments(), "--host", "second")
    # That suffices for the card's own records, but not for a copy of all.
    errors = create_small_host(410).run_failing(
        *join_arguments, "--service-cards", 1, "--interface-cards", 0)
    assert "would lower the capacity" in errors and "host second needs" in errors

    create_small_host(9000).run(*join_arguments, "--service-cards", 3, "--interface-cards", 1)
    problem = wait_until(lambda: find_problem(first_host, "capacity_limited_by_memory"))
    assert problem["labels"] == {"host": "first"}
    status = first_host.get_status()
    assert 2_000_000 < status["capacity"] < 4_000_000 < status["configured_capacity"]
    assert "host first needs" in first_host.run_failing("capacity", "set", "4M")
    first_host.run("capacity", "set", status["capacity"])
    assert not find_problem(first_host, "capacity_limited_by_memory")
    assert get_capacity(first_host) == status["capacity"]


LIMITED_POLICY = """table inet t {
    set subscribers { type ipv4_addr; flags dynamic; }
    chain c { type filter hook forward priority 0;
        ct state established accept
        ct state new add @subscribers { ip saddr ct count over 100 } drop
    }
}
"""


def test_memory_checks_count_the_flow_log_buffers(create_small_host, tmp_path):
    first_host, second_host = create_small_host(3000), create_small_host(3001)
    first_host.run_up("--capacity", "100k", "--set", "flow_log_buffer_kib=1000000")
    exporter = first_host.start("export", "--json", tmp_path / "flows.json")
    assert exporter.stderr.readline() == "exporting\n"
    commands = [
        (first_host, "capacity", "set", "200k"),
        (first_host, "card", "add"),
        (second_host, *first_host.get_join_arguments(), "--host", "second",
         "--service-cards", 3, "--interface-cards", 1),
    ]
    for host, *arguments in commands:
        assert "too little memory" in host.run_failing(*arguments)
    # The controller lowers no capacity for the buffers.
    assert get_capacity(first_host) == 100_000

    first_host.run("export", "forget", "default")
    for host, *arguments in commands:
        host.run(*arguments)


def test_capacity_set_counts_the_limits_of_a_later_policy(create_small_host, tmp_path):
    # The host's 5.0 GB suffice for the tables, but not for about 1.1 GB more for the limit.
    cluster = create_small_host(5000)
    cluster.run_up("--capacity", "100k")
    (tmp_path / "unlimited.nft").write_text(cluster.run("policy", "show").stdout)
    (tmp_path / "limited.nft").write_text(LIMITED_POLICY)
    cluster.run("policy", "load", tmp_path / "limited.nft")
    assert "too little memory" in cluster.run_failing("capacity", "set", "15M")
    cluster.run("policy", "load", tmp_path / "unlimited.nft")
    cluster.run("capacity", "set", "15M")

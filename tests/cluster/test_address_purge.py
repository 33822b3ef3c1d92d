"""Listing and deleting the connections of addresses, with the command and over HTTP."""

import http.client
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import COMMAND_TIMEOUT_S, finish_traffic, wait_until

DELETE_PATH = "/v1/connections/delete"
SERVERS = ("198.51.100.1", "2001:db8:f000::1")


def get_address(index):
    """The generator uses none of these."""
    return f"2001:db8:2000:{index:x}::1" if index % 2 else f"10.0.{index // 256}.{index % 256}"


def run_conntrack(cluster, arguments, text):
    process = cluster.start("conntrack", *arguments.split(), stdin=subprocess.PIPE)
    output, errors = process.communicate(text, timeout=COMMAND_TIMEOUT_S)
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors)


def load_connections(cluster, pairs, port_count=1):
    lines = [f"-A -t 3600 -p tcp --state ESTABLISHED -s {source} -d {destination} "
             f"--sport {1000 + port} --dport 443\n"
             for source, destination in pairs for port in range(port_count)]
    result = run_conntrack(cluster, "--load-file -", "".join(lines))
    assert result.returncode == 0, result.stderr


def load_subscribers(cluster, indexes, port_count):
    load_connections(
        cluster, [(get_address(index), SERVERS[index % 2]) for index in indexes], port_count)


def get_sources(output):
    return sorted(json.loads(line)["source_address"] for line in output.splitlines())


def make_caller(cluster):
    """Returns a function that sends one request, and returns its status and JSON body."""
    endpoint = cluster.get_controller_endpoint()
    headers = {"Authorization": "Bearer " + cluster.run("key", "token").stdout.strip()}

    def call(path, body=None, headers=headers):
        connection = http.client.HTTPConnection(endpoint, timeout=COMMAND_TIMEOUT_S)
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        connection.request(method, path, text, headers)
        response = connection.getresponse()
        return response.status, json.load(response)

    return call


def test_address_file_selects_either_end(cluster, tmp_path):
    load_connections(cluster, [
        ("100.64.0.1", "203.0.113.1"), ("100.64.0.2", "100.64.0.1"), ("100.64.0.3", "203.0.113.1"),
        ("100.64.1.9", "100.64.1.8"), ("2001:db8:1000:1::5", "2001:db8::1"),
        ("2001:db8:1000:2::5", "2001:db8::1"), ("2001:db8:1000:2::6", "2001:db8::1")])
    text = ("\ufeff# detached\r\n100.64.0.1\r\n\r\n100.64.1.0/24 # pool\r\n100.64.1.9\r\n"
            "2001:db8:1000:1::/64\r\n2001:DB8:1000:2::5")
    path = tmp_path / "addresses.txt"
    path.write_bytes(text.encode())
    expected = ["100.64.0.1", "100.64.0.2", "100.64.1.9", "2001:db8:1000:1::5",
                "2001:db8:1000:2::5"]
    listing = cluster.run("conntrack", "-L", "--json", "--address-file", path)
    assert get_sources(listing.stdout) == expected
    listing = run_conntrack(cluster, "-L --json -f ipv6 --address-file -", text)
    assert get_sources(listing.stdout) == expected[3:]

    # None of these deletes a record.
    for arguments, bad_text, exit_code, message in [
            ("-D", text + "\n100.64.0.300\n", 2, "standard input:8: address '100.64.0.300'"),
            ("-D", "# none\n", 1, "has no address"), ("-F", text, 2, "not valid with -F")]:
        result = run_conntrack(cluster, f"{arguments} --address-file -", bad_text)
        assert (result.returncode, result.stdout) == (exit_code, "")
        assert message in result.stderr
    assert "cannot read" in cluster.run_failing("conntrack", "-D", "--address-file", tmp_path)

    deletion = run_conntrack(cluster, "-D --json --address-file -", text)
    assert get_sources(deletion.stdout) == expected
    assert deletion.stderr == "flowring conntrack: 5 flow entries have been deleted.\n"
    remaining = cluster.run("conntrack", "-L", "--json")
    assert get_sources(remaining.stdout) == ["100.64.0.3", "2001:db8:1000:2::6"]


def test_routes_validate_list_and_share_passes(cluster):
    load_subscribers(cluster, range(600), 40)
    call = make_caller(cluster)
    valid_body = {"addresses": [get_address(0)]}
    monitoring_token = cluster.run("key", "token", "--monitoring").stdout.strip()
    for arguments in [(DELETE_PATH, valid_body), ("/v1/connections?addresses=10.0.0.0",)]:
        assert call(*arguments, headers={"Authorization": f"Bearer {monitoring_token}"})[0] == 401
    for body in [{}, {"addresses": "10.0.0.0"}, {"addresses": [1]}, {**valid_body, "zone": 1}]:
        assert call(DELETE_PATH, body)[0] == 400
    assert call(DELETE_PATH + "?zone=1", valid_body)[0] == 400
    assert call("/v1/connections")[0] == 400
    assert call(DELETE_PATH, {"addresses": ["10.0.0.0", "x"]}) == (
        400, {"error": "addresses[1] 'x' must be an IPv4 or IPv6 address"})
    assert call(DELETE_PATH, {"addresses": []}) == (200, {"deleted_count": 0})

    with ThreadPoolExecutor(300) as executor:
        (_, server), (_, subscribers) = executor.map(call, [
            f"/v1/connections?addresses={addresses}"
            for addresses in (SERVERS[0], "10.0.0.0,2001:db8:2000:1::/64,10.0.0.0/31")])
        assert (len(server["connections"]), server["is_truncated"]) == (10_000, True)
        assert not subscribers["is_truncated"]
        assert sorted(record["source_address"] for record in subscribers["connections"]) == (
            [get_address(0)] * 40 + [get_address(1)] * 40)

        # Without an interface card, every request has to wait.
        interface_pids = [card["pid"] for card in cluster.get_status()["interface_cards"]]
        for interface_pid in interface_pids:
            os.kill(interface_pid, signal.SIGSTOP)
        results = executor.map(
            lambda index: call(DELETE_PATH, {"addresses": [get_address(index)]}), range(1, 300))
        assert call(DELETE_PATH + "?timeout_s=1", valid_body)[0] == 504
        assert call("/v1/leader")[0] == 200  # More requests wait than the server has threads.
        for interface_pid in interface_pids:
            os.kill(interface_pid, signal.SIGCONT)
        assert list(results) == [(200, {"deleted_count": 40})] * 299

    assert sum(card["counters"]["address_scan_partition_count"]
               for card in cluster.get_status()["service_cards"]) < 100 * 65536
    # The request that timed out has deleted nothing later.
    assert get_sources(cluster.run("conntrack", "-L", "--json").stdout) == sorted(
        [get_address(index) for index in (0, *range(300, 600))] * 40)


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_purges_are_exact_under_single_faults(start_cluster, transport):
    cluster = start_cluster("--service-cards", 5, "--interface-cards", 3, "--transport", transport)
    call = make_caller(cluster)
    subscriber_count = 2000
    load_subscribers(cluster, range(subscriber_count), 10)
    generator = cluster.start_traffic(5, "5k", "5k")
    status = cluster.get_status()
    service_pids = [card["pid"] for card in status["service_cards"]]

    def pause_card():
        os.kill(service_pids[0], signal.SIGSTOP)
        wait_until(lambda: cluster.get_status()["service_cards"][0]["state"] != "active")
        os.kill(service_pids[0], signal.SIGCONT)

    def inject_faults():
        for inject_fault in [
                lambda: os.kill(service_pids[1], signal.SIGKILL), pause_card,
                lambda: os.kill(status["interface_cards"][0]["pid"], signal.SIGKILL),
                lambda: cluster.run("card", "add")]:
            inject_fault()
            time.sleep(0.3)
            cluster.wait_until_balanced()

    # Each address goes to a new subscriber, who reopens one tuple, as soon as it is purged.
    record_counts = [10] * subscriber_count
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_faults)
        first_index = 0
        while not faults.done():
            indexes = range(first_index, first_index + 20)
            addresses = [get_address(index) for index in indexes]
            assert call(DELETE_PATH, {"addresses": addresses}) == (
                200, {"deleted_count": sum(record_counts[index] for index in indexes)})
            load_subscribers(cluster, indexes, 1)
            record_counts[indexes.start:indexes.stop] = [1] * len(indexes)
            first_index = indexes.stop % subscriber_count
        faults.result()
    finish_traffic(generator)

    os.kill(service_pids[2], signal.SIGKILL)
    listing = run_conntrack(
        cluster, "-L --json --address-file -", "10.0.0.0/8\n2001:db8:2000::/48\n")
    assert get_sources(listing.stdout) == sorted(
        get_address(index) for index, count in enumerate(record_counts) for _ in range(count))

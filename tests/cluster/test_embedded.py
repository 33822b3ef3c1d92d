"""Clients that steer their own packets. The fault tests have further cases."""

import contextlib
import json
import os
import shutil
import signal
import socket
import time
from ipaddress import ip_address
from itertools import chain

import pytest

from cluster import COMMAND_TIMEOUT_S, EXECUTABLE, finish_traffic, wait_for_steering, wait_until
from fault_scenario import SETTINGS
from faults.convergence import list_nonzero_fields
from faults.history import parse_history
from library_client import Descriptor, LibraryClient

LIBRARY_PATH = EXECUTABLE.parent / "src/client/libflowring.so"


def open_client(directory):
    return contextlib.closing(LibraryClient(LIBRARY_PATH, directory, is_embedded=True))


def make_packet(port, kind="data", addresses=("100.64.0.1", "198.51.100.1")):
    return Descriptor(*(ip_address(text).packed for text in addresses), port, 443, "udp", kind)


def decide_packets(client, packets, polling_interval_s=0):
    for packet_id, packet in enumerate(packets):
        client.submit_packet(0, packet, packet_id)
    results = []
    while len(results) < len(packets):
        time.sleep(polling_interval_s)
        results += client.poll_results(0)
    return [f"{action} {reason}" for _, action, reason in sorted(results)]


def poll_until_steering(client):
    wait_until(lambda: not client.poll_results(50_000_000) and client.is_steering())


def test_client_joins_once_a_controller_runs_and_leaves_when_closed(cluster, tmp_path):
    """The client's host has no card."""
    card = cluster.get_status()["interface_cards"][0]
    shutil.copy(cluster.directory / "cluster.key", tmp_path)
    (tmp_path / "client.toml").write_text(
        f'host = "gateway"\n[[interface_cards]]\nhost = "{socket.gethostname()}"\n'
        f'ip_address = "127.0.0.1"\nport = {card["port"]}\n')
    controller_pid = cluster.get_leader()["pid"]
    os.kill(controller_pid, signal.SIGSTOP)
    with open_client(tmp_path) as client:
        assert decide_packets(client, [make_packet(1)]) == ["accept new"]
        assert not client.is_steering()
        os.kill(controller_pid, signal.SIGCONT)
        poll_until_steering(client)
        fragments = [make_packet(2, "later_fragment"), make_packet(2, "first_fragment")]
        assert decide_packets(client, [*fragments, make_packet(3)]) == ["accept new"] * 3
        assert [card["host"] for card in cluster.get_status()["embedded_cards"]] == ["gateway"]
    wait_until(lambda: not cluster.get_status()["embedded_cards"])


def test_packets_get_their_verdicts_at_a_polling_interval_above_max_hold(start_cluster):
    cluster = start_cluster("--set=max_hold_ms=1000")
    with open_client(cluster.directory) as client:
        poll_until_steering(client)
        for port in (1, 2):
            packet = make_packet(port, addresses=("2001:db8:1000::1", "2001:db8:ffff::1"))
            assert decide_packets(client, [packet], polling_interval_s=1.1) == ["accept new"]
        poll_until_steering(client)


def finish_paused_traffic(generator, history_path, pause_ns):
    """Only a packet that was pending at `pause_ns`, and so exceeded max_hold_ms, may fail."""
    report = json.loads(generator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert not list_nonzero_fields(report, "wrong_verdict_count", "lost_connection_count",
                                   "missing_verdict_count", "aborted")
    assert report["packets_per_second"] > 0
    with history_path.open() as history_file:
        packets = list(chain(*parse_history(history_file).values()))
    assert len(packets) == report["sent_packet_count"]
    assert [packet for packet in packets if packet.verdict not in ("accept", "drop")
            and not packet.send_ns < pause_ns < packet.receive_ns] == []


@pytest.mark.parametrize("exceeds_max_hold", [True, False], ids=["beyond_hold", "within_hold"])
@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_paused_client_blocks_no_command_and_a_killed_one_is_removed(
        start_cluster, tmp_path, transport, exceeds_max_hold):
    settings = {} if exceeds_max_hold else SETTINGS
    cluster = start_cluster(
        "--transport", transport, *(f"--set={name}={value}" for name, value in settings.items()))
    history_path = tmp_path / "history.tsv"
    generator = cluster.start_traffic(1000, "1k", "2k", ["--embedded", f"--history={history_path}"])
    card = wait_for_steering(cluster)
    assert "interface card (embedded)" in cluster.run("status").stdout
    os.kill(card["pid"], signal.SIGSTOP)
    (tmp_path / "policy.nft").write_text(cluster.run("policy", "show").stdout + "# changed\n")
    cluster.run("policy", "load", tmp_path / "policy.nft")
    assert cluster.run_json("card", "add")["id"] == 8
    cluster.run("restart", "--rolling")
    wait_until(lambda: cluster.get_status()["embedded_cards"][0]["state"] == "silent")
    cluster.run("settings", "set", "dead_member_retention_ms=1000")
    wait_until(lambda: not cluster.get_status()["embedded_cards"])
    pause_ns = time.monotonic_ns()
    os.kill(card["pid"], signal.SIGCONT)
    assert wait_for_steering(cluster)["pid"] == card["pid"]
    generator.terminate()
    if exceeds_max_hold:
        finish_paused_traffic(generator, history_path, pause_ns)
    else:
        finish_traffic(generator)

    cluster.start_traffic(1000, "1k", "2k", ["--embedded"])
    os.kill(wait_for_steering(cluster)["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.get_status()["embedded_cards"])

"""A running TCP transfer survives when `flowring bridge` replaces another firewall."""

import contextlib
import sys
from pathlib import Path

import pytest

from bridge_support import create_bridge_topology, start_bridge, stop_bridge  # noqa: F401
from cluster import EXECUTABLE, wait_until
from driver.bridge_topology import SERVER_ADDRESSES, run_kernel_bridge
from test_devices import ESTABLISHED_RULE, load_rules

TRANSFER_COMMAND = (sys.executable, Path(__file__).with_name("tcp_transfer.py"))
DEVICE_OPTIONS = ("--iifname=inside", "--iifgroup=1", "--oifname=outside", "--oifgroup=2",
                  "--input-sources=100.64.0.0/10,2001:db8:1000::/36")


@pytest.fixture
def backend():
    return "socket"


@pytest.fixture
def cluster(topology, create_cluster):
    cluster = create_cluster(topology.firewall.command_prefix)
    cluster.bridge_options = ()
    return cluster


@contextlib.contextmanager
def run_kernel_firewall(topology):
    with run_kernel_bridge(topology):
        # For neighbor discovery, which `flowring bridge` passes without a rule.
        topology.firewall.run("nft", "add rule inet firewall forward ct state untracked accept")
        yield


def check_transfers(receivers):
    for receiver in receivers:
        print(file=receiver.stdin, flush=True)
        assert receiver.stdout.readline() == "running\n"


def start_transfers(topology, server_role="send", subscriber_role="receive", ip_versions=(4, 6)):
    """Returns the receivers of one transfer for each IP version."""
    receivers = []
    for port, address in enumerate(map(SERVER_ADDRESSES.get, ip_versions), 8000):
        server = topology.server.start_server(port, *TRANSFER_COMMAND, server_role, port)
        subscriber = topology.subscriber.start(*TRANSFER_COMMAND, subscriber_role, port, address)
        receivers.append(server if server_role == "receive" else subscriber)
    check_transfers(receivers)
    return receivers


def start_bridge_without_records(cluster):
    """Returns once the bridge has dropped a segment, which shows that a transfer needs a record."""
    start_bridge(cluster)
    wait_until(lambda: any(
        card["verdict_counts"].get("drop", {}).get("unknown")
        for card in cluster.get_status()["service_cards"]
    ))
    assert cluster.run("conntrack", "-L", "-p", "tcp").stdout == ""


def load_listing(cluster, listing, *options):
    path = cluster.directory / "listing"
    path.write_text(listing)
    result = cluster.run("conntrack", "-R", path, *options)
    assert "2 flow entries have been created" in result.stderr


@pytest.mark.parametrize("listing_options", [(), ("-o", "save")])
def test_download_survives_a_cutover_from_the_kernel(topology, cluster, listing_options):
    cluster.run_up()
    with run_kernel_firewall(topology):
        receivers = start_transfers(topology)
        listing = topology.firewall.run("conntrack", "-L", "-p", "tcp", *listing_options).stdout
    start_bridge_without_records(cluster)
    load_listing(cluster, listing)
    check_transfers(receivers)


def test_upload_is_picked_up_and_outlasts_the_pickup(topology, cluster):
    cluster.run_up()
    with run_kernel_firewall(topology):
        receivers = start_transfers(topology, "receive", "send")
    start_bridge_without_records(cluster)
    cluster.run("settings", "set", "tcp_pickup_duration_ms=600000")
    check_transfers(receivers)
    cluster.run("settings", "set", "tcp_pickup_duration_ms=1")
    wait_until(lambda: cluster.run_json("settings", "show")["tcp_pickup_duration_ms"] == 0)
    check_transfers(receivers)


def test_download_survives_an_upgrade(topology, cluster, request):
    cluster.executable = request.config.getoption("--old-executable") or EXECUTABLE
    cluster.run("up", "--service-cards=3", "--interface-cards=2", "--capacity=1M")
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "inside" oifgroup 2 accept')
    old_bridge = start_bridge(cluster)
    receivers = start_transfers(topology)
    stop_bridge(old_bridge)
    listing = cluster.run("conntrack", "-L").stdout
    cluster.run("down")

    cluster.executable = EXECUTABLE
    cluster.run_up()
    start_bridge_without_records(cluster)
    load_listing(cluster, listing, *DEVICE_OPTIONS)
    check_transfers(receivers)

"""Listings carry devices, and a load or its dry run gives devices to the lines that have none."""

import json

import pytest

from replay_client import DENIED, ESTABLISHED, NEW
from test_devices import (
    DMZ_TO_WAN, ESTABLISHED_RULE, LAN_TO_WAN, load_rules, make_flows, send_replies, send_requests)

DEVICE_RULES = (ESTABLISHED_RULE, 'iifname { "lan", "dmz" } oifname "wan" accept',
                'iifname "wan" oifname "lan" udp dport 53 accept')
# As Linux and releases up to 0.3.0 list them: one flow of each side and family.
LINES_WITHOUT_DEVICES = "".join(
    f"udp      17 99 src={source} dst={destination} sport=1024 dport=53 "
    f"src={destination} dst={source} sport=53 dport=1024 [ASSURED] mark=0 use=1\n"
    for pair in [("100.64.0.1", "203.0.113.1"), ("2001:db8:1000::1", "2001:db8:2000::1")]
    for source, destination in (pair, pair[::-1]))


def list_devices(cluster):
    lines = cluster.run("conntrack", "-L", "--json").stdout.splitlines()
    return {(record["source_address"], record["source_port"], record["destination_port"]):
            tuple(record.get(name) for name in ("iifname", "iifgroup", "oifname", "oifgroup"))
            for record in map(json.loads, lines)}


def test_every_listing_keeps_the_devices_through_a_restart(cluster, tmp_path):
    load_rules(cluster, *DEVICE_RULES)
    lan_flows, dmz_flows = map(make_flows, (5001, 5002))
    for flows, options in (lan_flows, (*LAN_TO_WAN, "--iifgroup=1")), (dmz_flows, DMZ_TO_WAN):
        assert send_requests(cluster, flows, *options) == {NEW}
    expected_devices = list_devices(cluster)
    assert set(expected_devices.values()) == {("lan", 1, "wan", None), ("dmz", None, "wan", None)}
    listings = [cluster.run("conntrack", "-L", *options).stdout
                for options in [(), ("-o", "extended,id"), ("-o", "save"), ("--json",)]]
    listings.append(listings[-1].rstrip())
    cluster.run("down")
    cluster.run_up()

    for listing in listings:
        cluster.run("conntrack", "-F")
        (tmp_path / "listing").write_text(listing)
        cluster.run("conntrack", "--load-file", tmp_path / "listing")
        assert list_devices(cluster) == expected_devices
    load_rules(cluster, ESTABLISHED_RULE, 'iifname "lan" accept')
    assert send_replies(cluster, lan_flows, *LAN_TO_WAN) == {ESTABLISHED}
    assert send_replies(cluster, dmz_flows, *DMZ_TO_WAN) == {DENIED}


def test_options_name_the_devices_of_both_sides_unless_a_line_has_its_own(cluster, tmp_path):
    load_rules(cluster, *DEVICE_RULES)
    listing = tmp_path / "listing"
    listing.write_text(LINES_WITHOUT_DEVICES)
    result = cluster.run("conntrack", "--load-file", listing, check=False)
    assert result.returncode == 1
    assert "add --iifname" in result.stderr and "--input-sources" in result.stderr
    assert list_devices(cluster) == {}

    command = ("-A -t 99 -s 100.64.0.2 -d 203.0.113.1 -p udp --sport 1 --dport 2 "
               "# iifname=dmz oifname=wan")
    listing.write_text(f"{LINES_WITHOUT_DEVICES}{command}\n")
    cluster.run("conntrack", "--load-file", listing, *LAN_TO_WAN)
    expected_devices = list_devices(cluster)
    assert {key[0]: (devices[0], devices[2]) for key, devices in expected_devices.items()} == {
        "100.64.0.1": ("lan", "wan"), "2001:db8:1000::1": ("lan", "wan"),
        "203.0.113.1": ("wan", "lan"), "2001:db8:2000::1": ("wan", "lan"),
        "100.64.0.2": ("dmz", "wan")}

    deleted_line = cluster.run("conntrack", "-D", "-s", "100.64.0.2", "-o", "save").stdout
    cluster.run("conntrack", *deleted_line.split())
    assert list_devices(cluster) == expected_devices


def test_dry_run_predicts_a_load_with_or_without_a_cluster(cluster, tmp_path):
    policy = load_rules(cluster, *DEVICE_RULES)
    listing = tmp_path / "listing"
    listing.write_text(LINES_WITHOUT_DEVICES)
    cases = [((), 0), (LAN_TO_WAN, 4), (DMZ_TO_WAN, 2)]

    def run_loads(*mode):
        results = [cluster.run("conntrack", "-R", listing, *options, *mode, check=False)
                   for options, _ in cases]
        return [(result.returncode, [line for line in result.stderr.splitlines()
                                     if line.startswith(str(listing))]) for result in results]

    predictions = run_loads("--dry-run")
    assert [(code, len(errors)) for code, errors in predictions] == [
        (int(count != 4), 4 - count) for _, count in cases]
    assert list_devices(cluster) == {}
    assert run_loads() == predictions
    cluster.run("down", "--no-wait")
    assert run_loads("--dry-run", "--policy", policy) == predictions
    assert "--policy" in cluster.run_failing("conntrack", "-R", listing, "--dry-run")


def test_listing_with_the_maximum_number_of_paths_loads_again(cluster, tmp_path):
    listing = tmp_path / "listing"
    lines = [f"udp      17 99 src=100.64.0.1 dst=203.0.113.1 sport={port} dport=1 src=203.0.113.1 "
             f"dst=100.64.0.1 sport=1 dport={port} iifname=vlan{port % 127}\n"
             for port in range(20_000)]
    listing.write_text("".join(lines))
    cluster.run("conntrack", "-R", listing)
    assert list_devices(cluster) == {
        ("100.64.0.1", port, 1): (f"vlan{port % 127}", None, None, None) for port in range(20_000)}
    listing.write_text("".join(lines[:127]) + lines[0].replace("vlan0", "other"))
    assert "more than 127 device paths" in cluster.run_failing(
        "conntrack", "-R", listing, "--dry-run")


@pytest.mark.parametrize("arguments, message", [
    (("-R", "-", "--input-sources=10.0.0.0/8"), "--input-sources requires --iifname"),
    (("-R", "-", "--iifname=a", "--input-sources=10.0.0.0/33"), "must be ADDRESS/LENGTH"),
    (("-R", "-", "--policy=file"), "--policy requires --dry-run"),
    (("-L", "--dry-run"), "--dry-run requires --load-file"),
    (("-L", "expect"), "TABLE 'expect' must be conntrack"),
])
def test_usage_errors(create_cluster, arguments, message):
    result = create_cluster().run("conntrack", *arguments, check=False)
    assert result.returncode == 2 and message in result.stderr

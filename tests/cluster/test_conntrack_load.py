"""`flowring conntrack -I`, `-A`, `-o save` and `--load-file`."""

import gzip
import os
import re
import signal
import subprocess

import pytest

from replay_client import ESTABLISHED, UNKNOWN, replay_packets
from synthetic_packets import ACK, RST, SYN, Direction

WEB = "-t 900 -p tcp -s 100.64.0.1 -d 203.0.113.1 --sport 40000 --dport 443 --state ESTABLISHED"
ADDRESSES = "-s 2001:db8:1000::1 -d 2001:db8::2"


def list_records(cluster, *options):
    return remove_timeouts(cluster.run("conntrack", "-L", *options).stdout)


def remove_timeouts(listing):
    return sorted(re.sub(r"(?m)^(\w+ +\d+) \d+", r"\1", listing).splitlines())


def build_listing(record_count):
    lines = []
    for index in range(record_count):
        host, port = divmod(index, 1000)
        source, destination = [
            (f"100.64.1.{host % 256}", "203.0.113.1"), (f"2001:db8:1000::1:{host}", "2001:db8::2")
        ][index % 2]
        lines.append(
            f"tcp      6 7000 ESTABLISHED src={source} dst={destination} sport={port} dport=443 "
            f"src={destination} dst={source} sport=443 dport={port} [ASSURED] mark=0 use=1\n"
        )
    return "".join(lines)


def load_content(cluster, content, *options):
    path = cluster.directory / "listing"
    path.write_bytes(content)
    return cluster.run("conntrack", "--load-file", path, *options, check=False)


@pytest.mark.parametrize("linux_state, status, expected_state", [
    ("(null)", "UNSET", "HEARTBEAT_SENT"),
    ("(null)", "SEEN_REPLY", "ESTABLISHED"),
    ("HEARTBEAT_ACKED", "SEEN_REPLY", "ESTABLISHED"),
])
def test_linux_states_of_a_secondary_sctp_path_load(cluster, linux_state, status, expected_state):
    line = f"-A -t 29 -u {status} -p sctp {ADDRESSES} --sport 1 --dport 443 --state {linux_state}\n"
    result = load_content(cluster, line.encode())
    assert result.returncode == 0, result.stderr
    [record] = list_records(cluster)
    assert f" {expected_state} " in record


def test_created_record_admits_replies_and_passes_the_policy(cluster):
    reply = [Direction("100.64.0.1", "203.0.113.1").get_reverse().build_tcp(ACK, 1, 1)]
    assert replay_packets(cluster, reply) == [UNKNOWN]
    assert "1 flow entries have been created" in cluster.run("conntrack", "-I", *WEB.split()).stderr
    assert replay_packets(cluster, reply) == [ESTABLISHED]
    assert "already exists" in cluster.run_failing("conntrack", "-I", *WEB.split())
    assert "1 flow entries have been found" in cluster.run("conntrack", "-A", *WEB.split()).stderr
    denied_record = WEB.replace("443", "23").split()
    assert "the policy denies" in cluster.run_failing("conntrack", "-I", *denied_record)
    for arguments in (["-I", *WEB.split()[2:]], ["-L", "-t", 5]):
        assert cluster.run("conntrack", *arguments, check=False).returncode == 2
    assert len(list_records(cluster)) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace requires root")
def test_saved_table_survives_a_round_trip_through_linux(cluster):
    records = [
        WEB,
        f"-t 99 {ADDRESSES} -p udp --sport 1 --dport 2 -w 7",
        f"-t 99 {ADDRESSES} -p sctp --sport 1 --dport 2 --state ESTABLISHED -u SEEN_REPLY",
        f"-t 99 {ADDRESSES} -p icmpv6 --icmpv6-type 128 --icmpv6-id 5",
        f"-t 99 {ADDRESSES} -p gre --srckey 0 --dstkey 26",
        f"-t 99 {ADDRESSES} -p 50 -u SEEN_REPLY",
    ]
    commands = "".join(f"-I {line}\n" for line in records)
    assert load_content(cluster, commands.encode()).returncode == 0
    expected_records = list_records(cluster)
    assert len(expected_records) == len(records)
    kernel_listing = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", "conntrack --load-file - && conntrack -L"],
        input=cluster.run("conntrack", "-L", "-o", "save").stdout, text=True,
    )
    assert remove_timeouts(kernel_listing) == expected_records
    cluster.run("conntrack", "-F")
    assert load_content(cluster, kernel_listing.encode()).returncode == 0
    assert list_records(cluster) == expected_records


def test_rejected_lines_are_reported_and_the_others_are_loaded(cluster):
    text = f"\ufeff# Saved\r\n\r\n-A {WEB.replace('443', '23')}\r\n-A -t x\r\n-A {WEB}\n"
    result = load_content(cluster, text.encode())
    assert result.returncode == 1
    for message in ("listing:3: the policy denies", "listing:4: --src is missing",
                    "1 flow entries have been created", "2 flow entries have been rejected"):
        assert message in result.stderr
    for content, message in [(text.encode("utf-16"), "UTF-16"),
                             (gzip.compress(b"-A"), "compressed"),
                             (b"x" * 3_000_000, "listing:1: the line exceeds")]:
        result = load_content(cluster, content)
        assert result.returncode == 1 and message in result.stderr
    assert "cannot read" in cluster.run_failing("conntrack", "-R", cluster.directory / "absent")
    assert load_content(cluster, b"").returncode == 0
    assert load_content(cluster, build_listing(10).encode(), "-f", "ipv6").returncode == 0
    assert len(list_records(cluster)) == 6


def test_listing_without_a_record_gives_a_warning(cluster):
    for content in (b"", b"# Saved\n"):
        result = load_content(cluster, content)
        assert result.returncode == 0
        assert "warning: the file has no matching record" in result.stderr
    assert "warning" not in load_content(cluster, f"-A {WEB}\n".encode()).stderr


def test_truncated_last_line_is_rejected(cluster):
    """Each prefix would be valid, with another port or zone."""
    for line in (f"-A -t 99 {ADDRESSES} -p udp --sport 1 --dport 53",
                 build_listing(1).replace("use=1\n", "zone=12")):
        result = load_content(cluster, f"-A {WEB}\n{line[:-1]}".encode())
        assert result.returncode == 1
        assert "listing:2: the last line has no line feed, so the file may be" in result.stderr
    assert len(list_records(cluster)) == 1


def test_policy_sees_the_devices_of_a_loaded_record(start_cluster, tmp_path):
    policy = tmp_path / "policy.nft"
    chain = "type filter hook forward priority 0; policy drop; iifname inside accept;"
    policy.write_text(f"table inet firewall {{\nchain forward {{ {chain} }}\n}}\n")
    cluster = start_cluster("--policy", policy)
    listing = build_listing(10).encode()
    assert "10 flow entries have been rejected" in load_content(cluster, listing).stderr
    assert load_content(cluster, listing, "--iifname", "inside").returncode == 0
    policy.write_text(policy.read_text().replace("accept", "counter accept"))
    cluster.run("policy", "load", policy)
    assert len(list_records(cluster)) == 10


def test_listing_restores_the_zone_of_each_record(cluster):
    for zone in (0, 5, 65535):
        cluster.run("conntrack", "-I", "-t", 100, "-w", zone, *ADDRESSES.split(), "-p", "udp",
                    "--sport", 1, "--dport", 443)
    for options in ((), ("-o", "save")):
        listing = cluster.run("conntrack", "-L", *options).stdout
        cluster.run("conntrack", "-F")
        assert load_content(cluster, listing.encode()).returncode == 0
        for zone in (0, 5, 65535):
            assert len(cluster.run("conntrack", "-L", "-w", zone).stdout.splitlines()) == 1


def test_full_table_rejects_the_remaining_records(start_cluster):
    cluster = start_cluster("--capacity", "10k")
    result = load_content(cluster, build_listing(50_000).encode())
    assert result.returncode == 1 and re.search("refused: (table|replica)_full", result.stderr)
    assert f" {len(list_records(cluster))} flow entries have been created" in result.stderr


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_no_record_is_lost_if_cards_fail_during_and_after_a_load(start_cluster, transport):
    cluster = start_cluster("--transport", transport)
    listing = build_listing(200_000)
    pids = [card["pid"] for card in cluster.get_status()["service_cards"]]
    loader = cluster.start("conntrack", "--load-file", "-", stdin=subprocess.PIPE)
    middle = len(listing) // 2
    loader.stdin.write(listing[:middle])
    os.kill(pids[0], signal.SIGKILL)
    errors = loader.communicate(listing[middle:])[1]
    assert loader.returncode == 0 and " 200000 flow entries have been created" in errors, errors
    cluster.wait_until_balanced()
    os.kill(pids[1], signal.SIGKILL)
    assert list_records(cluster) == remove_timeouts(listing)


def test_reset_connections_stay_closed_under_a_shorter_close_timeout(cluster):
    cluster.run("settings", "set", "tcp_closed_timeout_ms=300000")
    client = Direction("100.64.0.1", "203.0.113.1")
    server = client.get_reverse()
    replay_packets(cluster, [client.build_tcp(SYN, 0, 0), server.build_tcp(SYN | ACK, 0, 1),
                             client.build_tcp(ACK, 1, 1), client.build_tcp(RST, 1, 0)])
    listings = [cluster.run("conntrack", "-L", *options).stdout for options in ([], ["-o", "save"])]
    cluster.run("settings", "set", "tcp_closed_timeout_ms=100000")
    for listing in listings:
        cluster.run("conntrack", "-F")
        assert load_content(cluster, listing.encode()).returncode == 0
        assert replay_packets(cluster, [server.build_tcp(ACK, 1, 1)]) == [ESTABLISHED]
        record = cluster.run_json("conntrack", "-L")
        assert record["state"] == "CLOSE" and record["timeout_s"] <= 100

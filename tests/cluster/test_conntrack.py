"""`flowring conntrack` against running clusters."""

import json
import os
import re
import signal

import pytest

import replay_client
from cluster import COMMAND_TIMEOUT_S, wait_until
from synthetic_packets import ACK, FIN, RST, SYN, Direction, pack_capture

WEB = Direction("100.64.0.1", "203.0.113.1")
VOICE = Direction("2001:db8:1000::1", "2001:db8::2", 5004, 5006)
WEB_TUPLE = "-p tcp -s 100.64.0.1 -d 203.0.113.1 --sport 40000 --dport 443".split()
HANDSHAKE = [
    WEB.build_tcp(SYN, 0), WEB.get_reverse().build_tcp(SYN | ACK, 0, 1), WEB.build_tcp(ACK, 1, 1),
]


@pytest.fixture(params=["auto", "udp"])
def cluster(request, start_cluster):
    timeouts = [
        f"--set={name}_timeout_ms=600000" for name in ("udp_unreplied", "icmp", "tcp_closed")
    ]
    return start_cluster("--transport", request.param, *timeouts)


def replay_packets(cluster, packets, *options):
    path = cluster.directory / "packets.pcap"
    path.write_bytes(pack_capture(packets))
    return [line.split()[1] for line in cluster.run("replay", path, *options).stdout.splitlines()]


def open_flows(cluster, flow_count):
    """Returns their sorted (source address, source port) pairs."""
    flows = [
        flow._replace(source_port=port) for port in range(flow_count // 2) for flow in (WEB, VOICE)
    ]
    packets = [flow.build_udp() for flow in flows]

    def send_remaining_packets():
        """An overloaded card may refuse these flows, which come from only two addresses."""
        refusal = "refused overload"
        verdicts = replay_client.replay_packets(cluster, packets)
        assert set(verdicts) <= {replay_client.NEW, refusal}
        packets[:] = [packet for packet, verdict in zip(packets, verdicts) if verdict == refusal]
        return not packets

    wait_until(send_remaining_packets)
    return sorted((flow.source, str(flow.source_port)) for flow in flows)


def parse_flows(output):
    return sorted(re.findall(r"^.*? src=(\S+) \S+ sport=(\d+)", output, re.MULTILINE))


def start_listener(cluster, *options):
    listener = cluster.start("conntrack", "-E", *options)
    assert "listening" in listener.stderr.readline()
    return listener


def stop_listener(listener):
    listener.send_signal(signal.SIGINT)
    output, errors = listener.communicate(timeout=COMMAND_TIMEOUT_S)
    assert listener.returncode == 0, errors
    assert errors.endswith(f": {len(output.splitlines())} flow events have been shown.\n")
    return output, errors


def test_list_get_count_and_statistics(cluster):
    replay_packets(cluster, [*HANDSHAKE, WEB.build_icmp(8, 0, 7)])
    replay_packets(cluster, [VOICE.build_udp()], "--zone", 5)

    listing = cluster.run("conntrack", "-L", "conntrack")
    assert listing.stderr == "flowring conntrack: 3 flow entries have been shown.\n"
    assert "type=8 code=0 id=7 [UNREPLIED]" in listing.stdout
    assert cluster.run_json("conntrack", "-L", "-w", 5)["source_address"] == VOICE.source
    assert cluster.run("conntrack", "-L", "-p", "sctp").stdout == ""
    assert cluster.run("conntrack", "-C").stdout == "3\n"
    statistics = cluster.run("conntrack", "-S").stdout
    assert sum(map(int, re.findall(r"cpu=\d+ *\tfound=.* insert=(\d+) ", statistics))) == 3

    record = cluster.run_json("conntrack", "-G", *WEB_TUPLE)
    assert record["state"] == "ESTABLISHED"
    assert "ip saddr $subscribers_ipv4" in record["rule"]
    policy_lines = cluster.run("policy", "show").stdout.splitlines()
    assert record["rule"] in policy_lines[record["rule_line"] - 1]
    assert cluster.get_member(record["owner"])["owned_record_count"] > 0
    assert cluster.get_member(*record["replicas"])["replica_record_count"] > 0
    assert cluster.run("conntrack", "-G", *WEB_TUPLE, "-w", 5, check=False).returncode == 1


def test_deletion_survives_owner_crash(cluster):
    replay_packets(cluster, [*HANDSHAKE, VOICE.build_udp()])
    owner = cluster.get_member(cluster.run_json("conntrack", "-G", *WEB_TUPLE)["owner"])
    deletion = cluster.run("conntrack", "-D", "-s", "100.64.0.0/10")
    os.kill(owner["pid"], signal.SIGKILL)

    assert parse_flows(deletion.stdout) == [(WEB.source, "40000")]
    assert deletion.stderr == "flowring conntrack: 1 flow entries have been deleted.\n"
    assert cluster.run("conntrack", "-D", *WEB_TUPLE, check=False).returncode == 1
    replies = [WEB.get_reverse().build_tcp(ACK, 1, 1), VOICE.get_reverse().build_udp()]
    assert replay_packets(cluster, replies) == ["drop", "accept"]


def test_flush_by_family(cluster):
    flows = open_flows(cluster, 20_000)
    assert cluster.run("conntrack", "-F", "-f", "ipv6").stdout == ""
    assert parse_flows(cluster.run("conntrack", "-L").stdout) == flows[:10_000]
    assert "has been emptied" in cluster.run("conntrack", "-F").stderr
    cards = cluster.get_status()["service_cards"]
    assert sum(card["owned_record_count"] + card["replica_record_count"] for card in cards) == 0


def test_listing_has_each_record_once_across_rebalance_and_failover(cluster):
    flows = open_flows(cluster, 100_000)
    listing = cluster.start("conntrack", "-L")  # It advances only while the test reads the pipe.
    output = listing.stdout.read(2_000_000)
    addition = cluster.start("card", "add")
    wait_until(lambda: addition.poll() is not None or cluster.get_status()["rebalancing"])
    output += listing.stdout.read(4_000_000)
    assert addition.wait() == 0
    os.kill(cluster.get_status()["service_cards"][0]["pid"], signal.SIGKILL)
    output += listing.stdout.read(3_000_000)
    os.kill(cluster.wait_until_balanced()["service_cards"][1]["pid"], signal.SIGSTOP)
    output += listing.stdout.read()
    assert listing.wait() == 0, listing.stderr.read()
    assert parse_flows(output) == flows


def test_events_of_one_tuple(cluster):
    listener = start_listener(cluster, "--json", "-o", "timestamp", "-p", "tcp")
    destroy_listener = start_listener(cluster, "-e", "DESTROY")
    close = [WEB.build_tcp(FIN | ACK, 1, 1), WEB.build_tcp(RST, 1)]
    replay_packets(cluster, [*HANDSHAKE, HANDSHAKE[2], *close, *HANDSHAKE, VOICE.build_udp()])
    cluster.run("conntrack", "-D", *WEB_TUPLE)
    cluster.run("settings", "set", "udp_unreplied_timeout_ms=5000")
    wait_until(lambda: cluster.get_status()["connection_count"] == 0)

    events = [json.loads(line) for line in stop_listener(listener)[0].splitlines()]
    opening = ["NEW SYN_SENT", "UPDATE SYN_RECV", "UPDATE ESTABLISHED"]
    assert ["{event} {state}".format(**event) for event in events] == [
        *opening, "UPDATE FIN_WAIT", "UPDATE CLOSE", "DESTROY CLOSE",
        *opening, "DESTROY ESTABLISHED",
    ]
    lines = stop_listener(destroy_listener)[0].splitlines()
    assert len(lines) == 3
    assert max(lines).startswith(f"[DESTROY] udp      17 src={VOICE.source} ")


def test_events_follow_added_card_and_ignore_moves(cluster):
    listener = start_listener(cluster)
    cluster.run("card", "add")
    flows = open_flows(cluster, 4000)
    cluster.run("card", "add")
    card = cluster.get_status()["service_cards"][0]
    os.kill(card["pid"], signal.SIGKILL)
    cluster.run("conntrack", "-L")  # Waits for the failover.
    open_flows(cluster, 4000)
    cluster.wait_until_balanced()

    output, errors = stop_listener(listener)
    assert parse_flows(output) == flows
    assert output.count("[NEW]") == len(flows)
    assert f"service card {card['id']} " in errors


def test_slow_reader_counts_missed_events(cluster):
    listener = start_listener(cluster, "--buffer-size", "100k")
    open_flows(cluster, 100_000)
    output, errors = stop_listener(listener)
    missed_count = int(re.search(r"(\d+) flow events have been missed", errors)[1])
    assert missed_count > 0
    assert len(output.splitlines()) + missed_count == 100_000


def test_wrong_key_reads_nothing(cluster, tmp_path):
    replay_packets(cluster, HANDSHAKE)
    (tmp_path / "client.toml").write_text((cluster.directory / "client.toml").read_text())
    (tmp_path / "cluster.key").touch(0o600)
    (tmp_path / "cluster.key").write_text("12" * 32)
    assert "another key" in cluster.run_failing("conntrack", "-L", "--directory", tmp_path)


@pytest.mark.parametrize(
    "arguments",
    ["", "-L -C", "-L expect", "-L -e NEW", "-L -o xml", "-L --dport 80", "-C -p tcp", "-F -p tcp",
     "-G -p tcp -s 192.0.2.1", "-D -s 192.0.2.300", "-E -e OLD", "-D --iifname eth0",
     "-L --oifgroup 2"],
)
def test_usage_errors_exit_with_2(create_cluster, arguments):
    result = create_cluster().run("conntrack", *arguments.split(), check=False)
    assert (result.returncode, result.stdout) == (2, "")

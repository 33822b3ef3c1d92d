import os
import signal
import subprocess
from collections import Counter
from random import Random

from replay_client import (
    DENIED, ESTABLISHED, INVALID, NEW, UNKNOWN, parse_verdicts, replay_packets,
)
from synthetic_packets import ACK, RST, SYN, TCP, UDP, Direction, corrupt_packet, pack_capture

CLIENT = Direction("100.64.0.1", "203.0.113.1")
EXCHANGE = [CLIENT.build_udp(), CLIENT.get_reverse().build_udp()]


def test_truncated_capture_fails_after_its_complete_packets(cluster, tmp_path):
    capture = tmp_path / "truncated.pcap"
    capture.write_bytes(pack_capture(EXCHANGE * 2)[:-5])
    result = cluster.run("replay", capture, check=False)
    assert parse_verdicts(result.stdout) == [NEW, ESTABLISHED, ESTABLISHED]
    assert result.returncode == 1
    assert "is truncated" in result.stderr and "after 3 packets" in result.stderr
    assert "cannot open" in cluster.run_failing("replay", tmp_path / "missing.pcap")
    assert "--speed=0" in cluster.run_failing("replay", capture, "--speed", 0)


def test_standard_input_gets_verdicts_before_it_ends(cluster):
    process = cluster.start("replay", "-", stdin=subprocess.PIPE)
    process.stdin.buffer.write(pack_capture(EXCHANGE))
    process.stdin.flush()
    output = process.stdout.readline() + process.stdout.readline()
    assert parse_verdicts(output) == [NEW, ESTABLISHED]
    process.communicate(timeout=60)
    assert process.returncode == 0


def test_malformed_and_last_hop_packets(cluster):
    last_hop = CLIENT.build_ip(UDP, CLIENT.pack_udp(), hop_limit=1)
    verdicts = replay_packets(cluster, [bytes(30), EXCHANGE[0][:15], last_hop])
    assert verdicts == ["skip not_ip", INVALID, INVALID]
    assert replay_packets(cluster, [last_hop], "--bridged") == [NEW]


def test_checksums_are_verified_on_request_unless_offloaded(cluster):
    syn, reset = CLIENT.build_tcp(SYN), CLIENT.build_tcp(RST, 1)
    offloaded_syn = syn[:10] + bytes(2) + syn[12:36] + bytes(4)
    packets = [corrupt_packet(syn), offloaded_syn, corrupt_packet(reset),
               CLIENT.get_reverse().build_tcp(SYN | ACK, 0, 1)]
    verdicts = replay_packets(cluster, packets, "--verify-checksums")
    assert verdicts == [INVALID, NEW, INVALID, ESTABLISHED]
    assert replay_packets(cluster, packets[:1], "--zone", 1) == [NEW]


def test_fragments_meet_through_the_cluster_and_free_their_identifier(cluster, tmp_path):
    cluster.run("settings", "set", "max_hold_ms=9000")
    fragments = CLIENT.build_fragments(UDP, CLIENT.pack_udp(150), identifier=1)
    clients = []
    for index, fragment in enumerate(fragments):
        (tmp_path / f"{index}.pcap").write_bytes(pack_capture([fragment]))
        clients.append(cluster.start("replay", tmp_path / f"{index}.pcap"))
    assert [parse_verdicts(client.communicate(timeout=60)[0]) for client in clients] == [[NEW]] * 3
    cluster.run("settings", "set", "max_hold_ms=2000")
    assert replay_packets(cluster, fragments[1:]) == [UNKNOWN] * 2
    assert cluster.run("conntrack", "-C").stdout.split() == ["1"]


def test_incomplete_or_overlapping_datagram_creates_no_record(cluster):
    first, middle, last = CLIENT.build_fragments(UDP, CLIENT.pack_udp(150), identifier=1)
    overlap = CLIENT.build_fragments(UDP, CLIENT.pack_udp(150), identifier=1, size=72)[1]
    assert replay_packets(cluster, [first, middle]) == [UNKNOWN] * 2
    assert replay_packets(cluster, [first, middle, overlap, last]) == [INVALID] * 3 + [UNKNOWN]
    assert cluster.run("conntrack", "-C").stdout.split() == ["0"]


def test_tcp_header_can_be_split_over_fragments(cluster):
    for flow, verdict in [(CLIENT, NEW), (CLIENT._replace(destination_port=23), DENIED)]:
        fragments = flow.build_fragments(TCP, flow.pack_tcp(SYN), identifier=1, size=8)
        assert replay_packets(cluster, fragments) == [verdict] * 3


def test_orphans_between_the_fragments_of_a_datagram_change_no_verdict(cluster):
    first, middle, last = CLIENT.build_fragments(UDP, CLIENT.pack_udp(150), identifier=0)
    orphans = [CLIENT.build_fragments(UDP, CLIENT.pack_udp(150), identifier)[-1]
               for identifier in range(1, 9000)]
    verdicts = replay_packets(cluster, [last, *orphans, first, middle])
    # pytest would take ten minutes to show the difference of the whole lists.
    assert [verdicts[0], *verdicts[-2:]] == [NEW] * 3
    assert Counter(verdicts[1:-2]) == {UNKNOWN: len(orphans)}


def test_fragments_at_two_clients_keep_their_verdicts_while_cards_fail(start_cluster):
    cluster = start_cluster("--interface-cards", 6)
    cluster.run("settings", "set", "max_hold_ms=2500")
    status, random = cluster.get_status(), Random(1)
    # Every round reuses the identifiers of the previous one.
    victims = dict(zip(range(10, 30, 3),
                       [status["service_cards"][0], *status["interface_cards"][:-1]]))
    clients = [cluster.start("replay", "-", stdin=subprocess.PIPE) for _ in range(2)]
    for round_index in range(30):
        verdicts = random.choices([NEW, DENIED], k=200)
        flows = [CLIENT._replace(source_port=index, destination_port=80 if verdict == NEW else 23)
                 for index, verdict in enumerate(verdicts)]
        datagrams = [flow.build_fragments(TCP, flow.pack_tcp(SYN, length=200), flow.source_port)
                     for flow in flows]
        for index, client in enumerate(clients):
            capture = pack_capture([part for parts in datagrams for part in parts[index::2]])
            client.stdin.buffer.write(capture[24 if round_index else 0:])
            client.stdin.flush()
        for client in clients:
            lines = [client.stdout.readline()]
            if round_index in victims:  # The first result shows that datagrams are being decided.
                os.kill(victims.pop(round_index)["pid"], signal.SIGKILL)
            lines += [client.stdout.readline() for _ in range(2 * len(verdicts) - 1)]
            results = [" ".join(line.split()[1:3]) for line in lines]
            assert results[::2] == results[1::2] == verdicts


def test_port_scan_is_slowed_down_and_not_refused(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "5M")
    syns = [CLIENT._replace(destination=f"203.0.113.{host}").build_tcp(SYN) for host in range(16)]
    packets = [syn[:22] + port.to_bytes(2, "big") + syn[24:]
               for syn in syns for port in range(1024, 65536)]
    (tmp_path / "scan.pcap").write_bytes(pack_capture(packets))
    output = cluster.run("replay", tmp_path / "scan.pcap").stdout
    assert output.count("accept\tnew") == len(packets)

"""`flowring export` against running clusters, with the collectors of Debian."""

import csv
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path

import pytest

from cluster import COMMAND_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster, finish_traffic, wait_until
from replay_client import NEW, replay_packets
from synthetic_packets import ACK, FIN, RST, SYN, Direction
from test_metrics import fetch_complete_metrics, select_values

WEB = Direction("100.64.0.1", "203.0.113.1")
VOICE = Direction("2001:db8:1000::1", "2001:db8::2", 5004, 5006)
# A wrong suspicion on a busy machine would permit duplicates.
SETTINGS = {
    "udp_unreplied_timeout_ms": 600_000, "icmp_timeout_ms": 600_000,
    "tcp_closed_timeout_ms": 600_000, "suspicion_timeout_ms": 900, "heartbeat_timeout_ms": 60_000,
    "lease_duration_ms": 40, "flow_log_interim_ms": 0,
}


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("flow_log") / "cluster")
    try:
        cluster.run_up(*(f"--set={name}={value}" for name, value in SETTINGS.items()))
        yield cluster
    finally:
        cluster.close()


@pytest.fixture
def cluster(shared_cluster):
    """Has no connection and no exporter name."""
    yield shared_cluster
    for exporter in shared_cluster.run_json("export", "list"):
        shared_cluster.run("export", "forget", exporter["name"])
    shared_cluster.run("conntrack", "-F")
    shared_cluster.run("settings", "set", "flow_log_interim_ms=0", "flow_log_buffer_kib=0")


def start_exporter(cluster, *arguments):
    exporter = cluster.start("export", *arguments)
    assert exporter.stderr.readline() == "exporting\n"
    return exporter


def wait_until_exported(cluster):
    wait_until(lambda: not any(
        exporter["buffered_record_count"] for exporter in cluster.run_json("export", "list")))


def stop_exporter(exporter):
    exporter.send_signal(signal.SIGTERM)
    errors = exporter.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    assert exporter.returncode == 0, errors
    return errors


def read_records(path, event="end"):
    records = map(json.loads, path.read_text().splitlines())
    return [record for record in records if record["event"] == event]


def end_flows(cluster, ports):
    """Opens and deletes one UDP flow for each port, each from an address of its own."""
    flows = [Direction(f"100.64.{port // 256}.{port % 256}", "203.0.113.1", port) for port in ports]
    assert set(replay_packets(cluster, [flow.build_udp() for flow in flows])) == {NEW}
    cluster.run("conntrack", "-F")


def build_handshake(flow):
    return [
        flow.build_tcp(SYN, 0), flow.get_reverse().build_tcp(SYN | ACK, 0, 1),
        flow.build_tcp(ACK, 1, 1),
    ]


def build_closed_connection(flow):
    return build_handshake(flow) + [
        flow.build_tcp(FIN | ACK, 1, 1), flow.get_reverse().build_tcp(FIN | ACK, 1, 2),
        flow.build_tcp(ACK, 2, 2),
    ]


def get_problems(cluster):
    return {(problem["kind"], problem["severity"])
            for problem in cluster.get_status()["health"]["problems"]}


def test_each_connection_has_one_record_with_its_reason(cluster, tmp_path):
    path = tmp_path / "flows.json"
    exporter = start_exporter(cluster, "--json", path)
    reset, denied = WEB._replace(source_port=2), WEB._replace(source_port=3, destination_port=7)
    start_time = time.time()
    replay_packets(cluster, [
        *build_closed_connection(WEB), *build_closed_connection(WEB), *build_handshake(reset),
        reset.build_tcp(RST, 1), VOICE.build_udp(), WEB.build_icmp(8, 0, 9), denied.build_udp(),
    ])
    end_time = time.time()
    cluster.run("settings", "set", "udp_port_5006_timeout_ms=1100")
    wait_until(lambda: any(record["family"] == "ipv6" for record in read_records(path)))
    cluster.run("settings", "set", "udp_port_5006_timeout_ms=0")
    policy = cluster.run("policy", "show").stdout
    for text in policy.replace("ct state", "udp dport 7 drop\nct state", 1), policy:
        (tmp_path / "policy.nft").write_text(text)
        cluster.run("policy", "load", tmp_path / "policy.nft")
    cluster.run("conntrack", "-F")
    wait_until_exported(cluster)

    assert stop_exporter(exporter) == "flowring export: 6 records have been exported.\n"
    records = read_records(path)
    assert sorted(
        (record["protocol"], record.get("source_port"), record["end_reason"]) for record in records
    ) == [
        ("icmp", None, "deleted"), ("tcp", 2, "reset"), ("tcp", 40000, "closed"),
        ("tcp", 40000, "closed"), ("udp", 3, "policy"), ("udp", 5004, "timeout"),
    ]
    assert len({record["record_id"] for record in records}) == 6
    assert len({record["flow_id"] for record in records}) == 5
    assert all(start_time - 1 < record["end_time"] < end_time + 1 for record in records)


def test_open_connection_has_interim_records(cluster, tmp_path):
    path = tmp_path / "flows.json"
    exporter = start_exporter(cluster, "--json", path)
    cluster.run("settings", "set", "flow_log_interim_ms=200")
    replay_packets(cluster, [VOICE.build_udp()])
    wait_until(lambda: len(read_records(path, "interim")) >= 3)
    stop_exporter(exporter)

    records = read_records(path, "interim")
    assert {record["source_address"] for record in records} == {VOICE.source}
    assert len({record["record_id"] for record in records}) == len(records)
    assert read_records(path) == []


def test_restarted_exporters_resume_and_divide_the_ring(cluster, tmp_path):
    paths = [tmp_path / f"{index}.json" for index in range(3)]
    exporter = start_exporter(cluster, "--json", paths[0])
    end_flows(cluster, range(500))
    stop_exporter(exporter)
    end_flows(cluster, range(500, 1000))
    wait_until(lambda: ("exporter_behind", "warning") in get_problems(cluster))
    cluster.run("card", "restart", "1")
    exporters = [
        start_exporter(cluster, "--json", paths[index], "--share", f"{index}/2") for index in (1, 2)
    ]
    wait_until_exported(cluster)
    wait_until(lambda: ("exporter_behind", "warning") not in get_problems(cluster))
    for exporter in exporters:
        stop_exporter(exporter)

    ports = [[record["source_port"] for record in read_records(path)] for path in paths]
    assert sorted(sum(ports, [])) == list(range(1000))
    assert len(ports[1]) > 150 and len(ports[2]) > 150


def test_full_buffer_counts_its_losses_and_spares_other_names(cluster, tmp_path):
    stop_exporter(start_exporter(cluster, "--json", tmp_path / "late.json", "--name", "late"))
    exporter = start_exporter(cluster, "--json", tmp_path / "timely.json", "--name", "timely")
    cluster.run("settings", "set", "flow_log_buffer_kib=16")
    for first_port in range(0, 1000, 100):
        end_flows(cluster, range(first_port, first_port + 100))
        wait_until(lambda: len(read_records(tmp_path / "timely.json")) == first_port + 100)
    stop_exporter(exporter)
    assert ("flow_records_lost", "critical") in get_problems(cluster)

    exporter = start_exporter(cluster, "--json", tmp_path / "late.json", "--name", "late")
    wait_until_exported(cluster)
    metrics = fetch_complete_metrics(cluster)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    manual = (REPOSITORY_DIRECTORY / "docs/flow-log.md").read_text()
    assert all(select_values(metrics, name) for name in re.findall(r"flowring_(\w+)", manual))
    late, timely = cluster.run_json("export", "list")
    assert late["lost_record_count"] == 1000 - len(read_records(tmp_path / "late.json")) > 0
    assert timely["lost_record_count"] == 0
    cluster.run("export", "forget", "late")
    assert "forget" in exporter.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    assert exporter.returncode == 1
    assert ("flow_records_lost", "critical") not in get_problems(cluster)


@pytest.fixture
def logging_policy(cluster, tmp_path):
    policy = cluster.run("policy", "show").stdout
    path = tmp_path / "log.nft"
    path.write_text("""table inet t { chain c { type filter hook forward priority 0;
        ct state established accept
        udp dport 7 log prefix "%s\\ é: " drop
        udp dport 8 limit rate 1/hour burst 3 packets log prefix "limited"
        icmp type echo-reply log
    }; }
    """)
    cluster.run("policy", "load", path)
    yield
    path.write_text(policy)
    cluster.run("policy", "load", path)


def test_log_statement_gives_the_packet_and_its_rule(cluster, logging_policy, tmp_path):
    path = tmp_path / "flows.json"
    exporter = start_exporter(cluster, "--json", path)
    replay_packets(cluster, [
        VOICE._replace(destination_port=7).build_udp(), WEB.get_reverse().build_icmp(0, 0, 9),
        *[WEB._replace(destination_port=8).build_udp()] * 50,
    ], "--iifname", "lan", "--oifname", "wan")
    wait_until_exported(cluster)
    stop_exporter(exporter)

    denied, *limited, reply = sorted(read_records(path, "log"), key=lambda item: item["rule_line"])
    assert denied.items() >= {
        "source_address": VOICE.source, "destination_port": 7, "prefix": "%s\\ é: ",
        "rule_line": 3, "verdict": "drop", "iifname": "lan", "oifname": "wan",
    }.items()
    assert [(record["prefix"], record["verdict"]) for record in limited] == [
        ("limited", "accept")] * 3
    assert reply.items() >= {
        "source_address": WEB.destination, "icmp_type": 0, "icmp_id": 9, "prefix": ""}.items()


def test_logged_packets_displace_no_connection(cluster, logging_policy, tmp_path):
    path = tmp_path / "flows.json"
    stop_exporter(start_exporter(cluster, "--json", path))
    cluster.run("settings", "set", "flow_log_buffer_kib=64")
    replay_packets(cluster, [
        WEB._replace(source_port=port, destination_port=7).build_udp() for port in range(5000)])
    end_flows(cluster, range(500))
    exporter = start_exporter(cluster, "--json", path)
    wait_until_exported(cluster)
    stop_exporter(exporter)

    [status] = cluster.run_json("export", "list")
    assert (len(read_records(path)), status["lost_record_count"]) == (500, 0)
    assert status["lost_log_record_count"] == 5000 - len(read_records(path, "log")) > 4000


def find_udp_port():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def get_udp_queue_size(port):
    """Returns None while no socket has `port` on the loopback address."""
    for line in Path("/proc/net/udp").read_text().splitlines():
        if line.split()[1] == f"0100007F:{port:04X}":
            return int(line.split()[4].partition(":")[2], 16)


def test_nfdump_shows_the_connections(cluster, tmp_path):
    port = find_udp_port()
    collector = subprocess.Popen(["nfcapd", "-b", "127.0.0.1", "-p", str(port), "-w", tmp_path])
    try:
        wait_until(lambda: get_udp_queue_size(port) is not None)
        exporter = start_exporter(cluster, "--ipfix", f"127.0.0.1:{port}")
        start_time = time.time()
        replay_packets(cluster, [*build_handshake(WEB), VOICE.build_udp(), WEB.build_icmp(8, 0, 9)])
        end_time = time.time()
        cluster.run("conntrack", "-F")
        wait_until_exported(cluster)
        stop_exporter(exporter)
        wait_until(lambda: get_udp_queue_size(port) == 0)
    finally:
        collector.terminate()
        collector.wait()

    line_format = "fmt:%pr %sa %sp %da %dp %te"
    lines = subprocess.check_output(
        ["nfdump", "-R", tmp_path, "-q", "-6", "-N", "-o", line_format], text=True)
    rows = sorted(line.split() for line in lines.splitlines())
    assert [row[:5] for row in rows] == [
        ["1", WEB.source, "0", WEB.destination, "8.0"],
        ["17", VOICE.source, "5004", VOICE.destination, "5006"],
        ["6", WEB.source, "40000", WEB.destination, "443"],
    ]
    for row in rows:
        assert start_time - 1 < datetime.fromisoformat("T".join(row[5:])).timestamp() < end_time + 1


class StreamCollector:
    """Receives one TCP connection, and refuses it before start()."""

    def __init__(self):
        self.listener = socket.socket()
        self.listener.bind(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.data = b""
        self.thread = threading.Thread(target=self._receive_connection, daemon=True)

    def start(self):
        self.listener.listen()
        self.thread.start()

    def _receive_connection(self):
        with self.listener, self.listener.accept()[0] as connection:
            self.data = connection.makefile("rb").read()

    def get_data(self):
        self.thread.join(COMMAND_TIMEOUT_S)
        return self.data


def dump_ipfix(data):
    result = subprocess.run(["ipfixDump", "--in", "-"], input=data, capture_output=True, check=True)
    assert result.stderr == b""
    return result.stdout.decode()


def test_tcp_collectors_that_start_late_get_every_record(cluster):
    ipfix, syslog = StreamCollector(), StreamCollector()
    exporters = [
        start_exporter(cluster, f"--{name}", collector.endpoint, "--tcp", "--name", name)
        for name, collector in (("ipfix", ipfix), ("syslog", syslog))
    ]
    end_flows(cluster, range(2000))
    for exporter, collector in zip(exporters, (ipfix, syslog)):
        assert "Connection refused; retrying" in exporter.stderr.readline()
        collector.start()
    wait_until_exported(cluster)
    for exporter in exporters:
        stop_exporter(exporter)

    ports = re.findall(r"sourceTransportPort : (\d+)", dump_ipfix(ipfix.get_data()))
    assert sorted(map(int, ports)) == list(range(2000))
    ports, data = [], syslog.get_data()
    while data:
        size, data = data.split(b" ", 1)
        match = re.fullmatch(rb"<134>1 \S+Z \S+ flowring - end - (.*)", data[:int(size)])
        ports.append(json.loads(match[1])["source_port"])
        data = data[int(size):]
    assert sorted(ports) == list(range(2000))


@pytest.mark.parametrize("arguments, message", [
    ((), "--json, --ipfix or --syslog is required"),
    (("--ipfix", "127.0.0.1"), "must be HOST:PORT"),
    (("--syslog", "::1:514"), "must be HOST:PORT"),
    (("--json", "/nonexistent/flows.json"), "cannot open /nonexistent/flows.json"),
    (("--json", "-", "--share", "0/2"), "--share=0/2 must be I/N"),
    (("--json", "-", "--name", "a b"), "must have 1 to 64 letters"),
    (("forget", "absent"), "no exporter has the name 'absent'"),
])
def test_bad_arguments_register_no_name(cluster, arguments, message):
    assert message in cluster.run_failing("export", *arguments)
    assert cluster.run_json("export", "list") == []


def read_opened_connections(history_path):
    """Returns the tuples for which the generator got the verdict `accept new`."""
    with history_path.open() as history:
        return {
            (row["protocol"], row["source_address"], int(row["source_port"]),
             row["destination_address"], int(row["destination_port"]))
            for row in csv.DictReader(history, delimiter="\t")
            if (row["verdict"], row["reason"]) == ("accept", "new")
        }


def test_crashes_of_a_card_and_the_exporter_lose_no_connection(start_cluster, tmp_path):
    cluster = start_cluster("--set=max_hold_ms=3000", "--set=dns_timeout_ms=3100",
                            "--set=tcp_closed_timeout_ms=3100")
    path, history_path = tmp_path / "flows.json", tmp_path / "history.tsv"
    exporter = start_exporter(cluster, "--json", path)
    generator = cluster.start_traffic(
        10, "10k", "20k", ("--connection-rate", "2k", "--history", history_path))
    wait_until(lambda: path.stat().st_size > 100_000)
    exporter.kill()
    # The card then has records that no exporter has read.
    wait_until(lambda: cluster.run_json("export", "list")[0]["buffered_record_count"] > 500)
    os.kill(cluster.get_pids()["service-card-1"], signal.SIGKILL)
    exporter = start_exporter(cluster, "--json", path)
    finish_traffic(generator)
    cluster.run("conntrack", "-F")
    wait_until_exported(cluster)
    stop_exporter(exporter)

    records = {}
    for record in read_records(path):
        assert records.setdefault(record["record_id"], record) == record
    fields = "protocol source_address source_port destination_address destination_port".split()
    tuples = [tuple(record[field] for field in fields) for record in records.values()]
    assert sorted(tuples) == sorted(read_opened_connections(history_path))
    assert cluster.run_json("export", "list")[0]["lost_record_count"] == 0

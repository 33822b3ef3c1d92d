"""`flowring trace` against a running cluster."""

import os
import signal

import pytest

from cluster import wait_until
from replay_client import DENIED, ESTABLISHED, INVALID, NEW, RELATED, UNKNOWN, replay_packets
from synthetic_packets import ACK, FIN, RST, SYN, Direction

POLICY = """table inet firewall {
    include "services.nft"
    chain forward {
        type filter hook forward priority filter; policy drop;
        ct state established,related counter accept
        ct state invalid counter drop
        iifname "wan" counter drop
        ip saddr 100.64.0.0/10 jump services
        ip6 saddr 2001:db8:1000::/36 jump services
    }
}
"""
SERVICES = """chain services {
    tcp dport 23 counter drop
    counter accept
}
"""
FLOWS = [Direction("100.64.0.1", "203.0.113.1"), Direction("2001:db8:1000::1", "2001:db8::2")]
WEB = FLOWS[0]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "policy.nft").write_text(POLICY)
    (tmp_path / "services.nft").write_text(SERVICES)
    names = "tcp_half_open", "tcp_closed", "udp_unreplied", "icmp"
    return start_cluster("--policy", tmp_path / "policy.nft",
                         *(f"--set={name}_timeout_ms=600000" for name in names))


def format_tuple(flow, protocol, prefix=""):
    return [f"--{prefix}{name}={value}" for name, value in
            zip(("proto", "src", "dst", "sport", "dport"), (protocol, *flow))]


def trace_packet(cluster, flow, protocol, *options):
    return cluster.run_json("trace", *format_tuple(flow, protocol), *options)


def get_verdict(trace):
    return f"{trace['verdict']} {trace['reason']}"


def remove_timeout(record):
    return record and {name: value for name, value in record.items() if "timeout" not in name}


@pytest.mark.parametrize("client", FLOWS, ids=["ipv4", "ipv6"])
def test_trace_predicts_the_verdict_and_the_record(cluster, client):
    server, icmp = client.get_reverse(), client.get_icmp_protocol()
    request_type, reply_type, error_type = (128, 129, 1) if client.is_ipv6() else (8, 0, 3)

    def make_tcp(flow, names, flags, sequence):
        options = f"--tcp-flags={names}", f"--tcp-sequence={sequence}"
        return flow.build_tcp(flags, sequence, 101), (flow, "tcp", *options)

    def make_icmp(flow, icmp_type, payload=b"", *options):
        return (flow.build_icmp(icmp_type, 0, 7, payload),
                (flow[:2], icmp, f"--icmp-type={icmp_type}", "--icmp-id=7", *options))

    error = make_icmp(
        server, error_type, client.build_udp(), *format_tuple(client, "udp", "quoted-"))
    for (packet, arguments), expected_verdict in [
        (make_tcp(client, "ack", ACK, 101), UNKNOWN),
        (make_tcp(server, "syn", SYN, 100), DENIED),
        (make_tcp(client, "SYN", SYN, 100), NEW),
        (make_tcp(server, "syn,ack", SYN | ACK, 100), ESTABLISHED),
        (make_tcp(client, "ack", ACK, 101), ESTABLISHED),
        (make_tcp(client, "syn,fin", SYN | FIN, 101), INVALID),
        (make_tcp(server, "rst", RST, 50), INVALID),
        (make_tcp(server, "rst", RST, 101), ESTABLISHED),
        (error, UNKNOWN),
        ((client.build_udp(), (client, "udp")), NEW),
        (error, RELATED),
        (make_icmp(server, reply_type), UNKNOWN),
        (make_icmp(client, request_type), NEW),
        (make_icmp(server, reply_type), ESTABLISHED),
        ((client.build_ip(50, bytes(8)), (client[:2], 50)), NEW),
    ]:
        trace = trace_packet(cluster, *arguments, "--zone=5")
        assert [get_verdict(trace)] == replay_packets(cluster, [packet], "--zone=5")
        assert get_verdict(trace) == expected_verdict
        record = trace_packet(cluster, *arguments, "--zone=5")["record"]
        assert remove_timeout(record) == remove_timeout(trace["record_after"])
        assert (record is None) == (expected_verdict in (UNKNOWN, DENIED))
    assert trace_packet(cluster, client, "tcp", "--zone=5")["tcp_flags"] == ["ACK"]
    assert trace_packet(cluster, client, "tcp")["tcp_flags"] == ["SYN"]
    assert get_verdict(trace_packet(cluster, client, "sctp")) == NEW
    assert get_verdict(trace_packet(cluster, client, "sctp", "--sctp-chunk=data")) == UNKNOWN


def test_trace_names_the_deciding_rule(cluster):
    rule = trace_packet(cluster, WEB._replace(destination_port=23), "tcp")["rule"]
    assert rule.pop("file").endswith("services.nft")
    assert rule == {"line": 2, "text": "tcp dport 23 counter drop"}
    assert trace_packet(cluster, WEB, "tcp", "--iifname=wan")["rule"] == {
        "file": None, "line": 7, "text": 'iifname "wan" counter drop'}
    assert trace_packet(cluster, WEB.get_reverse(), "udp")["rule"] == {
        "file": None, "line": 0, "text": "policy drop"}
    replay_packets(cluster, [WEB.build_udp()])
    output = cluster.run("trace", *format_tuple(WEB.get_reverse(), "udp")).stdout
    assert "services.nft:3: counter accept\nrule:           line 5: ct state established" in output


def test_trace_finds_no_loaded_record_that_a_device_rule_has_ended(cluster, tmp_path):
    replay_packets(cluster, [WEB.build_udp()])
    listing, policy = tmp_path / "listing.txt", tmp_path / "lan.nft"
    listing.write_text(cluster.run("conntrack", "-L").stdout)
    cluster.run("conntrack", "-F")
    cluster.run("conntrack", "--load-file", listing)
    policy.write_text("""table inet firewall { chain forward {
        type filter hook forward priority filter; policy drop;
        ct state established accept
        iifname "lan" accept
    }; }
    """)
    cluster.run("policy", "load", policy)
    trace = trace_packet(cluster, WEB, "udp")
    assert trace["record"] is None
    assert replay_packets(cluster, [WEB.build_udp()]) == [get_verdict(trace)]
    assert cluster.run("conntrack", "-L").stdout == ""
    assert trace["record_after"] is None


def test_trace_changes_nothing_and_follows_a_failover(cluster):
    def get_record():
        return cluster.run_json("conntrack", "-G", *format_tuple(WEB, "udp"))

    def get_counts():
        status = cluster.get_status()
        return status["connection_count"], status["ring_version"], [
            card["verdict_counts"] for card in status["service_cards"] + status["interface_cards"]]

    replay_packets(cluster, [WEB.build_udp()])
    wait_until(lambda: get_record()["timeout_s"] < 599)
    record, counts = get_record(), get_counts()
    for flow in (WEB._replace(source_port=1), WEB.get_reverse(), WEB):
        trace = trace_packet(cluster, flow, "udp", "--iifname=lan")
        assert trace["verdict"] == "accept"
    assert (trace["owner"], trace["replicas"]) == (record["owner"], record["replicas"])
    assert get_counts() == counts
    assert remove_timeout(get_record()) == remove_timeout(record)
    assert get_record()["timeout_s"] <= record["timeout_s"]

    os.kill(cluster.get_member(record["owner"])["pid"], signal.SIGKILL)
    trace = trace_packet(cluster, WEB.get_reverse(), "udp")
    assert trace["owner"] != record["owner"] and get_verdict(trace) == ESTABLISHED


@pytest.mark.parametrize("options, message", [
    ("-p tcp", "--sport and --dport"),
    ("-p icmp --tcp-flags syn", "--tcp-flags requires --proto tcp"),
    ("-p tcp --sport 1 --dport 2 --tcp-flags sin", "--tcp-flags"),
    ("-p icmp --icmp-type 3", "--quoted"),
    ("-p icmp --quoted-proto udp", "--icmp-type of an error"),
    ("-p icmp --iifname 0123456789abcdef", "0123456789abcdef"),
])
def test_invalid_packet_is_a_usage_error(create_cluster, options, message):
    result = create_cluster().run(
        "trace", "-s", WEB.source, "-d", WEB.destination, *options.split(), check=False)
    assert result.returncode == 2 and message in result.stderr


def test_ipv6_extension_header_is_no_protocol(create_cluster):
    error = create_cluster().run_failing("trace", "-p", 51, "-s", "::1", "-d", "::2")
    assert "--proto 51 is an IPv6 extension header" in error

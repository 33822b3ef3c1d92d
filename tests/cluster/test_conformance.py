"""Compares verdicts with those of Linux conntrack.

--conformance-directory holds POLICY.nft, captures/NAME.pcap*, expected/NAME.POLICY.tsv and the
program that produced the last, kernel_verdicts.py. Each capture gets an empty zone of the table.
"""

import os
import re
import signal
import subprocess
import sys
from itertools import chain
from random import Random

import pytest

from cluster import wait_until
from random_flows import (
    FLOW_GENERATORS, SCTP, generate_bad_lengths, generate_flow, generate_fragments,
    generate_lossy_sctp, generate_lossy_tcp, generate_sctp_chunks, generate_tcp_flags,
)
from replay_client import DENIED, parse_verdicts, replay_packets
from synthetic_packets import (
    ACK, AH, FIN, RST, SYN, TCP, Direction, insert_authentication_header, insert_checksum,
    pack_capture, pack_icmp,
)
from test_devices import ESTABLISHED_RULE, load_rules

requires_kernel = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/net/tun"),
    reason="kernel_verdicts.py requires root and /dev/net/tun",
)
UDP_LITE, EXPERIMENTAL_PROTOCOL = 136, 254
PROBE_FLOW = Direction("2001:db8:1::1", "2001:db8:2::2")
# The table exists only until the oracle's process, and with it the network namespace, ends.
ORACLE_WITH_LISTING = """
import subprocess, sys, kernel_verdicts
assert kernel_verdicts.main() == 0
sys.stderr.write(subprocess.check_output(["conntrack", "-L"], text=True))
"""


@pytest.fixture
def conformance_directory(request):
    directory = request.config.getoption("--conformance-directory")
    if directory is None:
        pytest.skip("--conformance-directory is not set")
    assert list(directory.glob("*.nft")) and list(directory.glob("captures/*"))
    return directory


def is_same_result(kernel_verdict, kernel_state, verdict):
    if verdict == DENIED:
        return kernel_verdict == "drop" and kernel_state != "invalid"
    state_verdict = verdict.replace("unknown", "invalid").replace("policy", "untracked")
    return state_verdict == f"{kernel_verdict} {kernel_state}"


def find_differences(kernel_output, verdicts):
    kernel_rows = [line.split("\t") for line in kernel_output.splitlines()]
    return [
        (*row, verdict)
        for row, verdict in zip(kernel_rows, verdicts, strict=True)
        if row[1] != "skip" and not is_same_result(row[1], row[2], verdict)
    ]


def test_comparison_detects_a_wrong_verdict_or_state():
    assert not find_differences("1\taccept\tnew", ["accept new"])
    assert find_differences("1\taccept\tnew", ["drop policy"])
    assert find_differences("1\taccept\tnew", ["accept established"])


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_captures_get_the_kernel_verdicts(conformance_directory, start_cluster, transport):
    for policy in sorted(conformance_directory.glob("*.nft")):
        cluster = start_cluster("--transport", transport, "--policy", policy)
        for zone, capture in enumerate(sorted(conformance_directory.glob("captures/*"))):
            expected = conformance_directory / "expected" / f"{capture.stem}.{policy.stem}.tsv"
            verdicts = parse_verdicts(cluster.run("replay", capture, "--zone", zone).stdout)
            assert not find_differences(expected.read_text(), verdicts), expected.name
        cluster.run("down")


def replace_udp_lite(packet):
    """Gives a UDP-Lite packet a protocol number that no kernel has a tracker for."""
    is_ipv6 = packet[0] >> 4 == 6
    offset = 9 if not is_ipv6 else 40 if packet[6] == AH else 6
    if packet[offset] != UDP_LITE:
        return packet
    packet = packet[:offset] + bytes([EXPERIMENTAL_PROTOCOL]) + packet[offset + 1:]
    return packet if is_ipv6 else insert_checksum(packet[:20], 10) + packet[20:]


@pytest.fixture
def run_kernel(conformance_directory, tmp_path):
    """Returns a function that gives the kernel's verdicts and its final listing.

    Linux 7.3 and Flowring track UDP-Lite by its addresses. A kernel that has a tracker for it, like
    6.18, gets those packets with another protocol number.
    """

    def run(packets, policy):
        capture = tmp_path / "kernel.pcap"
        capture.write_bytes(pack_capture(packets))
        result = subprocess.run(
            [sys.executable, "-B", "-c", ORACLE_WITH_LISTING, capture, "--policy", policy],
            env={**os.environ, "PYTHONPATH": conformance_directory}, capture_output=True, text=True,
        )
        assert result.returncode == 0, result.stderr
        return result.stdout, result.stderr

    probe = PROBE_FLOW.build_ip(UDP_LITE, bytes(8))  # Its checksum of 0 is illegal.
    if "invalid" in run([probe], conformance_directory / "allow_all_new.nft")[0]:
        return lambda packets, policy: run(list(map(replace_udp_lite, packets)), policy)
    return run


@pytest.fixture
def kernel_ends_connection_without_ah(conformance_directory, run_kernel):
    """Linux 7.3 and Flowring do so if its client opened it with the header. Linux 6.18 does not."""
    query, reply = PROBE_FLOW.build_udp(), PROBE_FLOW.get_reverse().build_udp()
    packets = [insert_authentication_header(query), reply, query]
    output = run_kernel(packets, conformance_directory / "allow_all_new.nft")[0]
    states = [line.split("\t")[2] for line in output.splitlines()]
    assert states[:2] == ["new", "established"]
    return states[2] == "new"


def generate_flows(random, generators):
    return [generate_flow(random, generator, index) for index, generator in enumerate(generators)]


def disable_expiry(cluster):
    """The kernel's entries do not expire either."""
    settings = cluster.run_json("settings", "show")
    names = [name for name in settings if re.match("(tcp|sctp)_.*_timeout_ms", name)]
    cluster.run("settings", "set", *(f"{name}=3600000" for name in names))


@requires_kernel
def test_random_flows_get_the_kernel_verdicts(conformance_directory, start_cluster, run_kernel):
    random = Random(1)
    for policy in sorted(conformance_directory.glob("*.nft")):
        cluster = start_cluster("--policy", policy)
        disable_expiry(cluster)
        for zone, generator in enumerate(FLOW_GENERATORS):
            packets = list(chain(*generate_flows(random, [generator] * 200)))
            verdicts = replay_packets(cluster, packets, "--zone", zone)
            differences = find_differences(run_kernel(packets, policy)[0], verdicts)
            # Lossy tuple reuse is a known difference: see docs/connections.md.
            max_count = len(packets) // 200 if generator is generate_lossy_tcp else 0
            assert len(differences) <= max_count, (generator.__name__, policy.name, differences)
        cluster.run("down")


@requires_kernel
def test_device_rules_get_the_kernel_verdicts(cluster, run_kernel):
    """The kernel routes both directions from ingress0 to sink0."""
    policy = load_rules(
        cluster, 'iifname "sink0" drop', 'iifname "ingress*" ip6 saddr 2001:db8:1::1 drop',
        ESTABLISHED_RULE, "ct state invalid drop", 'iifgroup 0 oifname "sink0" th dport 443 accept',
    )
    disable_expiry(cluster)
    packets = list(chain(*generate_flows(Random(1), [generate_tcp_flags] * 200)))
    kernel_output = run_kernel(packets, policy)[0]
    devices = "--iifname=ingress0", "--iifgroup=0", "--oifname=sink0"
    assert not find_differences(kernel_output, replay_packets(cluster, packets, *devices))
    assert find_differences(kernel_output, replay_packets(cluster, packets, "--zone=1"))


def has_unusual_tcp_flags(ipv6_packet):
    return ipv6_packet[6] == TCP and ipv6_packet[53] not in (
        SYN, SYN | ACK, ACK, FIN | ACK, RST, RST | ACK)


@requires_kernel
@pytest.mark.parametrize("rules", [
    ("meta l4proto ah drop", ESTABLISHED_RULE, "ct state invalid drop", "accept"),
    (ESTABLISHED_RULE, "ct state invalid drop", "meta l4proto ah accept"),
    ("meta l4proto ah ct state != established accept", "ct state invalid drop",
     "meta l4proto { tcp, sctp, icmpv6 } accept"),
    (ESTABLISHED_RULE, "ct state invalid drop", "accept"),
], ids=["denied", "required", "by_state", "optional"])
def test_authentication_headers_get_the_kernel_verdicts(
    cluster, run_kernel, kernel_ends_connection_without_ah, rules
):
    policy = load_rules(cluster, *rules)
    disable_expiry(cluster)
    random = Random(4)
    generators = [generator for generator in FLOW_GENERATORS
                  if generator not in (generate_fragments, generate_lossy_tcp)] * 500
    packets = []
    for generator, flow in zip(generators, generate_flows(random, generators)):
        if flow and flow[0][0] >> 4 == 6:
            # Two documented differences: a malformed packet without the header ends no connection,
            # and each side's SCTP handshake must pass the policy.
            is_uniform = generator is generate_bad_lengths or (
                flow[0][6] == SCTP and any("l4proto" in rule for rule in rules))
            probability = 1 if is_uniform else random.choice([0.3, 0.7, 0.9, 1])
            always_authenticated_sources = set()
            for packet in flow:
                source = packet[8:24]
                has_header = (random.random() < probability or has_unusual_tcp_flags(packet)
                              or source in always_authenticated_sources)
                packets.append(insert_authentication_header(packet) if has_header else packet)
                if has_header and not kernel_ends_connection_without_ah:
                    always_authenticated_sources.add(source)
    kernel_output = run_kernel(packets, policy)[0]
    assert not find_differences(kernel_output, replay_packets(cluster, packets))


def build_redirect(quote, source="fe80::1", destination="2001:db8:1000::1", code=0, hop_limit=255,
                   option=b"\4\7"):
    message = pack_icmp(137, code, 0, bytes(32) + option + bytes(6) + quote)
    return Direction(source, destination).build_ip(58, message, hop_limit=hop_limit)


@requires_kernel
def test_bridged_icmpv6_redirects_get_the_kernel_states(permissive_cluster, run_kernel, tmp_path):
    """The kernel routes no packet from a link-local address, so it logs these before routing."""
    cluster, _ = permissive_cluster
    policy = tmp_path / "prerouting.nft"
    rules = "".join(f'icmpv6 type 137 ct state {state} log group 4242 prefix "{state}" drop\n'
                    for state in ("related", "invalid"))
    policy.write_text(f"table inet t {{\nchain c {{\ntype filter hook prerouting priority 0\n"
                      f"{rules}}}\n}}\n")
    quote = Direction("2001:db8:1000::1", "2001:db8:2::2").build_udp()
    variants = [{}, {"source": "febf::1"}, {"source": "fec0::1"}, {"source": "2001:db8::9"},
                {"destination": "2001:db8:1000::9"}, {"code": 1}, {"hop_limit": 254},
                {"option": b"\4\0"}, {"option": b"\2\1"}]
    packets = [quote, *(build_redirect(quote, **fields) for fields in variants),
               build_redirect(b""), build_redirect(quote.replace(b"\2", b"\3"))]
    kernel_output = run_kernel(packets, policy)[0].replace("drop\trelated", "accept\trelated")
    assert kernel_output.count("related") == 2 and "skip" not in kernel_output
    assert not find_differences(kernel_output, replay_packets(cluster, packets, "--bridged"))
    assert "accept related" not in replay_packets(cluster, packets, "--zone=1")


@requires_kernel
@pytest.mark.parametrize("first_flags", [FIN | ACK, SYN])
def test_blind_sender_ends_a_connection_in_the_kernel_too(
    permissive_cluster, run_kernel, first_flags
):
    """It knows no sequence number, so an RST that a forged ACK verifies gives it no new power."""
    cluster, policy = permissive_cluster
    client = Direction("100.64.0.1", "203.0.113.1")
    handshake = [client.build_tcp(SYN, 0), client.get_reverse().build_tcp(SYN | ACK, 0, 1),
                 client.build_tcp(ACK, 1, 1)]
    forgeries = [client.build_tcp(flags, 10**9, 10**9) for flags in (first_flags, RST, SYN)]
    packets = [*handshake, *forgeries, client.build_tcp(ACK, 1, 1, 100)]
    kernel_output = run_kernel(packets, policy)[0]
    assert kernel_output.endswith("drop\tinvalid\n")
    assert not find_differences(kernel_output, replay_packets(cluster, packets))


def move_every_record(cluster):
    cluster.run("restart", "--rolling")


def kill_every_owner(cluster):
    for card in cluster.get_status()["service_cards"]:
        os.kill(card["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.run("card", "restart", card["id"], check=False).returncode == 0)
        cluster.wait_until_balanced()


def draw_split_indexes(random, flows):
    return [random.randint(1, len(flow)) for flow in flows]


def replay_with_owner_change(cluster, flows, split_indexes, change_owners, *options):
    """Calls change_owners() before each flow's split index. Returns each flow's verdicts."""
    verdicts = [[] for _ in flows]

    def replay_parts(parts):
        results = iter(replay_packets(cluster, list(chain(*parts)), *options))
        for flow_verdicts, part in zip(verdicts, parts):
            flow_verdicts += [next(results) for _ in part]

    replay_parts([flow[:index] for flow, index in zip(flows, split_indexes)])
    change_owners(cluster)
    replay_parts([flow[index:] for flow, index in zip(flows, split_indexes)])
    return verdicts


@pytest.fixture
def permissive_cluster(conformance_directory, start_cluster):
    """Returns a cluster that admits every new connection, and its policy."""
    policy = conformance_directory / "allow_all_new.nft"
    cluster = start_cluster("--policy", policy, "--service-cards", 3)
    disable_expiry(cluster)
    return cluster, policy


def parse_sctp_listing(output):
    """Returns each record's state, tuples and flags."""
    return set(re.findall(r"^sctp +132 \d+ (.*) mark=", output, re.MULTILINE))


@requires_kernel
@pytest.mark.parametrize("change_owners", [move_every_record, kill_every_owner])
def test_sctp_has_the_kernel_verdicts_and_states_across_an_owner_change(
    permissive_cluster, run_kernel, change_owners
):
    cluster, policy = permissive_cluster
    random = Random(2)
    flows = generate_flows(random, [generate_sctp_chunks, generate_lossy_sctp] * 1500)
    split_indexes = draw_split_indexes(random, flows)
    verdicts = replay_with_owner_change(cluster, flows, split_indexes, change_owners)
    kernel_output, kernel_listing = run_kernel(list(chain(*flows)), policy)
    assert not find_differences(kernel_output, chain(*verdicts))
    records = parse_sctp_listing(cluster.run("conntrack", "-L").stdout)
    assert records == parse_sctp_listing(kernel_listing)
    states = {record.split()[0] for record in records}
    assert len(states) == 8
    for state in states:
        output = cluster.run("conntrack", "-L", "-p", "sctp", "--state", state).stdout
        assert parse_sctp_listing(output) == {line for line in records if line.split()[0] == state}


def is_reset(packet):
    ip_header_length = 40 if packet[0] >> 4 == 6 else 20
    return packet[ip_header_length + 13] & RST


@requires_kernel
@pytest.mark.parametrize("change_owners", [move_every_record, kill_every_owner])
def test_tcp_has_the_kernel_verdicts_across_an_owner_change(
    permissive_cluster, run_kernel, change_owners
):
    cluster, policy = permissive_cluster
    random = Random(3)
    flows = generate_flows(random, [generate_tcp_flags, generate_lossy_tcp] * 1500)
    packets = list(chain(*flows))
    split_indexes = draw_split_indexes(random, flows)
    verdicts = replay_with_owner_change(cluster, flows, split_indexes, change_owners)
    differences = find_differences(run_kernel(packets, policy)[0], chain(*verdicts))
    assert len(differences) <= len(packets) // 1000, differences  # See docs/connections.md.

    # A move causes none of those differences, and a failover only from the next RST on.
    # Each `replay` starts without segment ends, so the undisturbed run has the same two parts.
    undisturbed_verdicts = chain(
        *replay_with_owner_change(cluster, flows, split_indexes, lambda _: None, "--zone", 1)
    )
    for flow, flow_verdicts, split_index in zip(flows, verdicts, split_indexes):
        may_differ = False
        for index, (packet, verdict) in enumerate(zip(flow, flow_verdicts)):
            if change_owners is kill_every_owner and index >= split_index and is_reset(packet):
                may_differ = True
            assert verdict == next(undisturbed_verdicts) or may_differ, (flow, index)

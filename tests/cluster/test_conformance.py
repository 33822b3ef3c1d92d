"""Compares verdicts with those of Linux conntrack.

--conformance-directory holds POLICY.nft, captures/NAME.pcap*, expected/NAME.POLICY.tsv and the
program that produced the last, kernel_verdicts.py. Each capture gets an empty zone of the table.
"""

import os
import subprocess
import sys
from random import Random

import pytest

from random_flows import FLOW_GENERATORS, generate_flow, generate_lossy_tcp
from replay_client import DENIED, parse_verdicts
from synthetic_packets import pack_capture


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
    return verdict.replace("unknown", "invalid") == f"{kernel_verdict} {kernel_state}"


def find_differences(kernel_output, replay_output):
    kernel_rows = [line.split("\t") for line in kernel_output.splitlines()]
    return [
        (*row, verdict)
        for row, verdict in zip(kernel_rows, parse_verdicts(replay_output), strict=True)
        if row[1] != "skip" and not is_same_result(row[1], row[2], verdict)
    ]


def test_comparison_detects_a_wrong_verdict_or_state():
    assert not find_differences("1\taccept\tnew", "1\taccept\tnew\t5")
    assert find_differences("1\taccept\tnew", "1\tdrop\tpolicy\t5")
    assert find_differences("1\taccept\tnew", "1\taccept\testablished\t5")


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_captures_get_the_kernel_verdicts(conformance_directory, start_cluster, transport):
    for policy in sorted(conformance_directory.glob("*.nft")):
        cluster = start_cluster("--transport", transport, "--policy", policy)
        for zone, capture in enumerate(sorted(conformance_directory.glob("captures/*"))):
            expected = conformance_directory / "expected" / f"{capture.stem}.{policy.stem}.tsv"
            output = cluster.run("replay", capture, "--zone", zone).stdout
            assert not find_differences(expected.read_text(), output), expected.name
        cluster.run("down")


@pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/net/tun"),
    reason="kernel_verdicts.py requires root and /dev/net/tun",
)
def test_random_flows_get_the_kernel_verdicts(conformance_directory, start_cluster, tmp_path):
    capture = tmp_path / "flows.pcap"
    oracle_command = [sys.executable, conformance_directory / "kernel_verdicts.py", capture]
    random = Random(1)
    for policy in sorted(conformance_directory.glob("*.nft")):
        cluster = start_cluster("--policy", policy)
        for zone, generator in enumerate(FLOW_GENERATORS):
            flows = [generate_flow(random, generator, index) for index in range(200)]
            packets = [packet for flow in flows for packet in flow]
            capture.write_bytes(pack_capture(packets))
            expected = subprocess.check_output([*oracle_command, "--policy", policy], text=True)
            output = cluster.run("replay", capture, "--zone", zone).stdout
            differences = find_differences(expected, output)
            # Lossy tuple reuse is a known difference: see docs/connections.md.
            max_count = len(packets) // 200 if generator is generate_lossy_tcp else 0
            assert len(differences) <= max_count, (generator.__name__, policy.name, differences)
        cluster.run("down")

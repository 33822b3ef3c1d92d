"""The generator's mix as real frames through the DPDK back end, over memif."""

import signal
import subprocess

import pytest

from cluster import COMMAND_TIMEOUT_S, EXECUTABLE, REPOSITORY_DIRECTORY, finish_traffic, wait_until
from driver.firewalls import run_dpdk_bridge
from driver.frames import disturb_cluster, make_generator_command
from driver.local_cluster import LocalCluster


@pytest.fixture
def start_frames(cluster, request):
    """Returns a function that takes a duration, and returns the generator once it measures."""

    def start(duration_s):
        generator = subprocess.Popen(
            [*make_generator_command(EXECUTABLE.parent, attachment), "--connections=5k",
             "--packet-rate=30k", f"--duration={duration_s}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
        )
        request.addfinalizer(generator.kill)
        assert "measuring\n" in generator.stderr
        return generator

    local_cluster = LocalCluster(EXECUTABLE, cluster.directory)
    options = ("--threads=2", "--buffer-size=100M", *getattr(request, "param", "").split())
    with run_dpdk_bridge(local_cluster, 2, *options) as attachment:
        yield start


@pytest.mark.parametrize(
    "start_frames, embedded_count", [("", 2), ("--standalone-steering", 0)],
    indirect=["start_frames"],
)
def test_no_frame_is_lost_or_reordered_while_cards_join_and_fail(
    cluster, start_frames, embedded_count
):
    generator = start_frames(COMMAND_TIMEOUT_S)
    wait_until(lambda: len(cluster.get_status()["embedded_cards"]) == embedded_count)
    disturb_cluster(LocalCluster(EXECUTABLE, cluster.directory), cluster.wait_until_balanced)
    generator.send_signal(signal.SIGINT)
    report = finish_traffic(generator)

    def count_frames(outcome):
        [bridge] = cluster.get_status()["bridges"]
        return sum(device["frame_counts"][outcome] for device in bridge["devices"])

    wait_until(lambda: count_frames("forwarded") == report["accepted_packet_count"])
    assert count_frames("dropped") == report["dropped_packet_count"]


@pytest.mark.parametrize("rule, exit_code, message", [
    ("ct state invalid accept", 3, "a denied frame was forwarded"),
    ("ct state invalid drop; udp dport 53 drop", 4, ""),
])
def test_checker_notices_a_wrong_policy(cluster, start_frames, tmp_path, rule, exit_code, message):
    path = tmp_path / "policy.nft"
    policy = (REPOSITORY_DIRECTORY / "examples/mobile_core.nft").read_text()
    path.write_text(policy.replace("ct state invalid counter drop", rule))
    cluster.run("policy", "load", path)
    generator = start_frames(2)
    assert message in generator.communicate(timeout=COMMAND_TIMEOUT_S)[1]
    assert generator.returncode == exit_code

"""What a start takes over from an earlier one, or from the hosts that join it."""

import os
import signal
import subprocess

import pytest

from cluster import Cluster, wait_until
from fault_scenario import SETTINGS


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_failed_up_keeps_the_previous_store(cluster, signal_number):
    cluster.run("settings", "set", "unconfirmed_quota_percent=21")
    cluster.run("down")
    command = cluster.start("up", "--metadata-store=etcd", "--service-cards=3", "--capacity=10k",
                            "--interface-cards=1", "--total-service-cards=4")
    wait_until((cluster.directory / "client.toml").exists)
    command.send_signal(signal_number)
    command.wait()
    cluster.run("down", "--no-wait")
    cluster.run_up()
    assert cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


def test_up_does_not_resume_a_pickup(cluster):
    cluster.run("settings", "set", "tcp_pickup_duration_ms=600000")
    cluster.run("down")
    cluster.run_up()
    assert cluster.run_json("settings", "show")["tcp_pickup_duration_ms"] == 0


def test_up_checks_its_options_against_the_stored_settings(cluster):
    # The second setting is obsolete, and must not keep a store from opening.
    cluster.run("settings", "set", "max_hold_ms=9000", "fragment_record_timeout_ms=40000",
                "heartbeat_timeout_ms=10000")
    cluster.run("down")
    cluster.run_up("--set", "suspicion_timeout_ms=4000")
    assert cluster.run_json("settings", "show")["suspicion_timeout_ms"] == 4000
    cluster.run("down")
    assert "max_hold_ms=1" in cluster.run_failing("up", "--capacity=10k", "--set=max_hold_ms=1")


def test_controller_restarts_without_the_policy_file_of_its_start(cluster, tmp_path):
    path = tmp_path / "policy.nft"
    path.write_text(cluster.run("policy", "show").stdout)
    cluster.run("down")
    cluster.run_up("--policy", path)
    (cluster.directory / "start-policy.nft").unlink()
    cluster.run("card", "restart", cluster.get_leader()["id"])
    assert cluster.run("policy", "show").stdout == path.read_text()


def test_join_without_waiting_raises_the_timeouts(start_cluster, create_cluster):
    cluster = start_cluster("--host=host1", "--service-cards=1", "--interface-cards=1",
                            "--total-service-cards=7", "--no-wait")
    crowded_host = create_cluster(("taskset", "--cpu-list", min(os.sched_getaffinity(0))))
    for index, host, card_count in ((2, crowded_host, 5), (3, create_cluster(), 1)):
        host.run(*cluster.get_join_arguments(), f"--host=host{index}", f"--address=127.0.0.{index}",
                 f"--service-cards={card_count}", "--interface-cards=1", "--no-wait")
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)
    cluster.wait_until_balanced()
    timeout_ms = cluster.run_json("settings", "show")["suspicion_timeout_ms"]
    assert timeout_ms >= 480  # For six cards on one core.


def test_join_raises_the_timeouts_with_the_election_allowance(start_cluster, create_cluster):
    cluster = start_cluster("--capacity=100k", "--metadata-store=etcd")
    crowded_host = create_cluster(("taskset", "--cpu-list", min(os.sched_getaffinity(0))))
    crowded_host.run(*cluster.get_join_arguments(), "--host=host2", "--service-cards=5",
                     "--interface-cards=1")
    settings = cluster.run_json("settings", "show")
    assert settings["suspicion_timeout_ms"] >= 480
    assert settings["max_hold_ms"] == 4 * settings["suspicion_timeout_ms"] + 2000


def test_card_add_counts_the_unallocated_tables_of_other_cards(create_cluster, tmp_path):
    """The first cards may grow to 1.48 GB, and with a further one to 1.71 GB."""
    path = tmp_path / "meminfo"
    path.write_text("MemAvailable: 1550000 kB\n")
    script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c", script, path)
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    cluster = create_cluster()
    cluster.run_up("--capacity=2900k")
    assert "too little memory" in Cluster(cluster.directory, prefix).run_failing("card", "add")
    path.write_text("MemAvailable: 1850000 kB\n")
    Cluster(cluster.directory, prefix).run("card", "add")


def test_join_succeeds_if_the_timeouts_cannot_be_raised(start_cluster, create_cluster):
    first_host = start_cluster("--host=host1", "--capacity=100k")
    first_host.run("settings", "set", "max_hold_ms=1000", "suspicion_timeout_ms=100",
                   "lease_duration_ms=50", "dns_timeout_ms=1100")
    second_host = create_cluster(("taskset", "-c", min(os.sched_getaffinity(0))))
    result = second_host.run(*first_host.get_join_arguments(), "--host=host2",
                             "--service-cards=8", "--interface-cards=0")
    assert "cannot raise the timeouts" in result.stderr


def test_join_succeeds_if_only_the_rebalance_outlasts_its_timeout(start_cluster, create_cluster):
    settings = SETTINGS | {"suspicion_timeout_ms": 60_000, "heartbeat_timeout_ms": 60_000}
    first_host = start_cluster("--host=host1", "--capacity=100k",
                               *(f"--set={name}={value}" for name, value in settings.items()))
    pid = first_host.get_member(1)["pid"]
    os.kill(pid, signal.SIGSTOP)
    result = create_cluster().run(*first_host.get_join_arguments(), "--host=host2", "--timeout=10",
                                  "--service-cards=2", "--interface-cards=0")
    assert "it continues" in result.stderr
    os.kill(pid, signal.SIGCONT)
    assert len(first_host.wait_until_balanced()["service_cards"]) == 6

"""A cluster directory on a full file system."""

import os
import signal
import subprocess

import pytest

from cluster import Cluster, finish_traffic, is_process_running, wait_until
from known_issue import check_promise, mark_known_issue


@pytest.fixture
def small_disk_cluster(tmp_path):
    """Returns a Cluster, not yet started, whose directory is a tmpfs in a private namespace."""
    script = 'mount -t tmpfs -o size=600m,mode=700 none "$0" && echo ready && exec cat'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, tmp_path / "disk"]
    (tmp_path / "disk").mkdir()
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("requires a mount namespace")
        prefix = "nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"
        cluster = Cluster(tmp_path / "disk", prefix)
        yield cluster
        cluster.close()


def fill_disk(cluster):
    command = *cluster.command_prefix, "dd", "if=/dev/zero", f"of={cluster.directory}/filler"
    result = subprocess.run([*command, "bs=1M", "count=601"], capture_output=True, text=True)
    assert "No space left" in result.stderr
    wait_until(lambda: "is full" in cluster.get_status()["store_problem"])


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_card_fails_over_on_a_full_disk(small_disk_cluster, tmp_path, store):
    cluster = small_disk_cluster
    cluster.run_up("--metadata-store", store, "--set", "max_hold_ms=9000",
                   "fragment_record_timeout_ms=18000")
    fill_disk(cluster)
    policy_path = tmp_path / "policy.nft"
    policy = cluster.run("policy", "show").stdout
    policy_path.write_text("# comment\n" * 90_000 + policy)
    assert "is full" in cluster.run_failing("policy", "load", policy_path)
    policy_path.write_text("# comment\n" * 10_000 + policy)
    cluster.run("policy", "load", policy_path)

    generator = cluster.start_traffic(1)
    os.kill(cluster.get_member(1)["pid"], signal.SIGKILL)
    finish_traffic(generator)
    status = cluster.wait_until_balanced()
    assert status["store_available"] and status["service_cards"][0]["state"] == "dead"
    assert "warning: the metadata store is using its reserved" in cluster.run("status").stdout


def test_processes_restart_on_a_full_disk(small_disk_cluster):
    cluster = small_disk_cluster
    cluster.run_up(is_supervised=True)
    fill_disk(cluster)
    pids = {cluster.get_leader()["pid"], cluster.get_member(1)["pid"]}
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: pids.isdisjoint(member["pid"] for member in cluster.get_members()))
    cluster.wait_until_balanced()


def test_controller_restarts_on_a_disk_that_another_program_keeps_full(small_disk_cluster):
    cluster = small_disk_cluster
    cluster.run_up()
    fill_disk(cluster)
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid))
    subprocess.run([*cluster.command_prefix, "dd", "if=/dev/zero", f"of={cluster.directory}/log",
                    "bs=4k"], capture_output=True)
    cluster.run("restart", "--crashed")
    cluster.run("settings", "set", "unconfirmed_quota_percent=21")


@mark_known_issue("SQLite applies the kept write-ahead log to the restored file",
                  is_deterministic=False)
def test_backup_is_restored_after_a_stop_on_a_full_disk(small_disk_cluster):
    cluster = small_disk_cluster

    def run_script(script):
        subprocess.run([*cluster.command_prefix, "sh", "-c", f'cd "$0" && {script}',
                        cluster.directory], check=True)

    cluster.run_up("--set=unconfirmed_quota_percent=21")
    cluster.run("down")
    run_script("cp metadata.db backup")
    cluster.run_up("--set=unconfirmed_quota_percent=22")
    fill_disk(cluster)
    cluster.run("down")
    run_script("rm filler && cp backup metadata.db")
    cluster.run("up", "--capacity=100k", "--service-cards=3", "--interface-cards=1", check=False)
    check_promise("unconfirmed_quota_percent=21" in cluster.run(
        "settings", "show", check=False).stdout, "the cluster lacks the settings of the backup")

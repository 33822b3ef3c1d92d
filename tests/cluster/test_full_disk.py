"""A cluster directory on a full file system."""

import os
import signal
import subprocess
import sys

import pytest

from cluster import Cluster, finish_traffic, is_process_running, wait_until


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
    cluster.run_up("--metadata-store", store, "--set", "max_hold_ms=9000")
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
    cluster.run("up", "--capacity=100k", "--service-cards=3", "--interface-cards=1")
    assert cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 21


@pytest.mark.parametrize("has_reader", [False, True])
def test_last_commits_survive_stops_on_a_full_disk(small_disk_cluster, has_reader):
    cluster = small_disk_cluster
    cluster.run_up()
    fill_disk(cluster)
    # The reader's snapshot keeps the later frames out of the database file.
    script = ("import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.execute('BEGIN'); "
              "c.execute('SELECT * FROM bounds').fetchall(); print(flush=True); sys.stdin.read(); "
              "os._exit(0)")
    command = [*cluster.command_prefix, sys.executable, "-c", script,
               cluster.directory / "metadata.db"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline()
        if not has_reader:
            reader.communicate()
        cluster.run("settings", "set", "unconfirmed_quota_percent=21")
        cluster.run("down")
    subprocess.run([*cluster.command_prefix, "rm", cluster.directory / "filler"], check=True)
    cluster.run_up()
    assert cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 21
    # The reused log must be valid after a crash.
    cluster.run("settings", "set", "unconfirmed_quota_percent=22")
    os.kill(cluster.get_leader()["pid"], signal.SIGKILL)
    cluster.run("down", "--no-wait")
    cluster.run_up()
    assert cluster.run_json("settings", "show")["unconfirmed_quota_percent"] == 22

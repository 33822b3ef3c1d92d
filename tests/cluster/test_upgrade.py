"""Cluster directories of earlier releases.

releases/VERSION has the host.json, metadata.db and, from 0.3.0, started-generation that `up`,
`settings set` and `down` of that release wrote. Never regenerate them with a later release.
"""

import json
import shutil
from pathlib import Path

import pytest

from cluster import finish_traffic

RELEASES_DIRECTORY = Path(__file__).parent / "releases"


def copy_release(version, cluster):
    shutil.copytree(RELEASES_DIRECTORY / version, cluster.directory)
    cluster.directory.chmod(0o700)


def check_policy_and_settings(cluster):
    assert "tcp dport 8443 accept" in cluster.run("policy", "show").stdout
    settings = cluster.run("settings", "show").stdout.split()
    assert {"udp_replied_timeout_ms=77000", "unconfirmed_quota_percent=21"} <= set(settings)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
@pytest.mark.parametrize("moves_to_etcd", [False, True])
def test_directory_of_an_earlier_release_keeps_its_policy_and_settings(
        create_cluster, version, moves_to_etcd):
    cluster = create_cluster()
    copy_release(version, cluster)
    if moves_to_etcd:
        cluster.run("init", "--force", "--metadata-store=etcd")
    cluster.run_up()
    check_policy_and_settings(cluster)
    assert len(cluster.get_status()["controllers"]) == (3 if moves_to_etcd else 1)
    assert len({member["id"] for member in cluster.get_members()}) == (9 if moves_to_etcd else 7)


def test_store_stays_if_its_policy_would_not_load_again(create_cluster):
    """The policy of 0.3.0-lenient has `accept }`, which that release accepted."""
    cluster = create_cluster()
    copy_release("0.3.0-lenient", cluster)
    assert "--policy" in cluster.run_failing("init", "--force", "--metadata-store=etcd")
    cluster.run_up()
    assert "tcp dport 8443 accept" in cluster.run("policy", "show").stdout


def test_single_host_of_an_earlier_release_needs_no_init(namespace_prefix, create_cluster):
    cluster = create_cluster(namespace_prefix)
    copy_release("0.3.0", cluster)
    key_path = cluster.directory / "cluster.key"
    cluster.run("key", "generate", key_path)
    key_path.with_suffix(".key.unused").unlink()
    cluster.run_up("--host=edge1", "--address=192.0.2.1")
    check_policy_and_settings(cluster)


def test_cluster_of_another_wire_version_gets_no_new_process(cluster):
    pids = cluster.get_pids()
    state = cluster.get_host_state()
    del state["wire_version"]  # As in release 0.1.0.
    (cluster.directory / "host.json").write_text(json.dumps(state))

    for command in ("restart --rolling", "restart --crashed", "card restart 1", "card add"):
        assert "transport version 1" in cluster.run_failing(*command.split())
    assert cluster.get_pids() == pids

    cluster.run("down")
    cluster.run_up()
    cluster.run("card", "add")
    finish_traffic(cluster.start_traffic(0.5))

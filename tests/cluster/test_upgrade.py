"""Cluster directories of earlier releases.

releases/VERSION has the host.json and metadata.db that `up`, `settings set` and `down` of that
release wrote. Never regenerate them with a later release.
"""

import json
import shutil
from pathlib import Path

import pytest

from cluster import finish_traffic

RELEASES_DIRECTORY = Path(__file__).parent / "releases"


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_directory_of_an_earlier_release_keeps_its_policy_and_settings(create_cluster, version):
    cluster = create_cluster()
    shutil.copytree(RELEASES_DIRECTORY / version, cluster.directory)
    cluster.directory.chmod(0o700)
    cluster.run_up()

    assert "tcp dport 8443 accept" in cluster.run("policy", "show").stdout
    settings = cluster.run("settings", "show").stdout.split()
    assert {"udp_replied_timeout_ms=77000", "unconfirmed_quota_percent=21"} <= set(settings)


def test_cluster_of_another_wire_version_gets_no_new_process(cluster):
    pids = cluster.get_pids()
    state = cluster.get_host_state()
    del state["wire_version"]  # As in release 0.1.0.
    (cluster.directory / "host.json").write_text(json.dumps(state))

    for command in ("restart --rolling", "restart --crashed", "card restart 1", "card add"):
        assert "wire protocol version 1" in cluster.run_failing(*command.split())
    assert cluster.get_pids() == pids

    cluster.run("down")
    cluster.run_up()
    cluster.run("card", "add")
    finish_traffic(cluster.start_traffic(0.5))

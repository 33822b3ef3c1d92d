"""Behavior that all commands share. No cluster runs."""

import subprocess

import pytest

from cluster import EXECUTABLE


@pytest.mark.parametrize("arguments, message", [
    (["card", "remove", "010"], "leading zero"),
    (["conntrack", "-R", "absent", "--iifgroup", "010"], "leading zero"),
    (["bridge", "absent0", "absent1", "--device-groups", "1,010"], "leading zero"),
    (["card", "drain", ""], "empty"),
    (["up", "--policy", ""], "empty"),
])
def test_value_that_would_be_misread_is_a_usage_error(create_cluster, arguments, message):
    result = create_cluster().run(*arguments, check=False)
    assert result.returncode == 2
    assert message in result.stderr


def test_failed_write_of_a_short_output_is_an_error(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("key", "generate", tmp_path / "cluster.key")
    with open("/dev/full", "w") as full_device:
        process = cluster.start("key", "token", "--directory", tmp_path, stdout=full_device)
    assert "No space left" in process.communicate()[1]
    assert process.returncode == 1


def test_empty_state_home_counts_as_unset(tmp_path):
    environment = {"XDG_STATE_HOME": "", "HOME": tmp_path}
    result = subprocess.run([EXECUTABLE, "key", "token"], env=environment, cwd=tmp_path,
                            capture_output=True, text=True)
    assert f"{tmp_path}/.local/state/flowring/cluster.key" in result.stderr

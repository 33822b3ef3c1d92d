"""A command's own repetitions are no progress of the move that it waits for."""

from cluster import is_process_running
from test_command_recovery import cut_power
from test_last_copy import start_hosts  # noqa: F401


def test_down_fails_if_an_accepted_drain_cannot_proceed(start_hosts):  # noqa: F811
    first_host, *other_hosts = start_hosts(2, 2, 2)
    cut_power([pid for host in other_hosts for pid in host.get_pids().values()])
    pids = first_host.get_pids().values()
    result = first_host.run("down", check=False, timeout=90)
    assert result.returncode == 1
    assert "last complete copy" in result.stderr
    assert all(map(is_process_running, pids))

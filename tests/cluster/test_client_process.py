"""Applications that fork, or use their client in an exit handler."""

import subprocess
import time
from pathlib import Path

import pytest

from cluster import COMMAND_TIMEOUT_S, EXECUTABLE, REPOSITORY_DIRECTORY, wait_until

LIBRARY_DIRECTORY = EXECUTABLE.parent / "src/client"


def compile_program(name, output_directory):
    path = output_directory / name
    subprocess.run(["cc", Path(__file__).with_name(f"{name}.c"), "-o", path,
                    f"-I{REPOSITORY_DIRECTORY}/include", f"-L{LIBRARY_DIRECTORY}", "-lflowring",
                    f"-Wl,-rpath,{LIBRARY_DIRECTORY}"], check=True)
    return path


@pytest.fixture
def program(tmp_path):
    return compile_program("lifecycle_client", tmp_path)


@pytest.mark.parametrize(("transport", "steering", "scenario"), [
    ("auto", "standalone", "parent_exits"),
    ("auto", "embedded", "parent_closes"),
    ("udp", "standalone", "parent_closes"),
    ("udp", "embedded", "child_closes"),
])
def test_client_keeps_its_sessions_across_a_fork(
        start_cluster, program, transport, steering, scenario):
    cluster = start_cluster("--transport", transport, "--capacity", "100k")

    def get_session_counts():
        return [card["gauges"].get("client_sessions")
                for card in cluster.get_status()["interface_cards"]]

    with subprocess.Popen([program, cluster.directory, steering, scenario], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == "thread_count=1\n"
        time.sleep(0.5)  # The cards would notice an exit in this time.
        wait_until(lambda: get_session_counts() == [1, 1])
        assert process.communicate(timeout=COMMAND_TIMEOUT_S)[0] == "accept new\n" * 100
    wait_until(lambda: get_session_counts() == [0, 0])
    wait_until(lambda: not cluster.get_status()["embedded_cards"])


@pytest.mark.parametrize("steering", ["standalone", "embedded"])
def test_exit_handler_can_use_and_close_a_client(start_cluster, program, steering):
    cluster = start_cluster("--transport", "udp", "--capacity", "100k")
    result = subprocess.run([program, cluster.directory, steering, "exit_handler"], text=True,
                            capture_output=True, check=False, cwd=program.parent,
                            timeout=COMMAND_TIMEOUT_S)
    assert (result.returncode, result.stdout) == (0, "accept new\n")

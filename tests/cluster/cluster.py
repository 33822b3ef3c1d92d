"""Runs the flowring executable against a cluster directory."""

import contextlib
import json
import os
import socket
import subprocess
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(
    os.environ.get("FLOWRING_EXECUTABLE", REPOSITORY_DIRECTORY / "build/release/flowring")
).resolve()
COMMAND_TIMEOUT_S = 180
# Half of the distance that `up` keeps between its random first port and any bound UDP port.
GUARD_PORT_OFFSET = 24
MEMBER_LISTS = ("service_cards", "interface_cards", "controllers")


def wait_until(condition, timeout_s=60):
    """Polls condition() and returns its first true value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"condition is false after timeout_s={timeout_s}"
        time.sleep(0.05)
    return value


def wait_for_steering(cluster):
    """Returns the status of the only embedded card, once it has decided another packet."""

    def find_card(min_packet_count):
        cards = cluster.get_status()["embedded_cards"]
        return len(cards) == 1 and cards[0]["packet_count"] >= min_packet_count and cards[0]

    packet_count = wait_until(lambda: find_card(0))["packet_count"]
    return wait_until(lambda: find_card(packet_count + 1))


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def finish_traffic(generator):
    """Waits for a process from start_traffic(), checks its report and returns it."""
    output, errors = generator.communicate(timeout=COMMAND_TIMEOUT_S)
    assert generator.returncode == 0, output + errors
    report = json.loads(output)
    assert report["packets_per_second"] > 0
    assert report["wrong_verdict_count"] == 0
    assert report["lost_connection_count"] == 0
    assert report["unanswered_packet_count"] == 0
    return report


class Cluster:
    """One host's cluster directory.

    command_prefix precedes every command, for example to enter a network namespace.
    """

    def __init__(self, directory, command_prefix=(), executable=EXECUTABLE):
        self.directory = Path(directory)
        self.executable = executable
        self.command_prefix = command_prefix
        self._processes = []
        self._guard_sockets = []

    def start(self, *arguments, **popen_options):
        """Starts a command in the background and returns its Popen. close() ends it."""
        process = subprocess.Popen(
            [str(argument) for argument in (*self.command_prefix, self.executable, *arguments)],
            env={**os.environ, "FLOWRING_DIRECTORY": str(self.directory)},
            **{"text": True, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **popen_options},
        )
        self._processes.append(process)
        return process

    def run(self, *arguments, check=True, timeout=COMMAND_TIMEOUT_S):
        """Runs a command and returns its CompletedProcess."""
        process = self.start(*arguments)
        output, errors = process.communicate(timeout=timeout)
        assert process.returncode == 0 or not check, f"{arguments} failed: {output}{errors}"
        return subprocess.CompletedProcess(process.args, process.returncode, output, errors)

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def run_failing(self, *arguments):
        """Runs a command that must exit with an error, and returns its standard error."""
        result = self.run(*arguments, check=False)
        assert result.returncode > 0, result
        assert result.stdout == ""
        return result.stderr

    def run_up(self, *arguments, is_supervised=False):
        """Runs `up`, with small defaults for the sizes that the arguments omit."""
        arguments += () if is_supervised else ("--no-restart",)
        defaults = {"--service-cards": 4, "--interface-cards": 2, "--capacity": "1M"}
        for option, value in defaults.items():
            if not any(str(argument).startswith(option) for argument in arguments):
                arguments += (option, value)
        result = self.run("up", *arguments)
        self._guard_ports()
        return result

    def _guard_ports(self):
        """Keeps parallel tests from choosing this host's ports while all its processes are dead."""
        if self.command_prefix:
            return
        controller = self.get_host_state()["controllers"][0]
        family = socket.AF_INET6 if ":" in controller["ip_address"] else socket.AF_INET
        ip_address, port = controller["ip_address"], controller["port"] - GUARD_PORT_OFFSET
        self._guard_sockets.append(socket.socket(family, socket.SOCK_DGRAM))
        # Another cluster's launcher may have locked the port for a process that has yet to bind it.
        # After a repeated `up`, the port is already bound.
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as port_lock:
            port_lock.bind(f"\0flowring-port/{port}/{ip_address}".ljust(108, "\0"))
            self._guard_sockets[-1].bind((ip_address, port))

    def start_traffic(self, duration_s, connection_count="20k", packet_rate="20k", arguments=()):
        """Starts `generate`, and returns its process once the connections are open."""
        generator = self.start(
            "generate", "--json", "--connections", connection_count,
            "--packet-rate", packet_rate, "--duration", duration_s, *arguments,
        )
        lines = []
        for line in generator.stderr:
            if line.startswith("measuring"):
                return generator
            lines.append(line)
        raise AssertionError("generate exited before measuring: " + "".join(lines))

    def get_status(self):
        return self.run_json("status")

    def get_members(self):
        status = self.get_status()
        return [member for name in MEMBER_LISTS for member in status[name]]

    def get_member(self, card_id):
        return next(member for member in self.get_members() if member["id"] == card_id)

    def get_leader(self):
        return next(member for member in self.get_status()["controllers"] if member["leader"])

    def get_pids(self):
        """Returns this host's pids by process name, such as service-card-1 or etcd-2."""
        pids = {}
        for path in (self.directory / "processes").glob("*.pid"):
            with contextlib.suppress(FileNotFoundError):  # A command may be deleting it.
                pids[path.stem] = int(path.read_text().split()[0])
        return pids

    def get_host_state(self):
        return json.loads((self.directory / "host.json").read_text())

    def get_controller_endpoint(self):
        return "{ip_address}:{port}".format(**self.get_host_state()["controllers"][0])

    def get_join_arguments(self, is_supervised=False):
        """Returns the start of the command with which another host joins this cluster."""
        return ("join", self.get_controller_endpoint(),
                *([] if is_supervised else ["--no-restart"]),
                "--key-file", self.directory / "cluster.key")

    def read_logs(self, name_prefix=""):
        paths = sorted((self.directory / "logs").glob(f"{name_prefix}*.log"))
        return "".join(path.read_text() for path in paths)

    def wait_until_balanced(self):
        """Returns the first status with two copies of every partition and no move."""

        def get_balanced_status():
            status = self.get_status()
            return not (status["rebalancing"] or status["degraded_partition_count"]) and status

        return wait_until(get_balanced_status)

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
        for guard_socket in self._guard_sockets:
            guard_socket.close()
        self.run("down", "--no-wait")

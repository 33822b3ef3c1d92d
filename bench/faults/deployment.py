"""A running cluster of one or more hosts, and its processes."""

import json
import os
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from driver.local_cluster import BenchmarkError

from .network import Network

# Ends a run that hangs. It is not a limit on the product's speed.
HANG_TIMEOUT_S = 180
MEMBER_LISTS = ("service_cards", "interface_cards", "controllers")

JsonObject = dict[str, Any]


class CheckError(BenchmarkError):
    """A command has failed, or the cluster has violated a promise."""


def wait_until_empty(find_problems: Callable[[], Sequence[str]]) -> None:
    """Polls until there is no problem. A failed command, as during an election, is one."""
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while True:
        try:
            problems = find_problems()
        except CheckError as error:
            problems = [str(error)]
        if not problems:
            return
        if time.monotonic() > deadline:
            raise CheckError(f"after {HANG_TIMEOUT_S} s: {'; '.join(problems)}")
        time.sleep(0.03)


@dataclass(frozen=True)
class Host:
    executable: Path
    directory: Path
    ip_address: str = "127.0.0.1"
    command_prefix: Sequence[str] = ()

    def build_command(self, *arguments: object) -> list[str]:
        return [*self.command_prefix, str(self.executable), f"--directory={self.directory}",
                *map(str, arguments)]

    def run_command(self, *arguments: object) -> str:
        process = subprocess.run(self.build_command(*arguments), capture_output=True, text=True,
                                 check=False, timeout=HANG_TIMEOUT_S)
        if process.returncode != 0:
            raise CheckError(f"{arguments} exited with {process.returncode}: {process.stderr}")
        return process.stdout

    @contextmanager
    def start_command(self, *arguments: object) -> Iterator[None]:
        """Kills the command on leaving the context. What it has started continues."""
        with subprocess.Popen(self.build_command(*arguments)) as process:
            try:
                yield
            finally:
                process.kill()

    def run_json(self, *arguments: object) -> JsonObject:
        return dict(json.loads(self.run_command(*arguments, "--json")))

    def list_processes(self) -> list["Process"]:
        paths = sorted((self.directory / "processes").glob("*-[0-9]*.pid"))
        names = (path.stem.rpartition("-") for path in paths)
        return [Process(self, role, int(number)) for role, _, number in names]


@dataclass(frozen=True)
class Process:
    """Names a daemon across its restarts."""

    host: Host
    # service-card, interface-card, controller or etcd.
    role: str
    id: int

    def __str__(self) -> str:
        return f"{self.role}-{self.id}"

    def read_pid_file(self) -> list[str]:
        return (self.host.directory / f"processes/{self}.pid").read_text().split()

    def get_pid(self) -> int:
        return int(self.read_pid_file()[0])

    def is_running(self) -> bool:
        """Returns whether a thread is left. The start time reveals a reused pid."""
        pid, start_stamp = self.read_pid_file()
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return False
        state, thread_count, start_time = fields[0], fields[17], fields[19]
        return start_stamp.endswith(f"/{start_time}") and (state, thread_count) != ("Z", "1")

    def read_config(self) -> JsonObject:
        return tomllib.loads((self.host.directory / f"processes/{self}.toml").read_text())

    def get_port(self) -> int:
        return int(self.read_config()["port"])


@dataclass(frozen=True)
class Deployment:
    # The hosts that have service cards.
    hosts: Sequence[Host]
    # Runs the generator and the admin commands.
    client_host: Host
    network: Network | None
    # Runs only the third controller and etcd member.
    witness_host: Host | None = None

    def list_processes(self, role: str) -> list[Process]:
        hosts = dict.fromkeys([*self.hosts, self.client_host, self.witness_host])
        return [process for host in hosts if host
                for process in host.list_processes() if process.role == role]

    def get_process(self, role: str, member_id: int) -> Process:
        return next(process for process in self.list_processes(role) if process.id == member_id)

    def get_status(self) -> JsonObject:
        return self.client_host.run_json("status")

    def get_leader(self) -> Process:
        leader = next(member for member in self.get_status()["controllers"] if member["leader"])
        return self.get_process("controller", leader["id"])

    def set_settings(self, **values: int) -> None:
        self.client_host.run_command("settings", "set", *(f"{n}={v}" for n, v in values.items()))


def index_members(status: JsonObject) -> dict[int, JsonObject]:
    return {member["id"]: member for name in MEMBER_LISTS for member in status[name]}


@dataclass(frozen=True)
class DeploymentPlan:
    service_card_count: int = 4
    interface_card_count: int = 2
    # None: one host on loopback. Otherwise each host is a network namespace. With several, the
    # cards are divided among them, and the client has a further host with one interface card.
    host_count: int | None = None
    store: str = "sqlite"
    transport: str = "auto"
    up_arguments: Sequence[str] = ()
    # The host at index i is in the failure domain i modulo this count. Two domains with etcd get a
    # witness host.
    failure_domain_count: int = 0
    # Between the second failure domain and all other hosts.
    site_round_trip_s: float = 0
    # Divides the CPUs among several hosts, so that each sees how many cards share a core.
    divides_cpus: bool = False


def get_host_arguments(host: Host, service_count: int, interface_count: int) -> list[str]:
    # Hosts that share their CPUs would all pin their cards to the same ones.
    cpu_arguments = [] if "taskset" in host.command_prefix else ["--service-cpus=none"]
    return [f"--host={host.directory.name}", f"--address={host.ip_address}", *cpu_arguments,
            f"--service-cards={service_count}", f"--interface-cards={interface_count}"]


def start_hosts(deployment: Deployment, plan: DeploymentPlan) -> None:
    first_host, *other_hosts = hosts = deployment.hosts
    up_arguments = ["up", f"--metadata-store={plan.store}", f"--transport={plan.transport}",
                    "--no-restart", *plan.up_arguments]
    card_counts = (plan.service_card_count, plan.interface_card_count)
    if not other_hosts:
        first_host.run_command(*up_arguments, f"--service-cards={card_counts[0]}",
                               f"--interface-cards={card_counts[1]}")
        return
    arguments = {deployment.client_host: get_host_arguments(deployment.client_host, 0, 1)}
    for index, host in enumerate(hosts):
        arguments[host] = get_host_arguments(
            host, *(len(range(index, count, len(hosts))) for count in card_counts))
        if plan.failure_domain_count:
            arguments[host].append(f"--failure-domain=domain{index % plan.failure_domain_count}")
    if deployment.witness_host:
        arguments[deployment.witness_host] = get_host_arguments(deployment.witness_host, 0, 0)
    if plan.store == "etcd":
        last_peer = deployment.witness_host or hosts[2]
        up_arguments.append(f"--controller-peers={hosts[1].ip_address},{last_peer.ip_address}")
    first_host.run_command(*up_arguments, *arguments.pop(first_host), "--no-wait",
                           f"--total-service-cards={plan.service_card_count}")
    join_arguments = ("join", first_host.ip_address, "--no-restart",
                      f"--key-file={first_host.directory / 'cluster.key'}")
    # Each command returns only when all hosts have joined.
    with ThreadPoolExecutor(len(arguments)) as pool:
        for join in [pool.submit(host.run_command, *join_arguments, *host_arguments)
                     for host, host_arguments in arguments.items()]:
            join.result()


@contextmanager
def start_deployment(executable: Path, directory: Path,
                     plan: DeploymentPlan) -> Iterator[Deployment]:
    """Stops every process on leaving the context. The logs stay in `directory`."""
    if plan.host_count == 2 and plan.store == "etcd":
        raise CheckError("host_count=2 cannot hold the three members of store=etcd")
    with ExitStack() as cleanup:
        network = Network(cleanup) if plan.host_count else None

        free_cpus = sorted(os.sched_getaffinity(0))
        host_cpu_count = len(free_cpus) // ((plan.host_count or 0) + 1)

        def create_host(name: str) -> Host:
            host = Host(executable, directory / name)
            cleanup.callback(host.run_command, "down", "--no-wait")
            if not network:
                return host
            ip_address, command_prefix = network.add_host()
            if plan.divides_cpus:
                cpus = [str(free_cpus.pop(0)) for _ in range(host_cpu_count)]
                command_prefix = (*command_prefix, "taskset", "--cpu-list", ",".join(cpus))
            return replace(host, command_prefix=command_prefix,
                           ip_address=host.ip_address if plan.host_count == 1 else ip_address)

        hosts = [create_host(f"host{index + 1}") for index in range(plan.host_count or 1)]
        client_host = create_host("client") if len(hosts) > 1 else hosts[0]
        has_witness = plan.failure_domain_count == 2 and plan.store == "etcd"
        deployment = Deployment(hosts, client_host, network,
                                create_host("witness") if has_witness else None)
        if network and plan.site_round_trip_s:
            remote_hosts = hosts[1::plan.failure_domain_count]
            network.add_remote_site([host.ip_address for host in remote_hosts],
                                    plan.site_round_trip_s)
        start_hosts(deployment, plan)
        yield deployment

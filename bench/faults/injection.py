"""The faults. Each is a context manager that injects on entry and undoes on exit."""

import os
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from .deployment import CheckError, Deployment, Host, Process, wait_until_empty

# The client and peer ports of an etcd member on a host with the default --port.
ETCD_PORTS = "{ 7401, 7402 }"

Victim = Host | Sequence[Process]
Fault = Callable[[Deployment, Victim], AbstractContextManager[None]]


def list_victim_processes(victim: Victim) -> Sequence[Process]:
    return victim.list_processes() if isinstance(victim, Host) else victim


def send_signal(victim: Victim, signal_number: int) -> None:
    processes = list_victim_processes(victim)
    if exited_names := [str(process) for process in processes if not process.is_running()]:
        raise CheckError(f"cannot send signal_number={signal_number} to exited {exited_names}")
    for pid in [process.get_pid() for process in processes]:
        os.kill(pid, signal_number)


def wait_for_exit(processes: Sequence[Process]) -> None:
    wait_until_empty(
        lambda: [f"{process} is running" for process in processes if process.is_running()])


@contextmanager
def crash_processes(_deployment: Deployment, victim: Victim) -> Iterator[None]:
    processes = list_victim_processes(victim)
    if len(processes) > 1:
        send_signal(victim, signal.SIGSTOP)  # No victim observes the exit of another.
    send_signal(victim, signal.SIGKILL)
    yield
    wait_for_exit(processes)
    for host in dict.fromkeys(process.host for process in processes):
        local_processes = [process for process in processes if process.host == host]
        if len(local_processes) == 1 and local_processes[0].role != "etcd":
            host.run_command("card", "restart", local_processes[0].id)
        else:
            host.run_command("restart", "--crashed")


@contextmanager
def pause_processes(_deployment: Deployment, victim: Victim) -> Iterator[None]:
    send_signal(victim, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(victim, signal.SIGCONT)


def get_matches(victim: Victim, is_inbound: bool) -> list[str]:
    """Returns nftables expressions for what the victim receives, or for what it sends."""
    near, far = ("d", "s") if is_inbound else ("s", "d")
    if isinstance(victim, Host):
        return [f"ip {near}addr {victim.ip_address} ip {far}addr != {victim.ip_address}"]
    matches = []
    for process in victim:
        if process.role == "etcd":
            host_match, = get_matches(process.host, is_inbound)
            matches += [f"{host_match} tcp {side}port {ETCD_PORTS}" for side in (near, far)]
        else:
            port = process.get_port()
            matches.append(f"ip {near}addr {process.host.ip_address} udp {near}port {port}")
    return matches


@contextmanager
def drop_packets(deployment: Deployment, matches: Sequence[str]) -> Iterator[None]:
    if deployment.network is None:
        raise CheckError("a network fault requires a deployment with host_count")
    count_dropped_packets = deployment.network.count_dropped_packets
    with deployment.network.drop_packets(matches):
        yield
        wait_until_empty(lambda: [] if count_dropped_packets() else [f"no packet has {matches}"])


def cut_network(deployment: Deployment, victim: Victim, directions: Sequence[bool] = (True, False),
                condition: str = "") -> AbstractContextManager[None]:
    """Shared memory links stay connected."""
    return drop_packets(deployment, [f"{match} {condition}" for is_inbound in directions
                                     for match in get_matches(victim, is_inbound)])


def cut_link(deployment: Deployment, first: Victim, second: Victim,
             is_one_way: bool = False) -> AbstractContextManager[None]:
    pairs = [(first, second)] if is_one_way else [(first, second), (second, first)]
    return drop_packets(deployment, [
        f"{outbound} {inbound}" for sender, receiver in pairs
        for outbound in get_matches(sender, is_inbound=False)
        for inbound in get_matches(receiver, is_inbound=True)])


def isolate_hosts(deployment: Deployment, hosts: Sequence[Host],
                  peers: Sequence[Host] = ()) -> AbstractContextManager[None]:
    """Cuts `hosts` from `peers`, by default from all others. They still reach each other."""

    def format_set(members: Sequence[Host]) -> str:
        return f"{{ {', '.join(host.ip_address for host in members)} }}"

    inside = format_set(hosts)
    outside = format_set(peers) if peers else f"!= {inside}"
    return drop_packets(deployment, [f"ip saddr {inside} ip daddr {outside}",
                                     f"ip saddr {outside} ip daddr {inside}"])


PROCESS_FAULTS: dict[str, Fault] = {"crash": crash_processes, "pause": pause_processes}
NETWORK_FAULTS: dict[str, Fault] = {
    "isolation": cut_network,
    "inbound_cut": partial(cut_network, directions=[True]),
    "outbound_cut": partial(cut_network, directions=[False]),
    "packet_loss": partial(cut_network, condition="numgen random mod 100 == 0"),
}
FAULTS = PROCESS_FAULTS | NETWORK_FAULTS

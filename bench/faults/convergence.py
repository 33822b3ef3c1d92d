"""Conditions on `flowring status` that must hold after a failover and after a recovery."""

import json
import subprocess
from collections.abc import Sequence

from .deployment import Deployment, JsonObject, Process, index_members, wait_until_empty

MEMBER_ROLES = ("service-card", "interface-card", "controller")


def list_nonzero_fields(values: JsonObject, *names: str) -> list[str]:
    return [f"{name}={values[name]}" for name in names if values[name]]


def list_nonzero_gauges(status: JsonObject, *names: str) -> list[str]:
    return [f"card {card['id']} has {text}" for card in status["service_cards"] for text in
            (list_nonzero_fields(card["gauges"], *names) if card["fresh"] else ["no statistics"])]


def wait_for_failover(deployment: Deployment, failed_processes: Sequence[Process]) -> None:
    """Waits until the processes count as failed, and other cards hold two complete copies."""

    def find_problems() -> list[str]:
        status = deployment.get_status()
        members = index_members(status)
        return list_nonzero_fields(status, "degraded_partition_count") + [
            f"{process} is reachable" for process in failed_processes
            if process.role != "etcd" and members[process.id]["reachable"]]

    wait_until_empty(find_problems)


def is_etcd_healthy(member: Process) -> bool:
    """Returns whether a read through the member's log succeeds, so that it has caught up."""
    host = member.host
    address = json.loads((host.directory / "host.json").read_text())["etcd_members"][member.id - 1]
    command = [*host.command_prefix, "curl", "--fail", "--max-time", "2", "--noproxy", "*",
               f"https://{address['ip_address']}:{address['client_port']}/health"]
    for option, name in (("--cacert", "ca.pem"), ("--cert", "host.pem"), ("--key", "host.key")):
        command += [option, str(host.directory / "tls" / name)]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def wait_for_convergence(deployment: Deployment) -> None:
    """Waits until etcd is healthy, and the ring is stable."""
    wait_until_empty(lambda: [f"{member} is not healthy" for member
                              in deployment.list_processes("etcd") if not is_etcd_healthy(member)])
    wait_for_stable_ring(deployment)


def wait_for_stable_ring(deployment: Deployment) -> None:
    """Waits until every member is active, nothing moves and no copy is retired."""
    processes = [process for role in MEMBER_ROLES for process in deployment.list_processes(role)]

    def find_problems() -> list[str]:
        status = deployment.get_status()
        members = index_members(status)
        problems = list_nonzero_fields(status, "degraded_partition_count", "rebalancing")
        for process in processes:
            member = members.get(process.id, {})
            for name, expected in (("state", "active"), ("ring_version", status["ring_version"])):
                if member.get(name) != expected:
                    problems.append(f"{process} has {name}={member.get(name)}, not {expected}")
        return problems + list_nonzero_gauges(status, "retired_copy_count")

    wait_until_empty(find_problems)


def find_leaks(status: JsonObject) -> list[str]:
    """`status` is that of a cluster without traffic and expiry."""
    problems = list_nonzero_fields(status, "degraded_partition_count", "rebalancing")
    problems += list_nonzero_gauges(
        status, "retired_copy_count", "waiting_verdict_count", "held_request_count")
    cards = status["service_cards"]
    owned_count = sum(card["owned_record_count"] for card in cards)
    replica_count = sum(card["replica_record_count"] for card in cards)
    entry_count = sum(card["gauges"].get("table_entry_count", 0) for card in cards)
    if owned_count != replica_count or entry_count != owned_count + replica_count:
        problems.append(f"{owned_count=}, {replica_count=}, {entry_count=}")
    return problems


def find_imbalance(status: JsonObject) -> list[str]:
    """Checks the bound of 15% for cards of equal weight, beyond 4 standard deviations."""
    counts = [card["owned_record_count"] + card["replica_record_count"]
              for card in status["service_cards"]]
    mean_count = sum(counts) / len(counts)
    is_balanced = max(counts) - mean_count <= max(0.15 * mean_count, 4 * mean_count**0.5)
    return [] if is_balanced else [f"a card is over 15% above the mean: record counts {counts}"]

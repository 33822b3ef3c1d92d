"""A cluster under recorded load, for the fault tests."""

import contextlib
from dataclasses import replace

import pytest

from cluster import EXECUTABLE, wait_for_steering
from faults.convergence import wait_for_convergence
from faults.deployment import DeploymentPlan, start_deployment
from faults.traffic import IDLE_TIMEOUT_SETTINGS, audit_cluster, start_traffic

TRANSPORTS = ("auto", "udp")
STORES = ("sqlite", "etcd")
THREE_HOSTS = {"host_count": 3, "service_card_count": 6, "interface_card_count": 3}
# A failover takes under a second, but no verdict depends on that: packets may wait for two
# minutes, and no record expires.
SETTINGS = {
    "suspicion_timeout_ms": 400,
    "lease_duration_ms": 300,
    "heartbeat_interval_ms": 100,
    "heartbeat_timeout_ms": 1500,
    "rejoin_delay_ms": 200,
    "max_hold_ms": 120_000,
    **dict.fromkeys(IDLE_TIMEOUT_SETTINGS, 3_600_000),
    **{f"{name}_timeout_ms": 3_600_000 for name in ("icmp", "other")},
}
LOAD_ARGUMENTS = (
    "--connections=5k", "--packet-rate=6k", "--connection-rate=500", "--duration=1000",
    "--workers=1",
)


def print_logs(directory):
    """pytest shows this output if the test fails."""
    for pattern in ("controller*", "generate"):
        for path in sorted(directory.glob(f"*/logs/{pattern}.log")):
            print(f"--- {path}\n{path.read_text()[-3000:]}")


@contextlib.contextmanager
def start_idle_cluster(directory, settings=None, executable=EXECUTABLE, **plan_fields):
    values = SETTINGS | (settings or {})
    plan = DeploymentPlan(**plan_fields)
    plan = replace(plan, up_arguments=[
        *plan.up_arguments, "--capacity=2M",
        *(f"--set={name}={value}" for name, value in values.items())])
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(print_logs, directory)
        try:
            deployment = cleanup.enter_context(start_deployment(executable, directory, plan))
        except PermissionError:
            if not plan.host_count:
                raise
            pytest.skip("network namespaces require root")
        wait_for_convergence(deployment)
        yield deployment


def check_single_fault(audit):
    problems = audit.find_problems()
    assert not problems, "\n".join(problems)


@contextlib.contextmanager
def run_scenario(directory, check_audit=check_single_fault, is_embedded=False, **cluster_options):
    """Yields a Deployment under load. Afterwards, passes its Audit to `check_audit`."""
    arguments = LOAD_ARGUMENTS + (("--embedded",) if is_embedded else ())
    with start_idle_cluster(directory, **cluster_options) as deployment:
        with start_traffic(deployment, arguments, history_sample=1) as traffic:
            wait_for_convergence(deployment)
            yield deployment
            if is_embedded:
                wait_for_convergence(deployment)
                wait_for_steering(deployment)
            audit = audit_cluster(deployment, traffic)
        assert sum(map(len, audit.history.values())) == audit.report["sent_packet_count"]
        assert audit.report["duplicate_verdict_count"] == 0
        check_audit(audit)
        traffic.history_path.unlink()

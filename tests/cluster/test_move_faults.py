"""Faults while partitions move. Nothing may be lost, refused or left unanswered."""

import contextlib
import itertools

import pytest

from cluster import wait_until
from fault_scenario import STORES, TRANSPORTS, run_scenario
from faults.convergence import wait_for_failover
from faults.deployment import HANG_TIMEOUT_S, index_members
from faults.injection import FAULTS, PROCESS_FAULTS
from faults.traffic import check_admission
from log_stepper import STEP_KINDS, LogStepper

MOVE_STEPS = STEP_KINDS[1:6]
ROLES = ("old_owner", "old_replica", "new_owner", "controller")
SLOW_PACING = {"max_open_backfills": 1, "max_open_transfers": 1}
NORMAL_PACING = {"max_open_backfills": 256, "max_open_transfers": 32}


def list_step_cases():
    """Each step and role has a process fault on either transport, and an isolation on UDP."""
    for (step_index, step), (role_index, role) in itertools.product(
            enumerate(MOVE_STEPS), enumerate(ROLES)):
        for index, fault_name in enumerate(PROCESS_FAULTS, step_index + role_index):
            yield step, role, fault_name, TRANSPORTS[index % 2], False
        yield step, role, "isolation", "udp", False
    yield "transfer", "old_owner", "crash", "auto", True
    yield "transfer", "new_owner", "isolation", "udp", True


def advance_to_step(stepper, expected_kind, new_card_id):
    """Stops the log at a step of a move to the new card, and returns the cards' ids by role."""
    holders = {}  # By partition. The owner is first.
    old_holders = {}
    for kind, partitions, card_id, new_replica_id in stepper.iterate_steps():
        for partition in partitions:
            others = [other for other in holders.get(partition, []) if other != card_id]
            if kind == "assign":
                holders[partition] = [card_id, new_replica_id]
            elif kind == "transfer":
                holders[partition] = [card_id, *others]
            elif kind in ("remove_replica", "repair"):
                holders[partition] = [others[0], new_replica_id] if kind == "repair" else others
            elif kind == "add_replica":
                holders[partition] = [*others, card_id]
                if card_id == new_card_id:
                    old_holders[partition] = others
            if kind == expected_kind and partition in old_holders and (
                    kind in MOVE_STEPS[:2] or holders[partition][0] == new_card_id):
                return dict(zip(ROLES, [*old_holders[partition], new_card_id]))
    raise AssertionError(f"the log has no step of kind={expected_kind}")


@pytest.mark.parametrize("step, role, fault_name, transport, is_embedded", list_step_cases())
def test_fault_at_move_step(tmp_path, step, role, fault_name, transport, is_embedded):
    host_count = None if fault_name in PROCESS_FAULTS else 1
    with run_scenario(tmp_path, transport=transport, host_count=host_count,
                      is_embedded=is_embedded) as deployment:
        host = deployment.client_host
        new_card_id = max(index_members(deployment.get_status())) + 1
        with contextlib.ExitStack() as fault:
            with LogStepper(host.directory) as stepper:
                with host.start_command("card", "add"):
                    card_ids = advance_to_step(stepper, step, new_card_id)
                victim = (deployment.list_processes(role)[0] if role == "controller"
                          else deployment.get_process("service-card", card_ids[role]))
                fault.enter_context(FAULTS[fault_name](deployment, [victim]))
            check_admission(deployment)
            if role != "controller":
                wait_for_failover(deployment, [victim])


@pytest.mark.parametrize("store, transport", zip(STORES, TRANSPORTS))
@pytest.mark.parametrize("fault_name", PROCESS_FAULTS)
@pytest.mark.parametrize("command, card_count", [(("add", "--count=2"), 6), (("remove", 1), 3)],
                         ids=["add", "remove"])
def test_rebalance_finishes_after_its_controller_fails(
        tmp_path, command, card_count, fault_name, store, transport):
    with run_scenario(tmp_path, store=store, transport=transport) as deployment:
        leader = deployment.get_leader()
        deployment.set_settings(**SLOW_PACING)
        with deployment.client_host.start_command("card", *command):
            wait_until(lambda: deployment.get_status()["moving_partition_count"])
        with FAULTS[fault_name](deployment, [leader]):
            check_admission(deployment)
            if store == "etcd":
                wait_for_failover(deployment, [leader])
                deployment.set_settings(**NORMAL_PACING)
                wait_until(lambda: not deployment.get_status()["rebalancing"], HANG_TIMEOUT_S)
        deployment.set_settings(**NORMAL_PACING)
        wait_until(lambda: len(deployment.get_status()["service_cards"]) == card_count)
        if command[0] == "remove":
            # The command was killed before it could delete the file.
            (deployment.client_host.directory / "processes/service-card-1.pid").unlink()

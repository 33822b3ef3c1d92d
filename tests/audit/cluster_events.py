"""Faults and operator commands, applied through one host's cluster directory."""

import json
import math
import os
import random
import select
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import NamedTemporaryFile

from policy_loads import DENIABLE_PORTS, make_policy_text
from recording import JsonObject

COMMAND_TIMEOUT_S = 90
REBALANCING_EVENTS = ("resize", "resize-interface", "reweight", "restart")
FAULT_EVENTS = tuple(f"{action}-{role}" for action in ("kill", "pause", "throttle")
                     for role in ("service-card", "interface-card", "controller", "etcd", "relay"))
POLICY_EVENTS = ("reload-policy", "deny-ports", "deny-ports-twice")
EVENT_NAMES = (*REBALANCING_EVENTS, *FAULT_EVENTS, *POLICY_EVENTS, "idle")
# A throttled process stays live, with about a tenth of its CPU time.
THROTTLE_RUN_S = 0.0004
THROTTLE_STOP_S = 0.005
THROTTLE_DURATION_S = 4


class EventError(Exception):
    """A command failed, or the cluster did not converge."""


def is_converged(status: JsonObject) -> bool:
    members = status["service_cards"] + status["interface_cards"] + status["controllers"]
    return (not status["rebalancing"] and not status["degraded_partition_count"]
            and all(member["state"] == "active" and member["fresh"] for member in members))


def read_pid(path: Path) -> int:
    return int(path.read_text().split()[0])


def throttle_process(pidfd: int) -> None:
    deadline = time.monotonic() + THROTTLE_DURATION_S
    while time.monotonic() < deadline:
        signal.pidfd_send_signal(pidfd, signal.SIGCONT)
        time.sleep(THROTTLE_RUN_S)
        signal.pidfd_send_signal(pidfd, signal.SIGSTOP)
        time.sleep(THROTTLE_STOP_S)


class EventRunner:
    def __init__(self, executable: Path, directory: Path, seed: int) -> None:
        self.command_prefix = [str(executable), f"--directory={directory}"]
        self.policy_loads: list[JsonObject] = []
        self._directory = directory
        self._random = random.Random(seed)
        self._enlarged_roles: set[str] = set()
        self._chosen_paths: set[Path] = set()

    def run_command(self, *arguments: object) -> str:
        try:
            return subprocess.run([*self.command_prefix, *map(str, arguments)], text=True,
                                  capture_output=True, check=True, timeout=COMMAND_TIMEOUT_S).stdout
        except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
            raise EventError(f"{error} {error.stderr}") from error

    def get_status(self) -> JsonObject:
        return dict(json.loads(self.run_command("status", "--json")))

    def run_event(self, name: str) -> JsonObject:
        """Runs `name` until the cluster has converged. In `A+B`, B starts while A runs."""
        event = {"name": name, "is_rebalancing": name in REBALANCING_EVENTS,
                 "start_ns": time.monotonic_ns()}
        first_name, _, second_name = name.partition("+")
        self._chosen_paths.clear()
        old_pids = self._read_pids()
        try:
            with ThreadPoolExecutor(1) as pool:
                delay_s = self._random.uniform(0.02, 0.2)
                if first_name == "pause-service-card":
                    delay_s += self._read_suspicion_timeout_s()  # B then meets the repair.
                first_result = pool.submit(self._apply_event, first_name)
                if second_name:
                    time.sleep(delay_s)
                    event["is_overlapping"] = not first_result.done()
                    self._apply_event(second_name)
                event |= first_result.result()
            event["status"] = self._wait_for_convergence()
            event["replaced_processes"] = [process for process, pid in self._read_pids().items()
                                           if pid != old_pids.get(process, pid)]
        except EventError as error:
            event["error"] = str(error)
        if second_name:
            event.pop("moved_record_fraction", None)
        return event | {"end_ns": time.monotonic_ns()}

    def _read_pids(self) -> dict[str, int]:
        return {path.stem: read_pid(path) for path in self._directory.glob("processes/*.pid")}

    def _read_suspicion_timeout_s(self) -> float:
        settings = json.loads(self.run_command("settings", "show", "--json"))
        return float(settings["suspicion_timeout_ms"]) / 1000

    def _wait_for_convergence(self) -> JsonObject:
        deadline = time.monotonic() + COMMAND_TIMEOUT_S
        while not is_converged(status := self.get_status()):
            if time.monotonic() > deadline:
                raise EventError(f"no convergence within timeout_s={COMMAND_TIMEOUT_S}")
            time.sleep(0.1)
        return status

    def _apply_event(self, name: str) -> JsonObject:
        if name.startswith("resize"):
            return self._resize_role("service" if name == "resize" else "interface")
        if name == "reweight":
            self._toggle_weight()
        elif name == "restart":
            self.run_command("card", "restart", self._choose_local_id("service-card"))
        elif name == "reload-policy":
            self._load_policy(self.run_command("policy", "show") + "# Reloaded.\n")
        elif name.startswith("deny-ports"):
            ports = self._random.sample(DENIABLE_PORTS, len(DENIABLE_PORTS) // 2)
            self._deny_ports(ports)
            if name == "deny-ports-twice":
                self._deny_ports(ports[1:])
        elif name == "idle":
            time.sleep(1)
        else:
            self._inject_fault(*name.split("-", 1))
        return {}

    def _load_policy(self, text: str) -> None:
        with NamedTemporaryFile(suffix=".nft") as file:
            Path(file.name).write_text(text)
            self.run_command("policy", "load", file.name)

    def _deny_ports(self, ports: list[int]) -> None:
        text = make_policy_text(ports)
        load = {"denied_ports": ports, "start_ns": time.monotonic_ns(), "end_ns": math.inf}
        self.policy_loads.append(load)
        self._load_policy(text)
        load["end_ns"] = time.monotonic_ns()

    def _choose_local_id(self, role: str) -> int:
        """The two parts of an event get different processes."""
        paths = sorted(set(self._directory.glob(f"processes/{role}-*.pid")) - self._chosen_paths)
        if not paths:
            raise EventError(f"directory={self._directory} has no process of role={role}")
        path = self._random.choice(paths)
        self._chosen_paths.add(path)
        return int(path.stem.rpartition("-")[2])

    def _resize_role(self, role: str) -> JsonObject:
        self._enlarged_roles ^= {role}
        if role not in self._enlarged_roles:
            self.run_command("card", "remove", self._choose_local_id(f"{role}-card"))
            return {}
        result = json.loads(self.run_command("card", "add", f"--role={role}", "--json"))
        return dict(result) if role == "service" else {}

    def _toggle_weight(self) -> None:
        cards = self.get_status()["service_cards"]
        card = self._random.choice([card for card in cards if card["weight"] != 1] or cards)
        self.run_command("card", "set-weight", card["id"], 0.1 if card["weight"] == 1 else 1)

    def _inject_fault(self, action: str, role: str) -> None:
        path = self._directory / f"processes/{role}-{self._choose_local_id(role)}.pid"
        duration_s = self._random.choice((0.03, 0.1, 0.2, 0.3, 0.5, 1, 2))
        pidfd = os.pidfd_open(read_pid(path))
        try:
            signal.pidfd_send_signal(pidfd, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            if action == "throttle":
                throttle_process(pidfd)
            else:
                time.sleep(duration_s)
            if action == "kill":
                select.select([pidfd], [], [], COMMAND_TIMEOUT_S)
                self.run_command("restart", "--crashed")
        finally:
            if action != "kill":
                signal.pidfd_send_signal(pidfd, signal.SIGCONT)
            os.close(pidfd)

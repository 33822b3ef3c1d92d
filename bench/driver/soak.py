"""Random single faults and membership changes under one continuous load."""

import math
import random
import time
from collections.abc import Callable

from faults.convergence import wait_for_convergence
from faults.deployment import CheckError, Deployment, Host, Process
from faults.injection import FAULTS, PROCESS_FAULTS, Victim, cut_link
from faults.traffic import audit_cluster

from .benchmark import Benchmark, Options, Result
from .fault_run import start_loaded_cluster
from .layout import Layout
from .measurement import Measurement

LAYOUT = Layout(6, 3, 200_000, 4_000_000)
PACKET_RATE = 500_000
DURATION_S = 1800
HISTORY_LINE_COUNT = 4_000_000
CARD_ROLES = ("service-card", "service-card", "interface-card")


class EventRunner:
    """Each event returns when its fault is undone or its command has ended."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.random = random.Random(seed)
        self.start_time = time.monotonic()
        self.event_count = 0
        # The hosts and roles that have one card more than at the start.
        self.surplus_cards: set[tuple[Host, str]] = set()

    def run_event(self) -> None:
        events: list[Callable[[], None]] = [
            *[self.fail_process] * 5, *[self.resize_host] * 2, self.restart_card]
        if self.deployment.network:
            events.append(self.fail_link)
        if len(self.deployment.hosts) > 2:
            events += [self.fail_host] * 2
        self.random.choice(events)()

    def log_event(self, text: str) -> None:
        self.event_count += 1
        print(f"{time.monotonic() - self.start_time:7.1f} s: {text}", flush=True)

    def choose_process(self, *roles: str) -> Process:
        groups = [group for role in roles if (group := self.deployment.list_processes(role))]
        return self.random.choice(self.random.choice(groups))

    def choose_duration(self) -> float:
        """Returns 10 ms to 3 s, so that faults end before, during and after the failover."""
        return math.exp(self.random.uniform(math.log(0.01), math.log(3)))

    def inject_fault(self, victim: Victim, victim_name: str) -> None:
        fault_name = self.random.choice(list(FAULTS if self.deployment.network else PROCESS_FAULTS))
        duration_s = self.choose_duration()
        self.log_event(f"{fault_name} of {victim_name} for {duration_s:.2f} s")
        with FAULTS[fault_name](self.deployment, victim):
            time.sleep(duration_s)

    def fail_process(self) -> None:
        process = self.choose_process(*CARD_ROLES, *CARD_ROLES, "controller", "etcd")
        self.inject_fault([process], str(process))

    def fail_host(self) -> None:
        # A failover needs a controller, so the host of the only one is not a single fault.
        first_index = 0 if self.deployment.list_processes("etcd") else 1
        hosts = self.deployment.hosts[first_index:]
        # Nor is a host that has both copies of some records, which only the largest one can.
        if self.deployment.get_status()["same_host_partition_count"]:
            cards = self.deployment.list_processes("service-card")
            hosts = [host for host in hosts
                     if 2 * sum(card.host == host for card in cards) <= len(cards)]
        host = self.random.choice(hosts)
        self.inject_fault(host, host.directory.name)

    def fail_link(self) -> None:
        first = self.choose_process(*CARD_ROLES)
        second = self.random.choice([
            card for card in self.deployment.list_processes("service-card")
            if card != first and (card.host != first.host or len(self.deployment.hosts) == 1)])
        duration_s = self.choose_duration()
        self.log_event(f"link cut between {first} and {second} for {duration_s:.2f} s")
        with cut_link(self.deployment, [first], [second]):
            time.sleep(duration_s)

    def resize_host(self) -> None:
        host, role = self.random.choice(self.deployment.hosts), self.random.choice(CARD_ROLES)
        self.surplus_cards ^= {(host, role)}
        if (host, role) in self.surplus_cards:
            self.log_event(f"addition of a {role} to {host.directory.name}")
            host.run_command("card", "add", f"--role={role.removesuffix('-card')}")
        else:
            card = self.random.choice([card for card in host.list_processes() if card.role == role])
            self.log_event(f"removal of {card}")
            host.run_command("card", "remove", card.id)

    def restart_card(self) -> None:
        card = self.choose_process(*CARD_ROLES, "controller")
        self.log_event(f"restart of {card}")
        card.host.run_command("card", "restart", card.id)


def run_soak(options: Options) -> Result:
    """random single faults and membership changes under load, for 30 minutes by default"""
    benchmark = Benchmark(options, LAYOUT)
    rate = options.rate or PACKET_RATE * benchmark.scale_factor
    if math.isinf(rate):
        raise CheckError("--rate=max is not valid for soak, because overload permits refusals")
    duration_s = options.duration_s or DURATION_S
    # The load is ended by a signal, after the last event.
    arguments = [f"--packet-rate={round(rate)}", f"--duration={duration_s + 600}"]
    history_sample = math.ceil(rate * duration_s / HISTORY_LINE_COUNT)
    with start_loaded_cluster(benchmark, arguments, history_sample) as (deployment, traffic):
        runner = EventRunner(deployment, options.seed)
        while time.monotonic() - runner.start_time < duration_s:
            runner.run_event()
            wait_for_convergence(deployment)
            traffic.check_running()
        audit = audit_cluster(deployment, traffic)
        measurement = Measurement({**audit.report, "status": audit.status})
        print(measurement.format_summary())
        print(f"checked {sum(map(len, audit.history.values()))} packets of {len(audit.history)} "
              f"connections in the history, and {audit.status['connection_count']} records")
        if problems := audit.find_problems():
            raise CheckError("; ".join(problems))
    return Result(runner.event_count, "events with no violation", [measurement])

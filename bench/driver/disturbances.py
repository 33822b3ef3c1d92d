"""T6 and T7: the delay of packets while cards join, leave and fail."""

import math
import os
import random
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import asdict, dataclass, replace
from functools import partial
from itertools import pairwise

from faults.convergence import wait_for_stable_ring
from faults.deployment import Deployment, Host, JsonObject, Process
from faults.injection import FAULTS

from .benchmark import Benchmark, Load, Options, Result
from .controller_log import ControllerLog
from .fault_run import start_loaded_cluster
from .layout import BALANCED_EMBEDDED, CHASSIS, DEDICATED, LARGE_EMBEDDED
from .measurement import Measurement
from .transfer_pauses import TransferPauses

EMBEDDED_LAYOUTS = {"embedded": BALANCED_EMBEDDED, "large": LARGE_EMBEDDED}
LAYOUTS = {"chassis": CHASSIS, "dedicated": DEDICATED, **EMBEDDED_LAYOUTS}
FAILURE_KINDS = ("crash", "pause", "isolation")
PEAK_LOAD = Load(duration_s=4, warm_up_s=6)
PEAK_FRACTION = 0.7
# A connection's first packet after its handshake takes the slow path, and the generator opens all
# of them at once. After this many packets, nine in ten have had one.
WARM_UP_PACKETS_PER_CONNECTION = 6
MAX_TIMELINE_LENGTH = 32000
# Bounds the mean time of an event with its recovery. The load ends after the last event.
EVENT_BUDGET_S = 10
MIN_INTERVAL_S = 0.025
# A failover ends within this time. Later delays come from copying, or from stalls of the host.
ONSET_DURATION_S = 0.1
UNDISTURBED = "undisturbed"
# In a closed loop, the load that follows a repair while the card is still out.
SURVIVORS = "survivors"
SURVIVORS_DURATION_S = 1


@dataclass(frozen=True)
class Event:
    kind: str
    start_ns: int
    # When the rebalance was finished, or each partition had two copies again.
    end_ns: int


class EventRecorder:
    def __init__(self, deployment: Deployment, seed: int, interval_s: float,
                 is_closed_loop: bool, has_free_core: bool) -> None:
        self.deployment = deployment
        self.is_closed_loop = is_closed_loop
        self.has_free_core = has_free_core
        self.random = random.Random(seed)
        self.interval_s = interval_s
        self.log = ControllerLog(deployment)
        self.events: list[Event] = []
        # Of each added service card: the records that changed their owner, over its share.
        self.moved_shares: list[float] = []
        self.failure_counts: Counter[str] = Counter()
        self.transfer_pauses = TransferPauses(deployment.get_status())

    def finish_event(self, kind: str, start_ns: int) -> None:
        self.events.append(Event(kind, start_ns, time.monotonic_ns()))
        # Delayed verdicts arrive before the timeline interval in which the next event starts.
        time.sleep(self.interval_s + 0.05)

    def record_undisturbed_load(self) -> None:
        start_ns = time.monotonic_ns()
        wait_for_stable_ring(self.deployment)
        time.sleep(0.2)
        self.finish_event(UNDISTURBED, start_ns)

    def record_transfer_pauses(self, role: str) -> None:
        if role == "service-card":
            self.transfer_pauses.record_status(self.deployment.get_status())

    def add_card(self, role: str, host: Host) -> int:
        """Returns the id of the new card."""
        start_ns = time.monotonic_ns()
        result = host.run_json("card", "add", f"--role={role.removesuffix('-card')}")
        self.finish_event(f"{role} addition", start_ns)
        self.record_transfer_pauses(role)
        if role == "service-card":
            card_count = len(self.deployment.list_processes(role))
            self.moved_shares.append(result["moved_record_fraction"] * card_count)
        return int(result["id"])

    def remove_card(self, role: str, host: Host, card_id: int) -> None:
        start_ns = time.monotonic_ns()
        host.run_command("card", "remove", card_id)
        self.finish_event(f"{role} removal", start_ns)
        self.record_transfer_pauses(role)

    def add_and_remove_card(self, role: str) -> None:
        """Restores the layout's assignment of cards to CPUs. Where no core is left for another
        card, the removal comes first, and the new card takes that core."""
        if self.has_free_core:
            host = self.random.choice(self.deployment.hosts)
            self.remove_card(role, host, self.add_card(role, host))
        else:
            card = self.choose_card(role)
            self.remove_card(role, card.host, card.id)
            self.add_card(role, card.host)

    def choose_card(self, role: str) -> Process:
        """Takes the cards in turn, because one that fails again soon rejoins with a back-off."""
        card = min(self.deployment.list_processes(role),
                   key=lambda card: (self.failure_counts[str(card)], self.random.random()))
        self.failure_counts[str(card)] += 1
        return card

    def fail_card(self, role: str, fault_name: str) -> None:
        card = self.choose_card(role)
        start_ns = time.monotonic_ns()
        with FAULTS[fault_name](self.deployment, [card]):
            self.log.wait_for_line(f"card {card.id} is (dead|suspected)")
            if role == "service-card":
                self.log.wait_for_line("two complete copies")
            self.finish_event(f"{role} {fault_name}", start_ns)
            if role == "service-card" and self.is_closed_loop:
                start_ns = time.monotonic_ns()
                time.sleep(SURVIVORS_DURATION_S)
                self.finish_event(SURVIVORS, start_ns)
            start_ns = time.monotonic_ns()
        self.log.wait_for_line(f"card {card.id} (re)?joined")
        if role == "service-card":
            self.log.wait_for_line("rebalancing has ended")
        self.finish_event(f"{role} return", start_ns)
        self.record_transfer_pauses(role)


def get_worst_delay_ms(intervals: list[JsonObject]) -> float:
    return float(max(interval[f"max_{name}_latency_us"] for interval in intervals
                     for name in ("saved", "first_packet"))) / 1000


def evaluate_events(events: list[Event], report: JsonObject, interval_s: float) -> list[JsonObject]:
    """Attributes each timeline interval to the last event that started before its end."""
    results = []
    end_times_ns = [event.start_ns for event in events[1:]] + [float("inf")]
    for event, end_ns in zip(events, end_times_ns):
        intervals = [
            interval for interval in report["timeline"] if event.start_ns
            < report["measurement_start_ns"] + (interval["start_s"] + interval_s) * 1e9 <= end_ns]
        results.append({
            **asdict(event), "duration_s": (event.end_ns - event.start_ns) / 1e9,
            "delay_ms": get_worst_delay_ms(intervals),
            "onset_delay_ms": get_worst_delay_ms(
                intervals[:1 + math.ceil(ONSET_DURATION_S / interval_s)]),
            "round_trip_ms": max(interval["max_round_trip_us"] for interval in intervals) / 1000,
            "packet_rate": statistics.mean(
                interval["verdict_count"] for interval in intervals[
                    :1 + int((event.end_ns - event.start_ns) / 1e9 / interval_s)]) / interval_s,
            "refused_count": sum(interval["refused_count"] for interval in intervals)})
    return results


def print_results(results: list[JsonObject]) -> None:
    print(f"{'kind':26}{'events':>7}{'worst delay':>15}{'median':>13}{'worst duration':>16}"
          f"{'refused':>9}{'worst round trip':>18}{'median':>13}"
          f"{f'worst in {ONSET_DURATION_S} s':>16}")
    for kind in sorted({result["kind"] for result in results}):
        rows = [result for result in results if result["kind"] == kind]
        delays_ms = sorted(row["delay_ms"] for row in rows)
        round_trips_ms = sorted(row["round_trip_ms"] for row in rows)
        print(f"{kind:26}{len(rows):7}{delays_ms[-1]:12.1f} ms{delays_ms[len(rows) // 2]:10.1f} ms"
              f"{max(row['duration_s'] for row in rows):14.2f} s"
              f"{sum(row['refused_count'] for row in rows):9}"
              f"{round_trips_ms[-1]:15.1f} ms{round_trips_ms[len(rows) // 2]:10.1f} ms"
              f"{max(row['onset_delay_ms'] for row in rows):13.1f} ms")


def print_repair_rates(results: list[JsonObject]) -> None:
    """Compares the closed loop's rate in each repair with that of the same cards after it."""
    percents = defaultdict(list)
    for repair, survivors in pairwise(results):
        if survivors["kind"] == SURVIVORS:
            percents[repair["kind"]].append(100 * repair["packet_rate"] / survivors["packet_rate"])
    for kind, values in percents.items():
        print(f"repair after a {kind}: median {statistics.median(values):.0f}% of the survivors' "
              f"peak, range {min(values):.0f}-{max(values):.0f}%")


def print_suspicions(recorder: EventRecorder) -> None:
    settings = recorder.deployment.client_host.run_json("settings", "show")
    lines = recorder.log.find_unexpected_lines(" is suspected")
    print(f"{len(lines)} wrong suspicions with suspicion_timeout_ms="
          f"{settings['suspicion_timeout_ms']}", *lines[:10], sep="\n  ")


def leave_client_cpus(deployment: Deployment) -> None:
    """Moves this process and its commands to the cards' background CPUs, away from the load."""
    if cpus := deployment.list_processes("service-card")[0].read_config().get("background_cpus"):
        os.sched_setaffinity(0, cpus)


Action = Callable[[EventRecorder], None]


def measure_events(options: Options, actions: list[Action], default_layout_name: str) -> Result:
    layout = LAYOUTS[options.layout_name or default_layout_name]
    benchmark = Benchmark(options, layout, [f"--transport={options.transport}"])
    rate = options.rate or PEAK_FRACTION * benchmark.measure_load(PEAK_LOAD).packet_rate
    duration_s = options.duration_s or max(EVENT_BUDGET_S * options.event_count * len(actions),
                                           MIN_INTERVAL_S * MAX_TIMELINE_LENGTH)
    interval_s = max(MIN_INTERVAL_S, duration_s / MAX_TIMELINE_LENGTH)
    warm_up_s = options.warm_up_s or max(
        Load.warm_up_s, WARM_UP_PACKETS_PER_CONNECTION * benchmark.layout.connection_count / rate)
    arguments = [f"--packet-rate={rate:.0f}".replace("inf", "max"), f"--duration={duration_s}",
                 f"--warm-up={warm_up_s}", f"--timeline-interval={interval_s}"]
    with start_loaded_cluster(benchmark, arguments) as (deployment, traffic):
        leave_client_cpus(deployment)
        recorder = EventRecorder(deployment, options.seed, interval_s, math.isinf(rate),
                                 has_free_core=layout is not DEDICATED)
        start_s = time.monotonic()
        for index in range(options.event_count):
            # The generator ends after `duration_s`, so two rounds of the mean length must fit.
            if (time.monotonic() - start_s) * (index + 2) > duration_s * max(index, 1):
                break
            print(f"round {index + 1} of {options.event_count}", flush=True)
            recorder.record_undisturbed_load()
            for action in actions:
                recorder.log.skip_existing_lines()
                action(recorder)
                traffic.check_running()
        report = traffic.finish_load()
        status = deployment.get_status()
        print_suspicions(recorder)
    results = evaluate_events(recorder.events, report, interval_s)
    measurement = Measurement({**report, "status": status, "events": results})
    print(measurement.format_summary())
    print_results(results)
    print_repair_rates(results)
    recorder.transfer_pauses.print_summary()
    if shares := recorder.moved_shares:
        print(f"additions moved {min(shares):.2f} to {max(shares):.2f} times their share of "
              f"{status['connection_count'] / 1e6:.0f} M records")
    if options.is_full:
        benchmark.measure_echo_p99()
    disturbed = [result for result in results if result["kind"] not in (UNDISTURBED, SURVIVORS)]
    baseline_ms = max(result["delay_ms"] for result in results if result["kind"] == UNDISTURBED)
    unit = (f"ms worst delay ({baseline_ms:.0f} ms undisturbed), worst duration "
            f"{max(result['duration_s'] for result in disturbed):.2f} s")
    return Result(max(result["delay_ms"] for result in disturbed), unit, [measurement])


def list_membership_actions(options: Options) -> list[Action]:
    return [partial(EventRecorder.add_and_remove_card, role=f"{role}-card")
            for role in options.roles]


def plan_failures(options: Options) -> tuple[Options, list[Action]]:
    """Returns the options that the failures require, and one action for each role and failure."""
    can_isolate = options.host_count and options.transport == "udp"
    fault_names = options.failure_kinds or FAILURE_KINDS[:3 if can_isolate else 2]
    if "isolation" in fault_names:  # A packet filter cannot cut shared memory links.
        options = replace(options, host_count=options.host_count or 1, transport="udp")
    return options, [partial(EventRecorder.fail_card, role=f"{role}-card", fault_name=fault_name)
                     for role in options.roles for fault_name in fault_names]


def measure_membership_changes(options: Options) -> Result:
    """worst delay while a card is added or removed, and the time until that is finished"""
    return measure_events(options, list_membership_actions(options), "chassis")


def measure_failovers(options: Options) -> Result:
    """worst delay while a card fails, and the time until each partition has two copies"""
    return measure_events(*plan_failures(options), "dedicated")


def measure_all_events(options: Options) -> Result:
    """the events of T6 and T7 on one chassis, which is then loaded only once"""
    options, failure_actions = plan_failures(options)
    return measure_events(options, list_membership_actions(options) + failure_actions, "chassis")

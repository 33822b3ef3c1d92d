"""Compares the speed of two builds on reduced versions of T14, T4 and the frame API."""

import re
import shlex
import statistics
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import redirect_stdout
from dataclasses import dataclass, replace
from pathlib import Path

from .benchmark import Benchmark, Options
from .firewalls import join_cpus
from .layout import Layout, get_available_cpus
from .local_cluster import BenchmarkError, start_cluster
from .measurement import FAILURE_FIELDS, Measurement
from .targets import create_embedded_benchmark, make_embedded_load, measure_table_growth

MIN_CPU_COUNT = 4
MIN_SERVICE_CARD_COUNT = 3
# The layouts' sizes are for 32 CPUs, and Benchmark scales them.
EMBEDDED_LAYOUT = Layout(16, 14, 32_000_000, 80_000_000)
# As in T4, a seventh of the capacity is open. With less, the tables would resize during the load.
WRITE_LAYOUT = Layout(9, 11, 12_000_000, 84_000_000)
FRAME_LAYOUT = Layout(3, 2, 16_384, 1_000_000)
FRAME_COUNT = 40_000_000
FRAME_PROGRAM = "bench/client_frames"


@dataclass(frozen=True)
class Run:
    rate: float
    # The run counts only if there are none.
    violations: Sequence[str] = ()
    # A verdict was wrong or missing, a card was suspected, or a program failed.
    has_failed: bool = False

    def format_rate(self) -> str:
        return f"{self.rate / 1e6:.2f}{'!' if self.has_failed else '*' if self.violations else ''}"


def create_run(rate: float, measurements: Sequence[Measurement]) -> Run:
    return Run(rate, [text for item in measurements for text in item.find_violations()],
               any(item.report.get(field) for item in measurements for field in FAILURE_FIELDS))


def pin_cards(options: Options) -> tuple[Options, list[int]]:
    """Gives the service cards 2/7 of the CPUs, so that they limit the rate of writes.

    The interface cards and the clients divide the others. Also returns the clients' CPUs.
    """
    cpus = get_available_cpus()
    # Three cards cannot share two CPUs evenly.
    service_end = max(MIN_SERVICE_CARD_COUNT, round(len(cpus) * 2 / 7)) if len(cpus) >= 7 else 1
    interface_end = (service_end + len(cpus) + 1) // 2
    client_cpus = cpus[interface_end:]
    return replace(
        options, service_card_count=max(MIN_SERVICE_CARD_COUNT, service_end),
        interface_card_count=interface_end - service_end,
        up_arguments=f"--service-cpus={join_cpus(cpus[:service_end])} "
                     f"--interface-cpus={join_cpus(cpus[service_end:interface_end])} "
                     f"--client-cpus={join_cpus(client_cpus)} {options.up_arguments}",
        generate_arguments=f"--workers={len(client_cpus)} {options.generate_arguments}",
    ), client_cpus


def run_embedded(options: Options) -> Run:
    benchmark = create_embedded_benchmark(options, EMBEDDED_LAYOUT)
    load = make_embedded_load(benchmark, warm_up_s=2, duration_s=5)
    return create_run(benchmark.measure_main_load(load).packet_rate, benchmark.measurements)


def run_writes(options: Options, profile: str) -> Run:
    benchmark = Benchmark(replace(pin_cards(options)[0], embedded_worker_count=None), WRITE_LAYOUT)
    measurement = measure_table_growth(benchmark, profile, growth_factor=3, max_duration_s=3)
    return create_run(measurement.connection_rate, benchmark.measurements)


def run_frames(options: Options) -> Run:
    options, client_cpus = pin_cards(options)
    with start_cluster(options.build_directory / "flowring", FRAME_LAYOUT,
                       shlex.split(options.up_arguments)) as cluster:
        process = subprocess.run(
            ["taskset", "-c", str(client_cpus[-1]), str(options.build_directory / FRAME_PROGRAM),
             str(cluster.directory), str(FRAME_COUNT)],
            stdout=subprocess.PIPE, text=True, check=False)
    print(process.stdout, end="")
    if process.returncode != 0:
        raise BenchmarkError(f"{FRAME_PROGRAM} exited with code {process.returncode}")
    return Run(float(re.findall(r"(\d+) packets/s", process.stdout)[0]))


# By name: the unit of the rate, and the function that measures it.
CASES: dict[str, tuple[str, Callable[[Options], Run]]] = {
    "T14": ("packets/s", run_embedded),
    "T4-first": ("first packets/s", lambda options: run_writes(options, "first-packets")),
    "T4-tcp": ("connections/s", lambda options: run_writes(options, "short-tcp")),
    "frames": ("frames/s", run_frames),
}


def run_case(name: str, options: Options) -> Run:
    """Prints the details on standard error."""
    with redirect_stdout(sys.stderr):
        print(f"== {name}, {options.build_directory}, seed {options.seed}", flush=True)
        try:
            run = CASES[name][1](options)
        except BenchmarkError as error:
            run = Run(0, [str(error)], has_failed=True)
        if run.violations:
            print(f"does not count: {'; '.join(run.violations)}", flush=True)
        return run


def format_case(name: str, runs_by_build: Sequence[Sequence[Run]]) -> str:
    """Lists each build's runs. For two builds, adds the ratio of the medians that count."""
    rates = " | ".join(" ".join(run.format_rate() for run in runs) for runs in runs_by_build)
    line = f"{name:9}{'M ' + CASES[name][0]:18}{rates}"
    if len(runs_by_build) == 1:
        return line
    baseline, candidate = ([run.rate for run in runs if not run.violations]
                           for runs in runs_by_build)
    if not (baseline and candidate):
        return f"{line} | none"
    return f"{line} | {statistics.median(candidate) / statistics.median(baseline):.2f}x"


def check_arguments(names: Sequence[str], build_directories: Sequence[Path]) -> None:
    if len(build_directories) not in (1, 2):
        raise BenchmarkError(f"compare takes 1 or 2 builds, not {len(build_directories)}")
    if not names:
        raise BenchmarkError(f"--only selects none of the cases {', '.join(CASES)}")
    if (cpu_count := len(get_available_cpus())) < MIN_CPU_COUNT:
        raise BenchmarkError(f"compare requires {MIN_CPU_COUNT} CPUs, but has {cpu_count}")
    for directory in build_directories:
        for program in ["flowring", *([FRAME_PROGRAM] if "frames" in names else [])]:
            if not (directory / program).is_file():
                raise BenchmarkError(f"{directory / program} does not exist: build the target "
                                     f"{Path(program).name}, with -DBUILD_TESTING=ON")


def compare_builds(options: Options, build_directories: Sequence[Path],
                   repeat_count: int | None) -> bool:
    """Runs one build, or two alternately, and prints a table. Returns whether every run counts."""
    names = [name for name in CASES if options.event_pattern.search(name)]
    check_arguments(names, build_directories)
    is_pair = len(build_directories) == 2
    runs: dict[str, list[list[Run]]] = {name: [[] for _ in build_directories] for name in names}
    for repeat_index in range(repeat_count or (3 if is_pair else 1)):
        for name in names:
            for directory, build_runs in zip(build_directories, runs[name]):
                # A run also uses the seed after its own.
                build_runs.append(run_case(name, replace(
                    options, build_directory=directory, seed=options.seed + 2 * repeat_index)))
    if is_pair:
        print(f"{len(get_available_cpus())} CPUs, seed {options.seed}: "
              "baseline | candidate | ratio of the medians")
    for name in names:
        print(format_case(name, runs[name]))
    is_valid = not any(run.violations for name in names for build_runs in runs[name]
                       for run in build_runs)
    if not is_valid:
        print("not counted: * refusals or timeouts, ! a wrong verdict or another failure")
    return is_valid

#!/usr/bin/env python3
"""Records a client's packets and verdicts while random events hit a running cluster.

Arguments after `--` go to `flowring generate`. Fail other machines by any means meanwhile.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster_events import COMMAND_TIMEOUT_S, EVENT_NAMES, EventError, EventRunner
from recording import JsonObject


def parse_event_name(text: str) -> str:
    if not all(name in EVENT_NAMES for name in text.split("+", 1)):
        raise argparse.ArgumentTypeError(f"event={text} must be A or A+B from {EVENT_NAMES}")
    return text


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("flowring"))
    parser.add_argument("--library", type=Path, default=Path("libflowring.so.0"))
    parser.add_argument("--cluster-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--events", type=parse_event_name, nargs="+", default=["idle"],
                        help=f"A, or A+B for B during A, from: {', '.join(EVENT_NAMES)}")
    parser.add_argument("generate_arguments", nargs="*")
    return parser.parse_args()


def run_events(runner: EventRunner, options: argparse.Namespace) -> list[JsonObject]:
    """Runs shuffled rounds of all events, so that a short run has each of them."""
    events: list[JsonObject] = []
    shuffler = random.Random(options.seed)
    deadline = time.monotonic() + options.duration
    while True:
        for name in shuffler.sample(options.events, len(options.events)):
            events.append(runner.run_event(name))
            has_all_events = len(events) >= len(options.events)
            if "error" in events[-1] or (has_all_events and time.monotonic() > deadline):
                return events
            # Lets the queues drain, so that no delay is attributed to the next event.
            time.sleep(0.3)


@contextmanager
def record_scripted_traffic(options: argparse.Namespace, settings_json: str) -> Iterator[None]:
    command = [sys.executable, Path(__file__).with_name("scripted_traffic.py"),
               f"--library={options.library}", f"--cluster-directory={options.cluster_directory}",
               f"--settings={settings_json}", f"--seed={options.seed}",
               *({"--embedded"} & set(options.generate_arguments))]
    with (options.output_directory / "scripted-history.tsv").open("w") as history, subprocess.Popen(
            command, stdout=history) as process:
        try:
            yield
            process.send_signal(signal.SIGINT)
            if exit_code := process.wait(COMMAND_TIMEOUT_S):
                raise EventError(f"scripted_traffic.py failed with exit_code={exit_code}")
        finally:
            process.kill()


def record_load(runner: EventRunner, options: argparse.Namespace) -> JsonObject:
    settings_json = runner.run_command("settings", "show", "--json")
    log_path = options.output_directory / "generate.log"
    command = [*runner.command_prefix, "generate", "--json", f"--seed={options.seed}",
               f"--duration={options.duration + 3600}",
               f"--history={options.output_directory / 'history.tsv'}", *options.generate_arguments]
    with log_path.open("w") as log, subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=log) as generator:
        try:
            while "measuring" not in log_path.read_text():
                if generator.poll() is not None:
                    raise EventError(f"generate exited early: {log_path.read_text()}")
                time.sleep(0.05)
            with record_scripted_traffic(options, settings_json):
                events = run_events(runner, options)
            generator.send_signal(signal.SIGINT)
            report = json.loads(generator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
        finally:
            generator.kill()
    return {"settings": json.loads(settings_json), "events": events, "report": report,
            "policy_loads": runner.policy_loads}


def main() -> None:
    options = parse_options()
    print(f"seed={options.seed}", file=sys.stderr)
    options.output_directory.mkdir(parents=True)
    runner = EventRunner(options.executable, options.cluster_directory, options.seed)
    run = {"unix_offset_ns": time.time_ns() - time.monotonic_ns(), **record_load(runner, options)}
    start_ns = time.monotonic_ns()
    with (options.output_directory / "listing.jsonl").open("w") as listing:
        process = subprocess.run([*runner.command_prefix, "conntrack", "-L", "--json"],
                                 stdout=listing, check=False)
    run["listing_interval_ns"] = [start_ns, time.monotonic_ns()]
    run["final_status"] = runner.get_status()
    (options.output_directory / "run.json").write_text(json.dumps(run))
    process.check_returncode()


if __name__ == "__main__":
    main()

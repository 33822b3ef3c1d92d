"""The delay of packets while a block list of a million prefixes is loaded and changed."""

import random
import subprocess
import tempfile
import time
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path

from .benchmark import Options, Result
from .disturbances import EventRecorder, measure_events
from .workloads import EXAMPLE_POLICY_PATH

PREFIX_COUNT = 1_000_000
LOAD_KIND = "block list loaded"


def write_policy(path: Path, seed: int) -> Path:
    """Blocks parts of 240.0.0.0/4, which the generator does not use, ahead of every other rule."""
    indexes = random.Random(seed).sample(range(1 << 26), PREFIX_COUNT)
    prefixes = ",\n".join(f"{IPv4Address(240 << 24 | index << 2)}/31" for index in indexes)
    path.write_text(f"""{EXAMPLE_POLICY_PATH.read_text()}
add set inet firewall blocked {{ type ipv4_addr; flags interval; elements = {{ {prefixes} }}; }}
insert rule inet firewall forward ip saddr @blocked drop
""")
    return path


def change_policy(recorder: EventRecorder, kind: str, arguments: list[str | Path]) -> None:
    start_ns = time.monotonic_ns()
    recorder.deployment.hosts[0].run_command("policy", *arguments)
    recorder.finish_event(kind, start_ns)


def crash_during_load(recorder: EventRecorder, path: Path) -> None:
    """The first part of a load only parses the file."""
    event = next(event for event in recorder.events if event.kind == LOAD_KIND)
    command = recorder.deployment.hosts[0].build_command("policy", "load", path)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
        time.sleep(recorder.random.uniform(0.4, 0.8) * (event.end_ns - event.start_ns) / 1e9)
        recorder.fail_card("service-card", "crash")
    if load.returncode != 0:
        raise subprocess.CalledProcessError(load.returncode, command)


def measure_block_list(options: Options) -> Result:
    """worst delay while 1 M prefixes are loaded, one is added, and a card crashes during a load"""
    with tempfile.TemporaryDirectory() as directory:
        first, second = (write_policy(Path(directory, f"{index}.nft"), options.seed + index)
                         for index in range(2))
        return measure_events(options, [
            partial(change_policy, kind=LOAD_KIND, arguments=["load", first]),
            partial(change_policy, kind="element added", arguments=["add", "blocked", "240.0.0.2"]),
            partial(crash_during_load, path=second),
        ], "dedicated")

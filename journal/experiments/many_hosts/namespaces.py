#!/usr/bin/env python3
"""Runs a shell script on hosts that are network namespaces of this machine. Requires root.

The script gets the host's index as $INDEX, and the command of host.py as $HOST.
"""

import argparse
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "bench"))
from faults.network import Network, get_switch_port  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpus", nargs="+", required=True, help="a CPU list for each host")
    for name in ("program", "network-program", "key-file", "directory"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--script", required=True)
    options = parser.parse_args()
    with ExitStack() as cleanup:
        network = Network(cleanup)
        hosts = [network.add_host() for _ in options.cpus]
        processes = []
        for address, _ in hosts:
            network.get_namespace(address).configure("link set eth0 mtu 9000")
            network._switch.configure(f"link set {get_switch_port(address)} mtu 9000")
        for index, (_, prefix) in enumerate(hosts):
            command = (
                f"{sys.executable} {Path(__file__).with_name('host.py')} --index {index} "
                f"--hosts {','.join(address for address, _ in hosts)} --device eth0 "
                f"--program {options.program} --network-program {options.network_program} "
                f"--key-file {options.key_file} --work-directory {options.directory}/work{index} "
                f"--output-directory {options.directory}/output{index:02}")
            processes.append(subprocess.Popen(
                [*prefix, "taskset", "-c", options.cpus[index], "bash", "-c", options.script],
                env={**os.environ, "HOST": command, "INDEX": str(index)}))
        for process in processes:
            process.wait()


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures the dedicated layout at several fixed rates, and plots latency against load."""

import argparse
import re
import subprocess
from pathlib import Path

from matplotlib import pyplot


def measure_latency_us(rate_mpps: int) -> tuple[float, float]:
    """Returns p50 and p99. Raises CalledProcessError if the run is invalid."""
    output = subprocess.run(
        [str(Path(__file__).with_name("run.py")), "T1", f"--rate={rate_mpps}M", "--duration=3",
         "--connections=10M", "--capacity=24M", "--warm-up=4"],
        stdout=subprocess.PIPE, text=True, check=True).stdout
    p50_us, p99_us = re.findall(r"p50 ([\d.]+) us and p99 ([\d.]+) us", output)[-1]
    return float(p50_us), float(p99_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--rates", type=int, nargs="+", default=[1, 20, 50, 84, 120, 150, 200],
                        help="in millions of packets a second")
    arguments = parser.parse_args()
    latencies_us = [measure_latency_us(rate) for rate in arguments.rates]
    figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="tight")
    axes.semilogy(arguments.rates, latencies_us, marker="o", label=["p50", "p99"])
    axes.set(xlabel="Million packets per second", ylabel="Latency, µs")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output_file)


if __name__ == "__main__":
    main()

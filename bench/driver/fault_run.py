"""The cluster and the load of the targets that inject faults."""

import shlex
import shutil
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from faults.deployment import Deployment, DeploymentPlan, start_deployment
from faults.traffic import Traffic, start_traffic

from .benchmark import Benchmark


@contextmanager
def start_benchmark_cluster(benchmark: Benchmark,
                            divides_cpus: bool = False) -> Iterator[Deployment]:
    """Keeps the logs and the history if the context is left by an error."""
    options, layout = benchmark.options, benchmark.cluster_layout
    plan = DeploymentPlan(
        layout.service_card_count, layout.interface_card_count, options.host_count, options.store,
        options.transport, [f"--capacity={layout.capacity}", *shlex.split(options.up_arguments)],
        divides_cpus=divides_cpus)
    directory = Path(tempfile.mkdtemp(prefix="flowring-faults-"))
    print(f"seed={options.seed}, directory={directory}", file=sys.stderr)
    with start_deployment(options.build_directory / "flowring", directory, plan) as deployment:
        yield deployment
    shutil.rmtree(directory)


def start_benchmark_traffic(benchmark: Benchmark, deployment: Deployment,
                            generate_arguments: Sequence[str],
                            history_sample: int | None = None) -> AbstractContextManager[Traffic]:
    options = benchmark.options
    arguments = [f"--connections={benchmark.layout.connection_count}", f"--seed={options.seed}",
                 *generate_arguments, *shlex.split(options.generate_arguments)]
    return start_traffic(deployment, arguments, history_sample)


@contextmanager
def start_loaded_cluster(benchmark: Benchmark, generate_arguments: Sequence[str],
                         history_sample: int | None = None) -> Iterator[tuple[Deployment, Traffic]]:
    with start_benchmark_cluster(benchmark) as deployment, start_benchmark_traffic(
            benchmark, deployment, generate_arguments, history_sample) as traffic:
        yield deployment, traffic

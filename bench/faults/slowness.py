"""The faults that leave their victim running, but slow."""

import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager

from .deployment import Deployment, Host
from .injection import Victim, send_signal


@contextmanager
def starve_processes(_deployment: Deployment, victim: Victim, stop_s: float = 0.08,
                     run_s: float = 0.001) -> Iterator[None]:
    """Lets the victim run for `run_s` after each `stop_s`."""
    has_ended = threading.Event()

    def alternate_signals() -> None:
        while not has_ended.wait(run_s):
            send_signal(victim, signal.SIGSTOP)
            time.sleep(stop_s)
            send_signal(victim, signal.SIGCONT)

    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(alternate_signals)
        try:
            yield
        finally:
            has_ended.set()
        task.result()


def delay_host(deployment: Deployment, victim: Victim) -> AbstractContextManager[None]:
    assert deployment.network and isinstance(victim, Host)
    return deployment.network.add_delay(victim.ip_address, 0.1)


def throttle_host(deployment: Deployment, victim: Victim) -> AbstractContextManager[None]:
    """Limits the host's bandwidth to a fifth of what it now receives."""
    assert deployment.network and isinstance(victim, Host)
    bytes_per_second = deployment.network.measure_inbound_rate(victim.ip_address)
    return deployment.network.limit_bandwidth(victim.ip_address, f"{bytes_per_second / 5:.0f}bps")

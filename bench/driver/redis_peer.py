"""Redis on loopback as a peer: operations per CPU second of the client and the servers together.

Pipelines are encoded before the measured interval, so the client only sends and compares bytes.
"""

import itertools
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from .benchmark import Options, Result
from .local_cluster import BenchmarkError

HOST = "127.0.0.1"
KEY_COUNT = 3_000_000
DURATION_S = 2
TIMEOUT_S = 60
# Connection count and pipeline depth. The faster combination gives the figure.
GET_CONFIGURATIONS = ((8, 64), (16, 256))
SET_CONNECTION_COUNT = 16
SET_PIPELINE_DEPTH = 256

VALUE = b"$64\r\n" + b"v" * 64 + b"\r\n"
GET_COMMAND = b"*2\r\n$3\r\nGET\r\n$16\r\n%016x\r\n"
SET_COMMAND = b"*4\r\n$3\r\nSET\r\n$16\r\n%016x\r\n" + VALUE + b"$2\r\nNX\r\n"
SET_REPLIES = b"+OK\r\n" * SET_PIPELINE_DEPTH


@dataclass(frozen=True)
class Server:
    port: int
    pid: int

    def read_cpu_seconds(self) -> float:
        user_ticks, system_ticks = Path(f"/proc/{self.pid}/stat").read_text().split()[13:15]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def fetch_info(self) -> str:
        """Returns an empty string until the server listens."""
        return subprocess.run(["redis-cli", "-h", HOST, "-p", str(self.port), "INFO"],
                              capture_output=True, text=True, timeout=TIMEOUT_S).stdout


def wait_until(predicate: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timeout after {TIMEOUT_S} s waiting for {description}")
        time.sleep(0.05)


@contextmanager
def start_server(*arguments: str) -> Iterator[Server]:
    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory(prefix="flowring-redis-") as directory, subprocess.Popen(
            ["redis-server", "--bind", HOST, "--port", str(port), "--dir", directory, "--save", "",
             "--repl-diskless-sync", "no", *arguments], stdout=subprocess.DEVNULL) as process:
        try:
            server = Server(port, process.pid)
            wait_until(lambda: f"process_id:{server.pid}\n" in server.fetch_info(),
                       f"redis-server on port={port}")
            yield server
        finally:
            process.terminate()


def encode_pipelines(command: bytes, keys: Sequence[int], depth: int) -> list[bytes]:
    """Omits an incomplete last pipeline."""
    return [command * depth % tuple(keys[start:start + depth])
            for start in range(0, len(keys) - depth + 1, depth)]


def run_pipelines(server: Server, connection_count: int, pipelines: Iterable[bytes],
                  expected_reply: bytes) -> int:
    """Keeps one pipeline in flight per connection, checks every reply and returns their count."""
    def check_reply(index: int) -> None:
        reply = readers[index % connection_count].read(len(expected_reply))
        if reply != expected_reply:
            raise BenchmarkError(f"pipeline={index} has an unexpected reply: {reply[:80]!r}")

    with ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(socket.create_connection((HOST, server.port), TIMEOUT_S))
            for _ in range(connection_count)]
        readers = [cleanup.enter_context(connection.makefile("rb")) for connection in connections]
        sent_count = 0
        for pipeline in pipelines:
            if sent_count >= connection_count:
                check_reply(sent_count - connection_count)
            connections[sent_count % connection_count].sendall(pipeline)
            sent_count += 1
        for index in range(sent_count)[-connection_count:]:
            check_reply(index)
    return sent_count


def measure_rate(name: str, servers: Sequence[Server], connection_count: int, depth: int,
                 pipelines: Iterable[bytes], expected_reply: bytes, duration_s: float) -> float:
    """Loads the first of `servers`, and returns operations/s per core."""
    def read_cpu_seconds() -> tuple[float, float]:
        return time.process_time(), sum(server.read_cpu_seconds() for server in servers)

    start_cpu_seconds, start_time = read_cpu_seconds(), time.monotonic()
    pipelines = itertools.takewhile(lambda _: time.monotonic() < start_time + duration_s, pipelines)
    operation_count = depth * run_pipelines(servers[0], connection_count, pipelines, expected_reply)
    elapsed_s = time.monotonic() - start_time
    client_s, server_s = (end - start for start, end in zip(start_cpu_seconds, read_cpu_seconds()))
    rate = operation_count / (client_s + server_s)
    print(f"Redis {name}, {connection_count} pipelines of {depth}: "
          f"{operation_count / elapsed_s:.0f}/s, {rate:.0f}/s per core "
          f"(client {client_s / elapsed_s:.2f} cores, servers {server_s / elapsed_s:.2f})")
    return rate


@contextmanager
def start_populated_server() -> Iterator[tuple[Server, int]]:
    """Also yields the key count. The keys are consecutive from 0."""
    with start_server() as server:
        pipelines = encode_pipelines(SET_COMMAND, range(KEY_COUNT), SET_PIPELINE_DEPTH)
        yield server, SET_PIPELINE_DEPTH * run_pipelines(
            server, SET_CONNECTION_COUNT, pipelines, SET_REPLIES)


def measure_get_rate(options: Options) -> float:
    with start_populated_server() as (server, key_count):
        keys = random.Random(options.seed).choices(range(key_count), k=key_count)
        return max(measure_rate("GET", [server], connection_count, depth,
                                itertools.cycle(encode_pipelines(GET_COMMAND, keys, depth)),
                                VALUE * depth, options.duration_s or DURATION_S)
                   for connection_count, depth in GET_CONFIGURATIONS)


def measure_replicated_set_rate(options: Options) -> float:
    """Ends early if the key count has doubled."""
    with (start_populated_server() as (primary, key_count),
          start_server("--replicaof", HOST, str(primary.port)) as replica):
        pipelines = [pipeline + b"WAIT 1 0\r\n" for pipeline in encode_pipelines(
            SET_COMMAND, range(key_count, 2 * key_count), SET_PIPELINE_DEPTH)]
        wait_until(lambda: "master_link_status:up" in replica.fetch_info(),
                   f"the synchronization of the replica on port={replica.port}")
        return measure_rate(
            "SET NX + WAIT 1", [primary, replica], SET_CONNECTION_COUNT, SET_PIPELINE_DEPTH,
            pipelines, SET_REPLIES + b":1\r\n", options.duration_s or DURATION_S)


def measure_redis(options: Options) -> Result:
    """the peer: Redis GET/s, and SET/s with WAIT on one replica, per core of client and servers"""
    get_rate = measure_get_rate(options)
    set_rate = measure_replicated_set_rate(options)
    return Result(get_rate, f"GET/s and {set_rate:.0f} replicated SET/s per core", [])

"""Reads the files that `record_run.py` writes. Imports nothing from the product or from bench/."""

import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from sys import intern
from typing import Any, NamedTuple

HISTORY_COLUMNS = ("due_ns send_ns receive_ns ingress protocol source_address source_port "
                   "destination_address destination_port kind sequence class step verdict "
                   "reason").split()

JsonObject = dict[str, Any]
Endpoint = tuple[str, int]
ConnectionKey = tuple[str, Endpoint, Endpoint]


class Packet(NamedTuple):
    """Omits the `class` and `step` columns, which are the generator's own expectations."""

    send_ns: int
    receive_ns: int
    ingress: int
    protocol: str
    source: Endpoint
    destination: Endpoint
    kind: str
    verdict: str
    reason: str
    due_ns: int


class Violation(NamedTuple):
    check: str
    detail: str


def make_key(protocol: str, first: Endpoint, second: Endpoint) -> ConnectionKey:
    return protocol, min(first, second), max(first, second)


def parse_history(lines: Iterable[str]) -> dict[ConnectionKey, list[Packet]]:
    rows = (line.rstrip("\r\n").split("\t") for line in lines)
    if (header := next(rows, None)) != HISTORY_COLUMNS:
        raise ValueError(f"header={header} must be {HISTORY_COLUMNS}")
    connections = defaultdict(list)
    for (due_ns, send_ns, receive_ns, ingress, protocol, source, source_port, destination,
         destination_port, kind, _, _, _, verdict, reason) in rows:
        packet = Packet(int(send_ns), int(receive_ns), int(ingress), intern(protocol),
                        (intern(source), int(source_port)),
                        (intern(destination), int(destination_port)),
                        intern(kind), intern(verdict), intern(reason), int(due_ns))
        connections[make_key(protocol, packet.source, packet.destination)].append(packet)
    return dict(connections)


def parse_listing(lines: Iterable[str]) -> Iterator[tuple[ConnectionKey, JsonObject]]:
    """Parses the TCP and UDP records of `flowring conntrack -L --json`."""
    for record in map(json.loads, lines):
        if record["protocol"] in ("tcp", "udp"):
            yield make_key(record["protocol"], (record["source_address"], record["source_port"]),
                           (record["destination_address"], record["destination_port"])), record

"""Reads what a client sent and got back, from a file of `flowring generate --history`.

The columns `class` and `step` hold the generator's own expectation, so they are not read.
"""

import sys
from collections import defaultdict
from collections.abc import Iterable
from operator import itemgetter
from typing import NamedTuple

COLUMNS = (
    "protocol", "source_address", "source_port", "destination_address", "destination_port",
    "send_ns", "receive_ns", "kind", "verdict", "reason",
)

# An address and a port.
Endpoint = tuple[str, int]
# The protocol and both endpoints in sorted order.
ConnectionKey = tuple[str, Endpoint, Endpoint]


class Packet(NamedTuple):
    send_ns: int
    receive_ns: int
    # Whether the source is the key's second endpoint.
    is_reversed: bool
    kind: str
    verdict: str
    reason: str


History = dict[ConnectionKey, list[Packet]]


def make_key(protocol: str, source: Endpoint, destination: Endpoint) -> ConnectionKey:
    return protocol, min(source, destination), max(source, destination)


def parse_history(lines: Iterable[str]) -> History:
    rows = (line.split() for line in lines)
    select_columns = itemgetter(*map(next(rows).index, COLUMNS))
    history: History = defaultdict(list)
    for row in map(select_columns, rows):
        source, destination = (row[1], int(row[2])), (row[3], int(row[4]))
        history[make_key(row[0], source, destination)].append(
            Packet(int(row[5]), int(row[6]), source > destination, *map(sys.intern, row[7:])))
    return dict(history)

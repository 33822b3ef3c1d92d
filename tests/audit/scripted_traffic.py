#!/usr/bin/env python3
"""Sends what `flowring generate` does not, until SIGINT, and prints it as a history.

That is idle times close to each timeout, packets after an expiry or a close, repeated first
packets, handshakes that do not wait for verdicts, RSTs with wrong numbers, and reordered fragments.
"""

import argparse
import gc
import heapq
import itertools
import json
import random
import signal
import time
from collections.abc import Generator, Mapping
from ipaddress import ip_address, ip_network
from pathlib import Path
from threading import Event

from library_client import Descriptor, LibraryClient
from policy_loads import DENIABLE_PORTS
from recording import HISTORY_COLUMNS

CONNECTION_INTERVAL_NS = 700_000
POLL_TIMEOUT_NS = 2_000_000
INGRESS_COUNT = 16
DENIABLE_FRACTION = 0.5
TIMEOUT_FRACTIONS = (0, 0, 0, 0.05, 0.3, 0.9, 0.97, 1.02)
NETWORKS = [(ip_network("100.64.0.0/10"), ip_network("198.18.0.0/15")),
            (ip_network("2001:db8:1000::/36"), ip_network("2001:db8:a000::/36"))]
# A step is the packets that are sent together, ">" from the client and "<" from the server, and
# the timeout of the record after them. A packet's sequence number may follow a colon.
HANDSHAKES = [[(">syn <syn_ack >data", "tcp_established")],
              *([(">syn", "tcp_half_open")] * syn_count
                + [("<syn_ack", "tcp_half_open"), (">data", "tcp_established")]
                for syn_count in (1, 3))]
CLOSES = [[(">rst", "tcp_closed")],
          [(">fin", "tcp_half_closed"), ("<data", "tcp_half_closed"), ("<fin", "tcp_closed")]]
SCRIPTS = [
    *(("tcp", 8443, handshake + [("<data", "tcp_established")] * 2 + close
       + [(">data", "tcp_closed")] * 2) for handshake in HANDSHAKES for close in CLOSES),
    # The replica has the number 2000, because only the first advance is a write.
    *(("tcp", 8443, HANDSHAKES[0] + [("<data:2000 <data:3000", "tcp_half_closed"),
                                     (f">wrong_rst:{sequence}", "tcp_established"),
                                     ("<data:3000", "tcp_established")])
      for sequence in (2000, 3100)),
    ("udp", 8443, [(">data", "udp_unreplied")] * 3 + [("<data", "udp_replied")] * 4),
    ("udp", 8443, [(">data <data", "udp_replied")] + [("<data", "udp_replied")] * 4),
    ("udp", 53, [(">data", "udp_unreplied")] + [("<data", "dns")] * 4),
]
IPV4_SCRIPTS = [("udp", 8443, [(">later_fragment >first_fragment", "udp_unreplied"),
                               ("<first_fragment <later_fragment", "udp_replied")])]

# Yields the packets of a step and the idle time after them, and receives their verdicts.
Connection = Generator[tuple[list[Descriptor], int], set[str] | None, None]


def run_connection(generator: random.Random, settings: Mapping[str, int]) -> Connection:
    client, server = (network[generator.randrange(network.num_addresses)].packed
                      for network in generator.choice(NETWORKS))
    protocol, port, steps = generator.choice(SCRIPTS + (IPV4_SCRIPTS if len(client) == 4 else []))
    if (protocol, port, steps) in SCRIPTS and port != 53 and generator.random() < DENIABLE_FRACTION:
        port = generator.choice(DENIABLE_PORTS)
    client_port = generator.randrange(1024, 65536)
    endpoints = {">": (client, server, client_port, port), "<": (server, client, port, client_port)}
    for names, timeout_name in steps:
        packets = [Descriptor(*endpoints[name[0]], protocol, name[1:], *map(int, sequence))
                   for name, *sequence in (word.split(":") for word in names.split())]
        fraction = generator.choice(TIMEOUT_FRACTIONS)
        grace_ms = settings["max_hold_ms"] if fraction > 1 else 0
        idle_ms = (settings[f"{timeout_name}_timeout_ms"] + grace_ms) * fraction
        verdicts = yield packets, int(idle_ms * 1e6)
        if packets[0].kind == "wrong_rst":
            continue
        if verdicts == {"drop"}:
            for _ in range(3):
                yield [Descriptor(*endpoints["<"], protocol, "data")], 300_000_000
        if verdicts != {"accept"}:
            return


class Scheduler:
    def __init__(self, client: LibraryClient, generator: random.Random) -> None:
        self._client = client
        self._random = generator
        self._ids = itertools.count()
        self._due_steps: list[tuple[int, int, Connection, set[str] | None]] = []
        # By connection: the next step's time, and the ids and verdicts of the current step.
        self._open_steps: dict[Connection, tuple[int, set[int], set[str]]] = {}
        self.pending_packets: dict[int, tuple[Connection, Descriptor, int, int]] = {}

    def schedule_step(self, due_ns: int, connection: Connection, verdicts: set[str] | None) -> None:
        heapq.heappush(self._due_steps, (due_ns, next(self._ids), connection, verdicts))

    def send_due_steps(self) -> None:
        now_ns = time.monotonic_ns()
        while self._due_steps and self._due_steps[0][0] <= now_ns:
            _, _, connection, verdicts = heapq.heappop(self._due_steps)
            try:
                packets, idle_ns = connection.send(verdicts)
            except StopIteration:
                continue
            packet_ids, step_ingress = set(), self._random.randrange(INGRESS_COUNT)
            for packet, packet_id in zip(packets, self._ids):
                ingress = step_ingress + (packet.kind == "later_fragment")
                self.pending_packets[packet_id] = connection, packet, ingress, time.monotonic_ns()
                self._client.submit_packet(ingress, packet, packet_id)
                packet_ids.add(packet_id)
            self._open_steps[connection] = now_ns + idle_ns, packet_ids, set()

    def record_results(self) -> None:
        for packet_id, verdict, reason in self._client.poll_results(POLL_TIMEOUT_NS):
            connection, packet, ingress, send_ns = self.pending_packets.pop(packet_id)
            print("\t".join(map(str, (
                send_ns, send_ns, time.monotonic_ns(), ingress, packet.protocol,
                ip_address(packet.source_address), packet.source_port,
                ip_address(packet.destination_address), packet.destination_port, packet.kind,
                packet.sequence, "scripted", "data", verdict, reason))))
            due_ns, packet_ids, verdicts = self._open_steps[connection]
            packet_ids.remove(packet_id)
            verdicts.add(verdict)
            if not packet_ids:
                del self._open_steps[connection]
                self.schedule_step(due_ns, connection, verdicts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", type=Path, required=True)
    parser.add_argument("--cluster-directory", type=Path, required=True)
    parser.add_argument("--settings", type=json.loads, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--embedded", action="store_true")
    options = parser.parse_args()
    # A collection would scan every open connection, and stall the client meanwhile.
    gc.disable()
    stop_event = Event()
    signal.signal(signal.SIGINT, lambda *_: stop_event.set())
    generator = random.Random(options.seed)
    client = LibraryClient(options.library, options.cluster_directory, options.embedded)
    scheduler = Scheduler(client, generator)
    print("\t".join(HISTORY_COLUMNS))
    open_ns = time.monotonic_ns()
    while not stop_event.is_set():
        while open_ns < time.monotonic_ns():
            scheduler.schedule_step(open_ns, run_connection(generator, options.settings), None)
            open_ns += CONNECTION_INTERVAL_NS
        scheduler.send_due_steps()
        scheduler.record_results()
    while scheduler.pending_packets:
        scheduler.record_results()
    client.close()


if __name__ == "__main__":
    main()

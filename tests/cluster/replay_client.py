"""Runs `flowring replay` and parses its output."""

import tempfile

from synthetic_packets import pack_capture

NEW, ESTABLISHED, RELATED = "accept new", "accept established", "accept related"
DENIED, UNKNOWN, INVALID = "drop policy", "drop unknown", "drop invalid"


def parse_verdicts(output):
    """Checks the line format and returns "VERDICT REASON" for each packet."""
    rows = [line.split("\t") for line in output.splitlines()]
    assert [int(row[0]) for row in rows] == list(range(1, len(rows) + 1))
    assert all(len(row) == 4 and row[3].isdigit() for row in rows)
    return [f"{row[1]} {row[2]}" for row in rows]


def replay_packets(cluster, packets, *options, times_s=None):
    with tempfile.NamedTemporaryFile(suffix=".pcap") as capture:
        capture.write(pack_capture(packets, times_s))
        capture.flush()
        return parse_verdicts(cluster.run("replay", capture.name, *options).stdout)

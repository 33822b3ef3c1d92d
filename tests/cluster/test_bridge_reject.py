"""The replies of `reject`, as Linux's sockets see them through `flowring bridge`."""

import sys

from bridge_support import *  # noqa: F401,F403
from bridge_support import can_ping, start_bridge, stop_bridge
from driver.bridge_topology import SERVER_ADDRESSES

POLICY = """table inet t {
    chain forward {
        type filter hook forward priority 0; policy accept;
        tcp dport 23 reject with tcp reset
        tcp dport 24 reject with icmpx admin-prohibited
        udp dport 25 reject
    }
}
"""
CLIENT_SCRIPT = """
import errno, socket, sys
for kind, port in (socket.SOCK_STREAM, 23), (socket.SOCK_STREAM, 24), (socket.SOCK_DGRAM, 25):
    client = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, kind)
    client.settimeout(30)
    try:
        client.connect((sys.argv[1], port))
        client.send(bytes(1000))
        client.recv(1)
    except OSError as error:
        print(errno.errorcode.get(error.errno))
"""
BURST_SCRIPT = """
import socket, sys
for _ in range(100):
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"", (sys.argv[1], 25))
"""


def test_rejected_connections_fail_at_once_and_replies_have_a_rate_limit(
        topology, cluster, tmp_path):
    (tmp_path / "policy.nft").write_text(POLICY)
    assert cluster.run("policy", "load", tmp_path / "policy.nft").stderr == ""
    bridge = start_bridge(cluster)
    for version, prohibited in (4, "EHOSTUNREACH"), (6, "EACCES"):
        assert can_ping(topology.subscriber, SERVER_ADDRESSES[version])
        result = topology.subscriber.run(
            sys.executable, "-c", CLIENT_SCRIPT, SERVER_ADDRESSES[version])
        assert result.stdout.split() == ["ECONNREFUSED", prohibited, "ECONNREFUSED"]
    inside, outside = stop_bridge(bridge)
    assert inside["rejected"] >= 6 and outside["rejected"] == 0

    bridge = start_bridge(cluster, "--reject-rate=1")
    topology.subscriber.run(sys.executable, "-c", BURST_SCRIPT, SERVER_ADDRESSES[4])
    assert can_ping(topology.subscriber, SERVER_ADDRESSES[4])
    inside, _ = stop_bridge(bridge)
    assert 1 <= inside["rejected"] < inside["dropped"]

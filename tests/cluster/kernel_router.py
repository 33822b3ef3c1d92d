"""A Linux router between two TUN devices, under one nftables file. Run it in a new namespace.

Reads lines "DEVICE HEX", and prints "accept" or "drop" for each packet.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
import sys

TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
SETUP_SCRIPT = """
sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.all.rp_filter=0
for device in inside outside; do
    sysctl -qw net.ipv4.conf.$device.rp_filter=0
    ip link set $device up
    tc qdisc replace dev $device root noqueue
done
ip route add default dev outside
ip -6 route add default dev outside
for prefix in $2; do ip route add $prefix dev inside; done
nft -f "$1"
sysctl -qw net.netfilter.nf_conntrack_tcp_loose=0
"""


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
    return descriptor


def main(policy_path, inside_prefixes):
    devices = {name: open_device(name) for name in ("inside", "outside")}
    subprocess.run(["sh", "-ec", SETUP_SCRIPT, "sh", policy_path, inside_prefixes], check=True)
    for line in sys.stdin:
        name, text = line.split()
        packet = bytes.fromhex(text)
        # The kernel forwards a packet within the call that writes it.
        os.write(devices[name], packet)
        verdict = "drop"
        for descriptor in devices.values():
            with contextlib.suppress(BlockingIOError):
                while True:
                    if os.read(descriptor, 65536)[12:] == packet[12:]:
                        verdict = "accept"
        print(verdict)


if __name__ == "__main__":
    main(*sys.argv[1:])

# The kernel forwarded what the bridge dropped

**Found by** a trial on the two devices of a Linux router. Five of five inbound telnet handshakes succeeded, while `status` was healthy and counted them as dropped. The bridge had printed one warning about the devices' addresses.

**Cause.** A packet socket gets a copy of each frame, and the kernel processes the original. The bridge checked only for a master device, and only at its start.

| Option | Outcome |
|---|---|
| Refuse a device with an IP address | Wrong both ways. A device without one routes frames sent to its MAC address, and one with an address but no forwarding bypasses nothing |
| Drop the originals with a tc or nftables ingress rule | Needs `CAP_NET_ADMIN`, cuts the host off if it is managed through these devices, and the rule either outlives a crash or fails open |
| Turn forwarding off | Silently stops a working router |
| Refuse to start, and check again each second | Chosen |

**The rule.** A device is bypassed if it, or any device stacked on it, has a master, IPv4 forwarding or IPv6 forwarding. IPv4 tests the `forwarding` of the input device. IPv6 tests that of `all`, or since Linux 6.17 the device's `force_forwarding`, and `disable_ipv6` discards the packet before either. The two ends of a veth pair name each other in `IFLA_LINK`, as an upper device names its lower one, so a mutual link is exempt.

The rule also covers AF_XDP. There the kernel sees no frame while the bridge runs, but would route everything as soon as it stops. DPDK's `net_af_xdp` and `net_pcap` are checked through their driver arguments.

**Cost.** The supervising thread makes two `RTM_GETLINK` requests per device of the namespace each second. The forwarding threads are unchanged.

**Limits.** An upper device in another network namespace is not listed, and redirects by tc, nftables or XDP are not examined. The tests use macvlan for upper devices and a kernel bridge for masters, because the test kernel has no 802.1Q or bonding driver.

**Tests.** `test_bridge_bypass.py`.

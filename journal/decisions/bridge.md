# Getting real packets to the cluster and back

A frame must wait for a verdict from another process: microseconds normally, 50 ms in a failover.

## The packet interface

This is the back end that needs no set-up; [bridge-speed.md](bridge-speed.md) is about DPDK. Only the last option
was built, so the other rows are reasoning, not measurements.

| Option | Why or why not |
|---|---|
| AF_XDP | The fastest for small packets on a real NIC, but it needs a BPF program and carries no TSO or GRO frames. |
| NFQUEUE | Needs a kernel bridge, which forwards everything if someone flushes the ruleset. |
| `TPACKET_V3` ring | A partly filled block waits for a timer of at least 1 ms. |
| `TPACKET_V2` ring | Slots have one size, so 64 KB each, and are reused in order, so a waiting frame must be copied out anyway. |
| **`recvmmsg` and `sendmmsg` with `PACKET_VNET_HDR`** | A 64 KB frame costs one verdict and no checksum. |

Each frame is copied once more, to an allocation of its own size, so that a failover's backlog of
small frames does not hold 64 KB each.

## Order

One queue for all frames would let one silent card, or one orphan fragment, stall every
connection. Each flow has its own linked list instead. Later fragments are in no list, and have a
quota, because anyone can send ones that wait for the whole fragment timeout.

## Measurements

`bench/bridge.py`: one flow over veth, one thread for each direction, against a kernel bridge with
`br_netfilter`, connection tracking and the same policy file. The 32-vCPU machine was busy with
other work, so these are only indications. Ranges over alternating runs:

| | Load average 28, 2 runs: nftables | Flowring | Load average over 120, 3 runs: nftables | Flowring |
|---|---|---|---|---|
| TCP with TSO, Gbit/s | 11.2–12.6 | 6.2–10.3 | 5.4–7.4 | 2.3–4.2 |
| TCP without TSO, Gbit/s | 2.0–2.3 | 1.5–2.0 | 1.4–2.1 | 0.3–0.6 |
| 64-byte UDP, k packets/s | 121–135 | 218–233 | 30–56 | 27–50 |
| Ping p50, µs | 13–51 | 128–155 | 22–53 | 101–122 |
| Ping p99, µs | 56–121 | 344–636 | 80–146 | 2,348–5,429 |

Keeping frames combined is worth a factor of 4 to 5. The UDP row is no win: iperf3's one thread is
the limit, and the kernel firewall runs on that thread's CPU while Flowring uses others. The ping
probably measures wake-ups, since the bridge sleeps between packets; busy polling was not tried.

## A wrong guess

"The client reconnects by itself" holds only while some known interface card survives. After `down`
and `up` all ports are new, and the bridge stayed closed forever. It now reads `client.toml` again
during an [outage](bridge-operation.md).

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### What is forwarded

Any number of VLAN tags may precede each kind of frame.

| Frame | Treatment |
|---|---|
| IPv4, IPv6 | Forwarded if the verdict is `accept`. DHCP needs rules like any other traffic. |
| ARP | Forwarded. |
| Router and neighbor solicitations and advertisements | Forwarded if the hop limit is 255, the code is 0 and the packet is not fragmented. Otherwise the policy decides. |
| Multicast listener discovery | The same, with hop limit 1 and a multicast destination. |
| Everything else | Discarded. That includes spanning tree, so switches cannot detect a loop through the bridge. |

The packets of one direction of a connection leave in their order of arrival, and no connection
waits in the bridge for another's verdict. A slow card can still delay the verdicts of other cards. The fragments of a datagram wait until it is complete, and then leave together, in the
position of the last to arrive. Those of a datagram that is spread over bridges leave as soon as they have a verdict.
Linux discards a datagram if 64 other fragments of its source arrive between two of its own. While a full traffic class holds part of
a datagram, packet sockets therefore let 48 fragments of that source pass in other classes for each one that the full class takes.

The bridge verifies every IPv4 header's checksum, and the transport checksums that its device has not. With DPDK it trusts the device only for unfragmented TCP and UDP.
Checksum offload, TSO and GRO can stay on. A combined frame gets one verdict and counts as one
packet; the output device segments it. The bridge itself segments the frames of UDP, GRE and IP tunnels, those of `rx-gro-list`, and those
for which the output device has no offload, and each of those segments counts. It also computes an SCTP checksum that the sender has left to the device. It bundles the chunks of a veth peer's combined SCTP frames again. A packet socket cannot receive those inside a tunnel, whose device needs `tx-sctp-segmentation off` if `unsupported` grows. A full-size frame with an 802.1ad
tag needs a device MTU that includes its tags.

Before Linux 6.2, which includes Debian 12's kernel, a packet socket cannot receive combined UDP frames either. There the
bridge turns `rx-gro-list` and `rx-udp-gro-forwarding` off, and refuses a veth device until you have run
`ip link set PEER gso_max_segs 1` for its peer. Both need `CAP_NET_ADMIN`.

### Replies

For a packet that a `reject` rule drops, the bridge sends a TCP reset or an ICMP or ICMPv6 "destination unreachable" back on
the device that received it. The reply has the packet's VLAN tags, and comes from its destination's IP and MAC addresses, since
the bridge has none. An error quotes the packet up to a total of 576 bytes, or 1,280 for IPv6.

As in Linux, there is no reply to a packet with a wrong checksum, to an ICMP error, or to a multicast or broadcast, and no reset for a reset.
Unlike Linux, the bridge also answers no fragment. Beyond `--reject-rate`, with bursts of a tenth of it, packets are dropped silently.

In a SYN flood it sends challenges in the same way, as many as the cluster asks for.

### DPDK

```sh
flowring bridge --dpdk --threads 2 --cpus 4,5 0000:3b:00.0 0000:3b:00.1
```

Everything on this page applies to both back ends, except that DPDK carries no combined frames. A
DPDK thread serves both directions of its queues, and a frame stays in its receive buffer until it is
transmitted. Only `--dpdk` loads DPDK's libraries (22.11), through `libflowring_dpdk.so`. The drivers are
Debian's `librte-net-*` packages. DPDK opens no device but the two that are named.

| Device | Example | Needs |
|---|---|---|
| PCI address | `0000:3b:00.0` | The device bound to `vfio-pci` (a ConnectX keeps its kernel driver), and huge pages for about 1.2 times `--buffer-size` per thread. Not tested on hardware. |
| Kernel device, through AF_XDP | `eth1` | `CAP_SYS_ADMIN`, and `--queues` equal to its channel count. The bridge turns its VLAN stripping off, and uses copy mode. The peer of a veth device needs `ethtool -K PEER tx off txvlan off`. The other device cannot be a PCI address. |
| Virtual device | `net_memif0,role=server` | Nothing. DPDK's memif driver can crash when its peer disconnects. `net_af_packet` is refused, because it alters 802.1ad tags. |

Driver arguments follow a PCI address or a virtual device after a comma.

| Option | Default | Meaning |
|---|---|---|
| `--queues N` | `--threads` | Queues of each device, divided among the threads. The bridge makes a device select the queue by the IP addresses, which keeps fragments in order, and refuses several queues if the device cannot. A PCI device that can uses the source address alone. With any other, queues can interleave one source's datagrams to several addresses of one Linux host, which may then discard them. |
| `--mtu BYTES` | 1500 | Of both devices. It sets the size of the buffers. |
| `--standalone-steering` | | Uses the cluster's interface cards, as packet sockets do. By default each DPDK thread is an embedded interface card. |
| `--eal-argument=ARGUMENT` | | Passed to DPDK, such as `--log-level=debug`. Repeatable. |

A waiting frame holds a whole buffer, 2,304 bytes at the default MTU. The default `--buffer-size`
therefore covers 50 ms at 8.6 M frames/s, and is allocated at the start. Without `--cpus`, an idle thread
polls every 50 µs.

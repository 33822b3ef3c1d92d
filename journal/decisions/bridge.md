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

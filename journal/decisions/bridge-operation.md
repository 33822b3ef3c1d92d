# Making a bridge visible, and signalling its failures

A bridge printed its counters only when it stopped. After a change of the cluster key it refused all
traffic and logged nothing, because it compared only `client.toml` before it reconnected.

## How a controller learns of a bridge

Only the last option was built.

| Option | Why or why not |
|---|---|
| A member in the cluster log | Each start and stop would be a log entry, and the failure detector would need a fourth role. |
| Reports through the interface card's statistics | Needs no controller address, but is silent exactly when the data path is broken. |
| A Prometheus endpoint in each bridge | One more port, token and certificate, and nothing in `status`. |
| **An HTTP request to every controller, once a second** | No change to the protocol. A new leader already knows which bridges are missing. |

A missing bridge does not expire, because that would end its alert while it is still down. The
reporting thread holds no lock that a forwarding thread takes.

## Noticing an outage

The old test, a second in which every verdict failed, needs traffic. Once the bridge has taken its links
down there is none, so they would never come up again. Each thread therefore looks up an unused tuple
after 250 ms without an accepted packet. At first any verdict counted as an answer, but the client drops
some fragments by itself, so a stream of those would have hidden an outage. The 2 s are counted in
checks, not on the clock, so a bridge that was itself stalled does not take its links down.

## Link state

"Take B down while A has no carrier" deadlocks: once B is down, the same rule takes A down. So a link that
the bridge has disabled never counts as failed, and one that it has just enabled has 10 s to negotiate.
`two_bridges_in_series_signal_every_failure_and_recover` checks 2,000 random changes of three cables.

A killed bridge cannot take its links down. systemd restarts it after a second, and BFD covers the rest.

## Privileges of the unit

The guess was that AF_XDP needs `CAP_BPF`. With it, libxdp failed with "couldn't get program fd", and
with `CAP_SYS_ADMIN` it works. That is too much to grant to every bridge, so AF_XDP users add it.
A test runs both back ends with the unit's capabilities as their bounding set. The unit itself is only
verified by `systemd-analyze`.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Link state

With `--propagate-link-state`, the bridge takes a link down when its frames cannot be forwarded, so
that the adjacent routers choose another path. It needs `CAP_NET_ADMIN`, or a DPDK driver that can set
its link down; memif cannot.

| Event | Links |
|---|---|
| The bridge starts | Both are set up. |
| One has no carrier | The other is down within 50 ms, until the carrier returns. A link that was just set up has 10 s to negotiate. |
| No verdict for 2 s | Both are down until the cluster answers. |
| The bridge exits | Both are down. After SIGKILL or a crash they stay up, so also run BFD between the routers. |

### Failures

| Event | Behavior |
|---|---|
| A card joins, leaves or fails | The affected frames wait for their verdicts. |
| The transmit queue is full, as after a failover | Accepted frames wait while their backlog shrinks, and with DPDK otherwise for 100 to 200 ms. With packet sockets each connection has its own backlog, which waits for 0.3 to 5 s, and together they may take another `--buffer-size`. A connection whose backlog has not shrunk stops waiting, until the queue has refused none of its frames for 5 s. |
| The bridge cannot write its log | It keeps forwarding. |
| The verdict is `refused` or `timeout`, or the buffer is full | The frame is discarded. |
| The cluster stops or is unreachable | Only frames that need no verdict pass. After 2 s the bridge prints the reason. It reconnects when the cluster is up again. |
| The cluster gets a new key | The same, once `cluster.key` in the bridge's directory is the new one. Until then the message names that file. |
| The bridge stops or is killed | Nothing passes. Connections continue when a bridge starts again, since their records are in the cluster. |
| A device goes down | Forwarding resumes when it is up. |
| A device is deleted | The bridge exits with 1. |

To notice an outage without traffic, each idle thread looks up two unused tuples a second.

### Monitoring

Once a second, a bridge reports to the controllers that `flowring status` finds in the same directory.
It then appears in `status`, the metrics, the alerts and the dashboard. Forwarding does not
depend on these reports.

| State | Meaning |
|---|---|
| `forwarding` | Both links are up, and the cluster answers |
| `link_down` | A device has no carrier |
| `disconnected` | The cluster gives no verdicts |
| `bypassed` | The kernel also forwards a device's frames, including the dropped ones |
| `missing` | No report for 5 s: the bridge has failed, or cannot reach the leader |

SIGINT or SIGTERM removes a bridge from the list. A missing one stays until it returns, the controller
restarts, or you run `flowring forget-bridge NAME`.

The reports count what became of the frames received on each device, and the bridge prints the same
when it stops. In `status` and the dashboard, *dropped* includes `rejected`, `challenged` and `not_ip`, and *lost* is the rest.

| Count | Meaning |
|---|---|
| `forwarded` | Transmitted |
| `dropped`, `refused`, `timeout` | The verdict; `dropped` includes malformed IP headers |
| `rejected` | Dropped and answered |
| `challenged` | A SYN that is refused and answered |
| `not_ip` | An EtherType that is not passed |
| `buffer_full` | Beyond `--buffer-size`, of which the fragments of incomplete datagrams may use a quarter. The oldest of those is discarded first, so orphans displace no other frame. |
| `socket_overflow` | Discarded by the kernel or the device because the bridge was too slow; add threads |
| `unsupported` | An offload that a packet socket cannot describe, or a frame beyond a DPDK buffer |
| `transmit_error` | Accepted, but the other device is down or congested, or has a smaller MTU |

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

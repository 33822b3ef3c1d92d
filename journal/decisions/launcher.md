# Starting and stopping clusters

`up` must start from 5 to 1,000 processes without root or a supervisor, beside other clusters, with
defaults under which a healthy cluster suspects nobody. All figures are single runs on a 32-core guest
that was also compiling, so they are only indications.

| Cluster | `up` |
|---|---|
| 8 + 4 cards, SQLite | 0.10 s |
| 48 + 12 | 0.25 s |
| 960 + 40 | 5.6 s, no suspicion |
| 4 + 2, three etcd members | 2.4 s |

## Default timeouts

4 + 2 cards and the generator on two cores, 1 M connections, maximum rate for 5 s:

| Suspicion / lease | Transport | Packets/s | Worst delay | Log lines with "suspected" |
|---|---|---|---|---|
| 25 / 20 ms | shared memory | 0 | 1.04 s | 26 |
| 25 / 20 ms | UDP | 0.05 M | 1.05 s | 50 |
| 240 / 192 ms | shared memory | 4.4 M | 34 ms | 0 |
| 240 / 192 ms | UDP | 2.8 M | 38 ms | 0 |

A healthy card waits over 30 ms for a core there, so one constant cannot serve every machine. `up`
uses 80 ms per card on a core unless cores are ample. The factor leaves about six times the worst
delay seen, and was not tuned further. The first row also had 944 wrong verdicts. No timeout may cause
those, so they showed a defect in the cards that the longer default only hides.

Counting only the cluster's own cards was a wrong guess. At a load average of 177 on 32 cores, 8 + 4
cards with 25 ms logged 62 and 78 suspicions in two short runs, and one `card add` had not finished
after about 5 minutes. `up` now uses 150 ms if other work already occupies every CPU.

## Ports

Cards need the controllers' ports before the controllers run. Binding port 0 and closing the socket
races with every outgoing connection on the machine. Passing bound sockets to the children does not
work for etcd. So `up` takes ports below the ephemeral range, and holds an abstract socket named after
each until its process has joined. Cards get fixed ports too: clients' seed addresses survive a
restart, and the same address proves to the controller that the predecessor is dead.

## Processes

A pid file holds the boot id and the start time, so a reused pid is not signalled. A lock on the file
was considered, but the kernel may release it before the process's ports.

At first every stop waited up to 200 ms for init to reap the process. `down` took 0.47 s, 0.4 s of it
in two such waits, and still left zombies, because that guest's init reaps every 2 s. Now only `down`
waits, once, for up to 2.5 s.

With autogroup scheduling, each session is a scheduling group, and `sched_yield` acts within one. The
cards therefore stay in one session, while each controller gets its own, a 0.3 ms time slice and, where
permitted, nice −10. These three follow from the scheduler's rules; their gains were not measured.

## Joining with only an address and a key

| Option | Drawback |
|---|---|
| Copy certificates with the key | More files, and one certificate per address |
| TLS with a pre-shared key | etcd and browsers do not support it |
| Derive the authority's private key from the cluster key (chosen) | Revocation needs a new cluster key |

At log level `warn`, etcd 3.4 wrote one line for every gateway request with a client certificate, so
the members run at `error`.

## Following the leader

The first client found the leader and then waited for its answer, so a leader that was paused in the
middle of a command would have blocked it for the whole 600 s. The client now probes the controllers
once a second while it waits, and repeats the command when another one leads.

The 10 s that a command waits for a leader counted from its first failed request. A second change of leader more than 10 s
later therefore failed a drain that then completed. They now count from when a leader was last seen.

## Timeouts between hosts

`join` used 25 ms, plus 32 times the median and twice the maximum of 250 ms of round trips. The same 64 hosts got 234 to
709 ms: they join together, so the samples measure the controller's queue, and the cluster keeps the highest of all hosts' values.
The minimum belongs to the path, so `join` now uses that, in five wide classes. A network near the limit of a class can still get either
of two values. Those hosts, at 2.2 ms, would get 150 ms. That has not been run on 64 hosts, where 234 ms gave four wrong suspicions at the peak.

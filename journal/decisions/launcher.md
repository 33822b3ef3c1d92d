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

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### up and down

```sh
flowring up --service-cards 48 --interface-cards 12 --capacity 350M
flowring down
```

`up` returns when the cluster serves. If it fails or is interrupted before every process has joined,
it stops them all. So do `join` and `card add`. Cards that already hold records of a running cluster first
give them back, as in `down`; if they cannot, the processes keep running and the command says why.
`down` also stops paused processes, and then waits up to 2.5 s for init to reap
them, unless given `--no-wait`. A later `up` in the same directory keeps the
key, policy, settings and card ids, and starts with an empty table. With several hosts, it rejoins them or waits for them.

| Flag | Default | Meaning |
|---|---|---|
| `--capacity N` | 2.5M per service card, within a quarter of the memory, and halved until the cards fit | Connections that the cluster holds with one card down. Tables grow on demand, but `up` requires the memory of full tables, as do `join` and `card add`. `capacity set` changes it later, and is then the default. |
| `--policy FILE` | The stored policy, else the example | |
| `--metadata-store sqlite\|etcd` | The last one, else `sqlite` | `etcd` starts three members (package `etcd-server`) and three controllers. Only `init` changes the store of several hosts. On one host without `init`, `up` does too, and each store keeps its own policy and settings. |
| `--virtual-nodes N`, `--set NAME=VALUE...`, `--settings FILE` | The stored settings | |
| `--total-service-cards N` | This host's | Start when this many have joined from all hosts, and divide `--capacity` among them |
| `--relay-port N` | `--port` plus 3. On loopback or with `--transport udp`, 0 | The port of every host's first relay. It must be free. 0 selects direct links. |
| `--relay-count N` | One per 8 cores, from 2 to 6. With `--relay-port`, 1 | Relays on every host, at consecutive ports |
| `--controller-peers A,B` | The last ones | The addresses of two hosts that each run a controller and an etcd member when they join |

`up` and `join` share these flags:

| Flag | Default | Meaning |
|---|---|---|
| `--service-cards N` | Half of the cores, and at least 4 | A cluster needs at least 3 |
| `--interface-cards N` | A quarter of the cores, and at least 2 | |
| `--transport auto\|udp` | `auto`; `join`: the cluster's | `auto` uses shared memory within a host |
| `--mtu BYTES` | 1500; `join`: the cluster's | The largest IP packet to send |
| `--relay-datagram-rate N` | 10k | The relays' most datagrams a second that are not full |
| `--address ADDRESS` | That of `init` or of a cluster with controller peers, else 127.0.0.1; `join`: the address that routes to the controller | An IP address or DNS name |
| `--host NAME` | The host name | It must differ between machines. |
| `--failure-domain NAME` | The directory's last one, else the host's in the cluster, else the host itself | The host's rack or site: up to 64 ASCII letters, digits, `.`, `_` and `-`, starting with a letter or digit |
| `--port N` | 7400; random on loopback | The controller's UDP and TCP port. Other processes take the next free ports. |
| `--key-file FILE` | `up`: the stored key, else a new one | Only its owner may have access to the file |
| `--service-cpus`, `--interface-cpus`, `--client-cpus` | See below | A list such as `0-15,20`, or `none` |
| `--no-restart` | | Start no supervisor on this host |
| `--timeout SECONDS`, `--no-wait` | 300 | How long to wait until the cluster serves. A rebalance that takes longer only causes a warning |

#### CPU layout

| Cards on the host | Layout |
|---|---|
| At most half as many as cores; or under 8 cores, or a cgroup CPU quota | Not pinned |
| Up to seven eighths of the cores, as by default | A core each, which is the fastest layout. 16 + 12 cards on 32 cores leave 3 for clients and 1 for the controller; `--client-cpus 28-31` gives clients all 4, and makes failovers slower. |
| Up to 10 per core | Cards share cores, and a service card that waits too long for its turn moves to a less loaded one. An interface card moves only away from another. 48 + 12 cards on 32 cores: 26 for the cards, 5 for clients and 1 for the controller. |
| More | Cards share at most 13/16 of the cores, and each stays on its core. |

Cards leave the CPUs of `--client-cpus` free.
`--service-cpus` or `--interface-cpus` replaces the whole layout, and a role without a list is not
pinned. Use them when two large clusters share a machine. A card that is alone on its core polls
without yielding. An added card goes to the least used core of its role or, if they are equally
full, to a core of no role. It is not pinned if every such core is dedicated.

A busy card that has waited 3 ms for a shared core moves to another. A service card that has waited 6 ms
for its dedicated core runs on one of its `background_cpus` for up to 30 ms. The counter
`stall_move_count` in `status --json` counts both.

### Settings

Settings apply to the whole cluster, change at run time and are kept in the metadata store.
`flowring settings show` prints each with its meaning.

```sh
flowring settings set tcp_established_timeout_ms=3600000 udp_port_5060_timeout_ms=300000
```

A per-port timeout is named `tcp_port_N_timeout_ms`, `udp_port_N_timeout_ms` or
`sctp_port_N_timeout_ms`. The value 0 removes it.

`settings load FILE` and `up --settings FILE` read the output of `settings show`, with or without `--json`. `load` also
removes the per-port timeouts that the file does not name. Any other setting that it omits keeps its value.

The first `up` in a directory chooses the failure detection timeouts:

| Host | `suspicion_timeout_ms` |
|---|---|
| At least 16 cores, at most 3 cards per core, not overloaded by other work | 10 |
| Any other | 80 per card on a core, from 150 to 1,000 |

`lease_duration_ms` is 80% of that, and at least 20. `max_hold_ms` and `heartbeat_timeout_ms` are four times `suspicion_timeout_ms`, and
at least 1,000; `heartbeat_timeout_ms` is also at least 200 per card on a core. With etcd, `max_hold_ms` is 2,000 more, because a failover
may need an etcd election. `slow_delay_ms` is 25 per card on a core, at least 50, plus twice the round trip between hosts.
Cards that `--service-cpus` or `--interface-cpus` pins count on those cores alone.
A later `up` keeps the stored values, and warns if they are short for its layout.

`join` applies the same table to its host, and measures the shortest round trip to the controller:

| Round trip | Up to 0.25 ms | 1 ms | 4 ms | 12 ms | Longer |
|---|---|---|---|---|---|
| Least `suspicion_timeout_ms` | 35 | 75 | 250 | 400 | 1,000 |

It raises the cluster's timeouts if they are lower, unless `up --set` or `--settings` named one of them. So does
`card add`, if its cards change the first table's result.

### Daemons

`flowring service-card`, `interface-card` and `controller` read one TOML file. An unknown key or an
invalid value is an error that names its line. A file has at most 1 MiB and 8,192 dots. Relative paths start at the file's directory. A daemon
logs to standard error, and exits with status 0 on SIGTERM or SIGINT, or when its card is removed. An interface card first
delivers its pending verdicts, for at most `suspicion_timeout_ms` or 100 ms, whichever is less.

```toml
id = 7
key_file = "cluster.key"
ip_address = "192.0.2.2"

[[controllers]]
host = "edge1"
ip_address = "192.0.2.1"
port = 7400
```

| Key | Default | Meaning |
|---|---|---|
| `id` | Required | Unique among all cards and controllers |
| `key_file` | Required | The cluster key |
| `[[controllers]]` | Required | `host`, `ip_address` and `port` of every controller |
| `host` | The host name | Processes with the same `host` share memory. |
| `failure_domain` | The host's in the cluster, else the host itself | The host's rack or site. A process that starts with this key moves its whole host there, so keep it equal in a host's files. |
| `ip_address` | `"127.0.0.1"` | A numeric IPv4 or IPv6 address |
| `port` | Any; required for a controller | UDP. On the same TCP port, a controller serves HTTP. A fixed port lets a restarted card replace its predecessor at once. |
| `transport` | `"auto"` | `"udp"` disables shared memory |
| `mtu` | 1500 | 1280 to 65535 |
| `relay_port` | 0: no relays | The port of every host's first relay. The same in all files. |
| `relay_count` | 1 | The relays on every host, 1 to 6, at consecutive ports. The same in all files. |
| `cpus` | All | The CPUs of the polling thread, such as `[4]` |
| `dedicated_cpu` | `false` | Poll without yielding the CPU |
| `polling_interval_factor` | 1 | Multiplies how long a card polls before it sleeps, and how long a yield must take to count as contention for the CPU. `up` sets a third of the number of cards on the fullest CPU, and at least 1. |
| `shared_cpus` | None | The CPUs to which the polling thread moves when its own is saturated. Requires one CPU in `cpus`, and `cpu_load_file`. |
| `cpu_load_file` | None | The same path for all cards that share CPUs. They create the file, which names their System V shared memory segment. |
| `background_cpus` | | CPUs of the other threads, and of the polling thread without `cpus`. On a full machine, `up` lists the spare core for controllers and etcd. For cards it lists `shared_cpus`; or else the spare core and the interface cards' cores, provided that those are more than half as many as the service cards'. |
| `supervisor_pid_files` | | `up` and `join` set it. While none of these files names a running process, the health has the problem `supervisor_down`. |
| `log_level` | `"info"` | Or `"warning"`, `"error"`, or `"debug"`, which logs each ring version. The environment variable `SPDLOG_LEVEL` overrides it. |
| `weight` | 1 | A service card's relative share, 0.01 to 100 |
| `record_limit` | 10000000 | A service card's most records, owned plus replicated. In a controller's file, the limit that `join` uses. `capacity set` overrides both. |
| `cluster_id`, `expected_generation` | Any | `up` and `join` set them. No other cluster admits the card, and no other start admits its first process. |
| `[min_start_settings]` | | A start of the cluster that includes this card raises the settings to these values, if the result is valid. `join` lists the timeouts that its host needs. |

For a capacity of C connections on N service cards, `up` sets `record_limit` to 1.14 m + 6 √m, where
m = 2 C / (N − 1).

A controller also has these keys:

| Key | Default | Meaning |
|---|---|---|
| `data_directory` | `"."` | Holds `metadata.db`, `started-generation`, `only-host` and `tls/` |
| `metadata_store` | `"sqlite"` | Or `"etcd"`, which enables the `etcd_` keys |
| `etcd_endpoints` | Required for etcd | Client URLs. etcd needs its JSON gateway (`--enable-grpc-gateway`). Client certificates are supported, and `etcdctl auth enable` is not. |
| `etcd_key_prefix` | `"/flowring/"` | Separates clusters that share an etcd |
| `etcd_ca_file`, `etcd_certificate_file`, `etcd_key_file` | | PEM files |
| `etcd_allow_insecure_http` | `false` | Allows `http://` off loopback |
| `etcd_compact_history` | `false` | Discards the revision history of **all** keys after each snapshot. `up` sets it for its own etcd. Otherwise run etcd with `--auto-compaction-retention`. |
| `etcd_database_file` | | The file `member/snap/db` of a member on this host, for which the controller reserves space |
| `initial_service_card_count` | 3 | The cluster starts when this many service cards ask to join |
| `start_generation` | 1 | The same on all controllers. Raising it asserts that every earlier process has stopped: the cluster starts with no members or records. |
| `rejoin_running_cluster` | `false` | A raised `start_generation` asserts nothing: the controller finds out whether the cluster runs. `up` sets it. |
| `start_delay_ms` | 1000 | How long to listen for running cards before starting a cluster. `up` sets 0 for a key that no cluster has used, and otherwise 3000 off loopback. |
| `policy_file`, `[settings]` | | Replace the stored policy and settings, once per `start_generation` |
| `capacity`, `replaces_capacity` | 0, `false` | The capacity for which `up` chose the record limits. A start keeps that of an earlier `capacity set` unless `replaces_capacity`, which `up --capacity` sets. |
| `[initial_settings]` | | Apply only to an empty store |
| `first_allocated_id` | 1 | The lowest id that `card add` and `join` get |

# A generator that checks 300 M verdicts a second

## Problem

Four cores must generate, check and time 300 M packets a second over 150 M connections: 13 ns a
packet, the client library included. One prefetched cache miss costs about 19 ns when all cores are
busy, so a table of connections is ruled out before any other work.

## Decisions

| Question | Chosen | Rejected, and why (not built unless there are figures below) |
|---|---|---|
| Which connections are open? | A sliding range of indices, and a sparse bitmap of failures that is consulted only while it is not empty | A state byte for each connection: 37 MB a worker, so a cache miss for 40% of the packets |
| When may a connection close? | Two epochs count the batches in flight; a connection that left the range closes once the older epoch is empty | A delay of `max_hold`: it is a setting, a re-sent packet can exceed it, and it keeps 1.4 M extra connections open |
| How is a verdict matched? | The packet id holds the index and use count of a batch of 64, with one pending bit for each packet. Batches are reused last in, first out | A ring indexed by packet id: one packet held for 1 s makes it 75 M entries long, and it is always cold in the cache |
| When do handshake steps go? | At once, taking the next slots of the packet schedule | Waiting for a slot: at a low rate the half-open record would expire |
| How do runs avoid each other's tuples? | A random run id in the tuples | The seed alone: a second run finds the first one's established records, and its SYNs are not `new` |
| Which interface card? | The parity of the index selects the even or odd cards for the original direction | Subscribers always on the even cards: a six-packet connection loads them 2 to 1 |

The costs: connections end in the order in which they opened, hot connections never end, and
acknowledgement numbers are constant, since an exact RST would need each connection's last one.

Independent Zipf distributions in 8 streams would divide the hottest connection's load by about 5, and
flatter the fullest card. So the streams interleave their ranks: each has the weights (r + offset)^-0.8.

## Cost per data packet

`traffic_generator_bench`, bursts of 512, five alternating runs on a busy 32-vCPU machine, so the
figures are indications. They include about 1 ns for the benchmark's own echo.

| Version | ns a packet, five runs | Best | Worst |
|---|---|---|---|
| Scalar and branch-free, Zipf from a table of 640 quantiles (`experiments/generator_scalar/`) | 15.3, 10.7, 11.8, 10.1, 16.4 | 10.1 | 16.4 |
| + descriptors computed 8 at a time, one word a register, then transposed | 11.4, 8.5, 11.5, 11.8, 10.5 | 8.5 | 11.8 |
| + ranks drawn 8 at a time; with exponent 0.8 the inverse distribution is a fifth power, so no table | 9.3, 10.1, 7.4, 10.3, 10.4 | 7.4 | 10.4 |
| + histogram updates in a loop of their own | 10.2, 6.9, 6.5, 10.5, 6.2 | 6.2 | 10.5 |

The cost does not grow with the connection count: the scalar version took 10.4 ns with 37.5 M.
Matching and timing the verdicts is now 45% of the time, descriptors 19% and ranks 11%.

## Wrong guesses and failures

- The scalar loops were expected to take 1 to 1.5 ns each. They took 3 to 6.
- The first explanation was that the hypervisor disables speculative store bypass. A test
  (`experiments/generator_scalar/store_bypass.cpp`) refuted it: 1.53 ns with late store addresses
  between loads, 2.36 ns with the loop split. The loops were bound by their instruction count.
- The test that withholds one verdict hung. The close that waited for it kept the draining phase
  alive, and keepalives kept the "no verdict for 15 s" check satisfied. The check now also looks at
  the age of each pending batch.
- The default connection rate was first derived from the packets sent. With every connection failed,
  nothing was sent, so nothing was opened again. At a fixed rate it now follows the clock.
- The benchmark driver's `--generate-arguments` also replaced T4's profile, so T4 first measured the
  `mobile` load. Its summary showed 150 packets for each connection.

## On a real cluster

One worker drove 36 M packets a second through 4 interface and 6 service cards (300 k connections,
window 64 k, one run on a busy machine). About 40% of its time was the generator, and about 45% the
client library and the links. So 13 ns a packet is not reached, and 300 M needs about eight such
workers. The largest two items, 17% and 12%, are the same job done twice: the generator and the client
library each match a verdict with its batch. `verdict-groups.md` removes both.

The first closed-loop run found wrong verdicts in the product. With three of four cards suspected, a
handshake ACK was dropped as invalid after its SYN-ACK had been accepted, and a replied UDP connection
was `new` again. The second is visible only because the checker compares the reason as well as the
action.

## As built in 0.4.0

### Phases

`flowring generate` opens connections, runs a load, checks every verdict and finally probes every
connection that should be open. It uses the public client library and expects the example policy, or
one that treats its traffic alike.

```sh
flowring generate --connections 1M --packet-rate 5M --duration 10
flowring generate --connections 1M --packet-rate max --syn-flood-rate 500k --json
```

| Phase | What happens |
|---|---|
| opening | Opens `--connections` TCP and QUIC connections, 9 to 5, as fast as the cluster answers. |
| warm-up | Runs the load. Verdicts are checked but not timed. |
| measuring | Prints `measuring` on standard error and runs the load for `--duration`. It ends on time even if the cluster is too slow. SIGINT or SIGTERM ends it early; another one after 1 s exits at once. |
| draining | Finishes the handshakes and closes under way. |
| probing | Sends each open connection one packet from its server, which only its record can admit. The connections stay open. |

| Exit code | Meaning |
|---|---|
| 0 | Every packet got its expected verdict, apart from refused first packets and flood packets. |
| 1, 2 | An error, such as a cluster that is not running or an invalid option. There is no report. |
| 3 | A verdict was wrong or duplicated, or a connection was lost. Each worker prints its first ten. |
| 4 | No verdict was wrong, but a packet timed out or got no result, a packet of a saved connection was refused, or a segment of no connection was refused as `unavailable`. |

### Options

Counts and rates accept `k`, `M` and `G`.

| Option | Default | Meaning |
|---|---|---|
| `--profile` | `mobile` | See below. |
| `--connections` | 100k | Open connections. A load with data packets keeps at least one. |
| `--packet-rate` | 1M | Packets a second, handshakes and closes included. `max` is a closed loop. |
| `--connection-rate` | None | New connections a second. |
| `--packets-per-connection` | 150 | Without `--connection-rate`, one connection opens for this many packets sent. At least 5. |
| `--ipv6-fraction` | 0.7 | Of connections and packets. |
| `--hot-connections`, `--hot-fraction` | 0, 0.25 | If positive, this many connections share that fraction of the data packets equally, and the rest is uniform. |
| `--advance-acks` | off | TCP's numbers advance as in real traffic, which costs the cards more writes, above all in the first seconds of the load. Use it for absolute figures, and omit it to compare with versions up to 0.3.0. |
| `--syn-flood-rate` | 0 | Flood packets a second to port 443 of the public servers, on top of the packet rate. |
| `--flood-kind` | `spoofed` | `spoofed`: a new source for each SYN. `few-sources`: 16 addresses. `udp`: datagrams from spoofed subscribers. `repeated`: as `spoofed`, but each SYN is sent again after 1 s. |
| `--flood-ipv6-fraction` | 0 | |
| `--flood-client-rate` | 0 | Real clients of the flooded servers a second, until 3 s before a measured SYN flood ends. They are 20 ms away, answer [challenges](../../docs/overload.md#syn-floods), and retransmit as Linux before 6.5 does. Not with `--history`. |
| `--flood-stage SECONDS,RATE,KIND,IPV6_FRACTION` | none | Replaces `--duration` with up to 32 consecutive stages, such as `20,5M,udp,0`. Each has its own flood and its own entry in `flood_stages`. Not with `--history`. |
| `--warm-up`, `--duration` | 0, 10 | Seconds. |
| `--max-new-connections` | none | Ends the load once it has started this many. |
| `--seed` | 1 | Selects the random draws. |
| `--run-id` | random | Selects the tuples, with the seed. Repeat a pair only on a cluster that no longer has its records. |
| `--workers` | from the load | Worker processes. They divide the `client_cpus` of `client.toml`; with too few, none is pinned. |
| `--window` | 262,144; in a closed loop 1 ms of traffic, from 16,384 to 65,536 | The most packets that one worker has in flight. Outside the load it is at most 16,384, and 4,096 while an embedded worker opens connections. In a closed loop all windows queue at the slowest card, which sets the p99. |
| `--embedded` | off | Each worker [steers its own packets](../../docs/client.md#embedded-steering). `card_cpu_seconds` then includes `generator_cpu_seconds`. |
| `--iifname`, `--oifname`, `--iifgroup`, `--oifgroup` | none | The [devices](../../docs/client.md#devices) of the packets from subscribers and public servers. Packets from the Internet travel the opposite way. For [`subscriber_edge.nft`](../../examples/subscriber_edge.nft), use `--iifname inside --oifname outside`. |
| `--local-cards` | off | Prefers this host's interface cards. `card_cpu_seconds` is then `null`. |
| `--burst` | 512; 2,048 with `--embedded` | The most consecutive packets of one family for one interface card. A worker never waits to fill a burst. |
| `--udp-timeout`, `--tcp-timeout` | 120, 7440 | Seconds. Set them if the cluster's idle timeouts are shorter. |
| `--timeline-interval` | 1 | Seconds. It is raised if the run would have over 32,768 intervals. |
| `--history FILE`, `--history-sample N` | none, 1 | Records every packet of one connection in N. |

Any number of generators can use one cluster, at once or in turn, with the same seed or not. Two
workers of different runs share their tuples with a probability of 2^-30.

### Profiles

| Profile | Load |
|---|---|
| `mobile` | See the list below. |
| `uniform` | As `mobile`, with data packets spread evenly. |
| `misses` | TCP segments of connections that were never opened. |
| `first-packets` | TCP SYNs and first QUIC datagrams, never answered. |
| `short-tcp` | TCP connections of six packets: the handshake, two FINs and the last ACK. |

- One new connection in 100 is a SYN to port 23 or 445, which the policy denies. The others are 45%
  TCP, 25% QUIC and 30% DNS exchanges.
- Each new TCP or QUIC connection ends the oldest one that is not hot. TCP closes by FIN, or by RST
  one time in five. QUIC falls idle.
- 1% of the open connections are hot and stay open. They carry 60% of the data packets, with a Zipf
  distribution of exponent 0.8. The other packets are uniform over all open connections. Each packet
  is drawn independently.
- One packet in 10,000 belongs to no connection and must be dropped as unknown.
- One direction of a connection enters through the even interface cards, the other through the odd.
- A worker that did not run for 5 s abandons its unfinished handshakes and closes, because their records may have expired.
- Every open connection gets a keepalive within 45% of its timeout. Keepalives, handshakes and closes
  replace data packets, and exceed the packet rate only if it is too low for them.
- TCP sequence numbers differ between connections. With `--advance-acks` they grow by 122 kB a second in both directions, so almost
  every segment acknowledges more than the last. The server then sends one more ACK before a client's RST, which closes the connection if it follows within 0.5 s.

### Checks

| Packet | Expected verdict |
|---|---|
| First packet of an allowed connection, flood packet | `accept`, `new` |
| Any later packet | `accept`, `established` |
| SYN to a blocked port | `drop`, `policy` |
| Segment of no connection | `drop`, `unknown` |

These hold under any delay or reordering: each handshake or close step waits for the previous
verdict, and a close waits for the verdicts of all data packets. `refused` and `timeout` are counted
and are not wrong. After one of them a connection is no longer used or probed, unless the packet was
plain data. A connection is **lost** if a later packet finds no record. Outside the load, the run is
aborted after 15 s in which the cluster decides nothing or leaves a packet without a result.

### Benchmarks

`bench/run.py TARGET` starts a cluster in a temporary directory, measures, stops it and prints the
figure last. With fewer than 32 cores or too little memory, it scales the cards, connections and rate,
and says so. It prints `invalid` instead, and exits with 1, if a verdict is wrong, a legitimate packet
is refused or unanswered, or less than 99% of a requested rate is delivered.

| Target | Service + interface cards, connections | Figure | `--full` adds |
|---|---|---|---|
| `T1` | 16 + 12, 50 M | Packets/s and latency at 84 M/s, or at `--rate`. Up to 150 M/s it uses three workers. | Latency at 1 M/s; empty echo |
| `T1-search` | 16 + 12, 50 M | Packets/s per card core at the highest fixed rate whose p99 is at most 50 µs, or twice the empty echo's if that is more. It bisects to within 10%. | |
| `T2` | 48 + 12, 150 M | Packets/s in a closed loop | 130 s of warm-up and 120 s of load; latency at 80% of the rate; empty echo |
| `T4` | 16 + 12, 50 M | First packets/s per card core, for 100 M more. It starts once the cards have resized their tables, or at once with `--cold`. | |
| `T4-tcp` | 16 + 12, 50 M | Six-packet TCP connections/s, likewise | |
| `T5` | 8 + 4 on UDP, 25 M | Verdicts/s per core, the generator's included | Latency at 10k/s on 10k connections; empty echo |
| `T14` | 16 + 14 embedded workers, 150 M | Packets/s in a closed loop, with 2 M new connections a second | 130 s of warm-up and 120 s of load |
| `block-list` | As `T7` | The worst delay while a million prefixes are loaded, one is added, and a card crashes during a load. It has the options of `T6`. | |
| `maintenance` | 48 + 12, 150 M | The worst delay during policy loads, a burst of expiry and a listing. It has the options of `T6`. | |
| `purge` | 48 + 12, 150 M | The worst delay of [purges](../../docs/conntrack.md#purging-addresses) at 10,000 addresses a second, and the p99 of 40 M packets/s in stages with and without them | |
| `workloads` | 16 + 12, 10 M | Packets/s of nine workloads in a closed loop, and the duration of a filtered listing and a policy load | |

With `--embedded [WORKERS]` the workers replace the interface cards, and their cores count as card cores. One idle standalone card
remains, and T6 and T7 disturb only service cards. The dedicated layout has 16 service cards and 12 workers on 28 cores. In the
chassis, 11 workers have the cores of the interface cards and the generator, and the service cards share 20.

```sh
bench/run.py T2 --duration 20 --generate-arguments='--workers 4 --window 32768'
bench/run.py T5 --mtu 9000 --output reports.json
```

[overload.md](../../docs/overload.md) describes the targets for floods and uneven load, [bridge.md](figures-of-0.2.0.md#the-bridge) `T13`, and
[testing.md](../../docs/testing.md) `T6`, `T7`, `single-faults` and `soak`.
The empty echo is the build target `link_echo`. The target `traffic_generator_bench` measures the
generator alone.

### All fields of the report

Rates, latencies and CPU times cover the measured interval. Counts cover the whole run, so that no
failure is hidden; `phases` has them for each phase.

| Field | Meaning |
|---|---|
| `packets_per_second` | Correct `accept` and `drop` verdicts, without the flood |
| `saved_connections_per_second` | Accepted first packets, without the flood |
| `flood_packets_per_second` | Accepted and refused flood packets |
| `requested_packet_rate`, `requested_connection_rate`, `requested_flood_rate` | `null` where there is no fixed rate |
| `unsent_packet_count` | Packets that were due but not sent when the load ended |
| `saved_latency_us`, `first_packet_latency_us` | `p50`, `p99`, `p999` (rounded up by at most 1.6%) and `max`, over every packet but the flood's. At a fixed rate, latency counts from when the packet was due. A worker that is over 1 ms behind passes packets, with their due times, to the others. |
| `wrong_verdict_count`, `lost_connection_count`, `unanswered_packet_count` | Must be 0. The first includes `duplicate_verdict_count`; the last is `timeout_packet_count` plus `missing_verdict_count`. |
| `refused_saved_packet_count`, `refused_connection_count`, `refused_flood_count` | Later packets, and `unavailable` segments of no connection; first packets; flood packets |
| `connected_flood_client_share`, `connect_time_us` | `connected_flood_client_count`, which finished their handshakes within 3 s, over `flood_client_count`; the time that they took |
| `challenge_count` | The refusals that were challenges |
| `sent_packet_count` | The sum of `accepted_`, `dropped_`, `refused_` and `timeout_packet_count` and `missing_verdict_count` |
| `opened_connection_count`, `probed_connection_count` | Completed TCP and QUIC handshakes; correct probes |
| `verdict_counts` | By action and reason |
| `card_cpu_seconds`, `generator_cpu_seconds` | The first omits cards that are down at the start or end, and is `null` if the admin API is unreachable. |
| `flood_stages[]` | The rates, counts, `saved_latency_us` and `connect_time_us` of the verdicts that arrived in each stage |
| `timeline[]` | `start_s`, `verdict_count`, `refused_count`, `max_saved_latency_us` and `max_first_packet_latency_us` of the verdicts that arrived in each interval. `max_round_trip_us` counts from a data packet's submission, so it omits the generator's own lag |
| `measurement_start_ns` | The timeline's origin on `CLOCK_MONOTONIC` |
| `idle_limit_exceeded` | Keepalives were late, so a lost connection may have expired. |
| `aborted` | The cluster stopped answering. |

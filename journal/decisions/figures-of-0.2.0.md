# Earlier and invalid figures of 0.2.0

[performance.md](../../docs/performance.md) has the current ones. The guests differ by more than the commits do.

## Invalid runs of 64717f2

During these runs the Ice Lake guest's steal time rose to 27%.

| Run | Result |
|---|---|
| `T1 --embedded --rate 140M` | It delivered 120 M packets/s, and refused 3,158 connections |
| `T7 --rate 82M`, to compare with 0.1.0 at an equal load | It delivered 71% of the rate, so that comparison is missing |
| `T2 --embedded 12` with the generator of 3b34756 | 52, 40 and 36 M packets/s. The first two had timeouts |

**Embedded runs took 66 GiB, not 52.** With bursts of 2,048 packets, a queue limit of 512 made the generator open only 54 to 58% IPv6 connections until the IPv4 ones were
complete. The cards sized their tables for that mix, and later enlarged every IPv6 table. The freed blocks lie between IPv4 tables, and are too small for the new ones.
The generator now keeps the mix, which gives 51.8 GiB. Real traffic whose mix changes that much still costs this memory.

**An embedded fill of memory that the host has yet to back times out 22 to 274 of about 400 M packets,** in six of six runs, with 16 or 64 MiB of headroom. At least three also suspected one card wrongly.
No standalone fill did. The probable cause is that new connections wait for a replica's credit, which later ones take first. That was not traced.

## 37b13df and 761b268

A family 25 AMD guest without AVX-512. Runs alternated with 0.1.0, and cells are M packets/s unless stated.

| Run | This version | 0.1.0 |
|---|---|---|
| T2 with a fresh table | 96, 105, 123 | 96, 108, 122 |
| The same, embedded | 139, 158, 158 | |
| T2 sustained (761b268) | 136, with no trend; 53.9 GiB | 104; 61.9 GiB. Its CPUs waited 53 s for the host's, against 0.8 s |
| T4, M first packets/s per card core | 1.00, 1.02, 1.01 | 0.98, 1.01, 1.04 |
| T10 with 48, 238 and 987 cards (761b268) | 235, 138, 37.7 | |
| `workloads`: `mobile` | 215, 222, 247 | 218, 218, 224 |
| IPv4 | 258, 255, 266 | 262, 256, 284 |
| IPv6 | 187, 232, 243 | 196, 203, 231 |
| Even keys | 195, 212, 221 | 190, 182, 192 |
| Misses | 98, 114, 108 | 94, 92, 91 |
| 10 packets per connection | 66, 69, 69 | 62, 65, 66 |
| A full table | 262, 289, 298 | 274, 273, 273 |
| A UDP flood | 186, 197, 231 | 199, 205, 213 |
| 10,000 rules | 238 | |

## 46ff5ab and earlier

A family 26 AMD guest and commit 46ff5ab, unless stated. The text is as it was published.

### Throughput and latency

| `bench/run.py` | Layout and load | Result | 0.1.0 | Target |
|---|---|---|---|---|
| `T1 --warm-up 6 --duration 4` | Dedicated, 84 M packets/s | p50 31 µs, p99 299 µs; 16 and 69 for 97206e3 in a faster hour | | 15, 50: **missed** |
| The same, `--embedded --rate 140M` | 5 M packets/s per card core | p50 37 µs, p99 223 µs | | 10, 50: **missed** |
| `T2 --warm-up 130 --duration 120` † | Chassis, closed loop, sustained | 97 M packets/s, rising from 87 in the first 30 s to 109 in the last; p99 3.0 ms; 54 GiB | 82; 66 GiB | 300 M, 52 GiB: **missed** |
| `T2 --warm-up 8 --duration 5` † | The same with a fresh table | 108, 108, 136 M packets/s | 93, 100, 122 | 1.5 times: **missed** |
| The same, `--embedded 12` † | | 71, 64, 138 M packets/s | | 2 times: **missed** |
| `T4` † | Dedicated, first packets | 0.88, 0.82, 1.00 M/s per card core | 0.98, 0.98, 1.06 | 2 M: **missed** |
| `T5 --full --duration 5` | UDP, MTU 1,500 | 2.2 M verdicts/s per core, 6.8 times Redis GET; p50 55 µs at low load, and 49 for an empty echo | | 10 times, 35 µs: **missed** |

† On a slow family 25 guest without AVX-512. During the sustained runs its CPUs also waited for the host's, six times as long with 0.1.0.

The chassis runs add `--generate-arguments=--connection-rate=2M`. Memory is the sum of the processes' resident sets. The journal has the rooflines
of [a packet](flow-ids.md), [a write](write-path.md) and [a UDP link](udp-link.md#authentication). The largest single cost is the lookup's
address translation, because the host backs these guests with small pages. A service card takes the memory for its whole record limit once it holds 5% of it.

Up to 150 M packets/s, T1's generator leaves one of its four cores free. **With no free core, the p99 is 2 to 4 ms.**
`bench/run.py T1-search` finds the highest rate whose p99 is within 50 µs, or twice the echo's, and prints it per card core.
It has no valid result yet: one slow echo can pass a step ([analysis](main-number.md)).
`bench/plot_latency.py FILE` plots latency against load.

### The table

`build/release/bench/table_lookup/table_lookup` looks up and updates 6 M records with uniform keys on one
core. Both tables get precomputed hashes. Flowring's time includes decoding the requests and checking each record's state and
lease. The figures are one run of the [vector lookups'](vector-lookups.md) prototype.

| | IPv4 | IPv6 | Target |
|---|---|---|---|
| Ratio to DPDK `rte_hash` | 1.9 | 2.15 | 3: **missed** |
| Ratio at the record limit | 1.4 | 1.4 | 2: **missed** |
| Bytes per record at the limit | 43 | 75.3 | 48, 76: met |

### Many cards on one machine

`bench/run.py T10` runs 12 interface cards and 1 M connections in a closed loop. These are single runs of 2 s with that
layout ([method and profile](doorbells.md)).

| Service cards | 48 | 238 | 987 |
|---|---|---|---|
| M packets/s | 290 | 148 | 40 |
| Share of the 48 cards' rate, and its target | | 51%, 60%: **missed** | 14%, 20%: **missed** |
| p99, ms | 3.2 | 6.1 | 8.9 |
| The largest empty card, MiB resident; the limit is 32 | 22.9 | | 32.7: **missed** |

### Membership changes and failures

`bench/run.py T6-T7 --events 7` runs on the chassis, and `T7 --events 7` on the dedicated layout, with default settings and SQLite, at
70% of the cluster's own peak. Commit 2b07104 and 0.1.0 alternated three times on a family 25 guest, which gives 21 events of each kind. A cell has the
worst delay from a packet's due time in each run, in ms. Nothing was refused or lost. The host stalled during the first chassis run of 0.1.0, which is omitted.

| Event | Limit | Chassis | 0.1.0 | Dedicated | 0.1.0 |
|---|---|---|---|---|---|
| The load, M packets/s | | 115, 130, 152 | 103, 131 | 150, 146, 189 | 124, 144, 152 |
| None | | 23, 20, 20 | 18, 9 | 10, 5, 539 | 2, 42, 15 |
| A service card is added | 50 | 37, 19, 26 | 23, 22 | | |
| It is removed | 50 | 24, 23, 25 | 26, 13 | | |
| It crashes | 25 | 24, **35, 27** | 22, 22 | **75, 86, 457** | 13, 36, 43 |
| It pauses | 50 | 34, 37, 37 | 31, 29 | **291, 272, 481** | 40, 175, 84 |
| It returns | 50 | 23, 36, 26 | 20, 18 | **252**, 33, **610** | 85, 11, 19 |
| An interface card crashes | 25 | 16, 17, 16 | 6, 15 | 4, 9, **442** | 5, 3, 14 |
| It pauses or returns | 50 | 25, 17, 17 | 17, 17 | 15, 15, **435** | 14, 15, 21 |
| The handoff's own pause | 5 | **9.6, 9.0, 10.0** | 9.5, 7.5 | 2.6, 3.1, 3.2 | 2.4, 2.5, 2.9 |

Two copies existed again within 1.8 s (limit 2), and moves took up to 3.7 s (limit 5). On a family 26 guest at 173 M packets/s, where
the generator had a backlog, the chassis **missed** those and the other limits: 189 ms, 2.8 s and 11.8 s.

**A service card's failure in the dedicated layout delays packets longer than in 0.1.0.** During a repair its peak is 87–93% of the survivors'
after a crash, and 73–88% after a pause, against a target of 90% ([profile](failover-headroom.md)).
Copies yield to packets, so on a saturated chassis a card's return takes up to 50 s.

`bench/run.py single-faults` had no refusal or timeout in 9 faults of processes, nor with `--hosts 4` in 10 faults of hosts. The worst delay was 552 ms.

### Floods

`bench/run.py T9 --flood-rate 10M --duration 15 --warm-up 5 --variant-duration 4` adds 10 M spoofed SYNs a second to 70% of the chassis's peak, here 93 M packets/s.
The p99 was 1.7 ms before the flood and 1.3 ms during it, and no other connection was refused. The fullest card was 2.9% above the mean. Busy time
was up to 9.2% above the mean, against a limit of 10%, but 25% before the flood: it depends on how many cards share a core.

### Other workloads

`bench/run.py workloads` runs the dedicated layout with 10 M connections for 2 s each. These are M packets/s of one run, followed by one of 0.1.0.

| | `mobile` | IPv4 | IPv6 | Even keys | Misses | 10 packets per connection | A full table |
|---|---|---|---|---|---|---|---|
| This version | 236 | 279 | 232 | 251 | 85 | 52 | 331 |
| 0.1.0 | 241 | 264 | 228 | 204 | 91 | 55 | 314 |

Traffic during a UDP flood and a filtered listing are [slower than in 0.1.0](write-path.md#other-workloads-before-the-instruction-cuts).

## Membership changes and failures of 64717f2

`bench/run.py T6-T7 --warm-up 8` runs on the chassis, and `T7 --warm-up 4` on the dedicated layout, with default settings and SQLite. The load is
70% of the cluster's own peak, which is measured once, with 150 packets per connection. A cell has the worst and the median delay of 20 events, or 40 returns,
in ms from a packet's due time. Nothing was lost or refused, except that 0.1.0 refused 265 new connections.

| Event | Limit | Chassis | Dedicated | Dedicated, 0.1.0 |
|---|---|---|---|---|
| The load, M packets/s | | 74 | 97 | 82 |
| None | | 12, 7 | 13, 7 | 21, 3 |
| A service card is added | 50 | 28, 13 | | |
| It is removed | 50 | 41, 19 | | |
| It crashes | 25 | **57**, 21 | **394, 126** | 351, 14 |
| It pauses | 50 | 41, 33 | **605, 195** | 346, 94 |
| It returns | 50 | 44, 14 | **709, 118** | 452, 18 |
| An interface card is added or removed | 50 | 20, 11 | | |
| It crashes | 25 | 18, 6 | **704**, 5 | 25, 5 |
| It pauses | 50 | 20, 16 | **648**, 15 | 64, 14 |
| It returns | 50 | 22, 8 | **702**, 6 | 70, 7 |
| The handoff's longest pause | 5 | **15** | **9.7** | 7.5 |
| Until there are two copies again, s | 2 | 1.3 | 1.7 | 2.7 |
| The longest move, s | 5 | 2.6 | 4.0 | 5.0 |

**A service card's failure in the dedicated layout delays packets longer than in 0.1.0,** at a higher load. Most of each delay is a backlog in the generator, which can last into the
next events: no round trip exceeded 158 ms, or 20 ms in an interface card's events. During a repair, the peak [misses its target](failover-headroom.md) of 90% of the survivors'.
Copies yield to packets, so on a saturated chassis a card's return takes up to 50 s.

## Figures at the release

The targets are those of that time.

### Method

Unless stated otherwise, the figures are of commit 64717f2 (version 0.2.0), on a KVM guest with 32 virtual CPUs (Intel Ice Lake) and 125 GiB, on a shared host. The
generator runs on the same machine, with the [`mobile` workload](../../docs/generator.md). Replication, expiry and
authentication are on, and every verdict is checked; none was wrong. `scripts/test.sh` builds the benchmark
programs, and `scripts/install_packages.sh bench`, run before it, installs the peers.

**A figure is one run unless several are given, and the machines' speed differs by a factor of two or more.** AMD guests gave
[higher rates](figures-of-0.2.0.md), so compare only with the runs of 0.1.0 beside a figure, which alternated with it. A figure with † is from a period in which
the host took up to 27% of the guest's CPU time. Figures for [several hosts](../../docs/deployment.md), [real frames](figures-of-0.2.0.md#the-bridge),
[balance](ring-planner.md#measured-balance) and [policies](policy-classifier.md#cost) are on their own pages.

| Layout | Service + interface cards | Cores of the cards, of the generator | Connections |
|---|---|---|---|
| Dedicated | 16 + 12 | 28, 3 or 4 | 50 M |
| Chassis | 48 + 12 | 26, 5 | 150 M |
| UDP | 8 + 4 | 12, 4 | 25 M |

With embedded steering, 12 workers generate and steer in place of the interface cards, and their cores count as card cores.

### One machine

| `bench/run.py` | Layout and load | Result | 0.1.0 | Target |
|---|---|---|---|---|
| `T1-search --duration 2 --warm-up 2 --connections 10M --capacity 24M` † | Dedicated | 0.012 M verdicts/s per card core within a p99 of 128 µs | | 3 M: **missed** |
| `T1 --warm-up 6 --duration 4 --full` † | Dedicated, 84 M packets/s | p50 89 µs, p99 10 ms | 81 µs, 4.8 ms | 15 and 50 µs: **missed** |
| | 1 M packets/s | p50 5.8 µs, p99 119 µs; an empty echo 2.5 and 66 | | p50 5 µs: **missed** |
| `T2 --warm-up 130 --duration 120` | Chassis, closed loop, sustained | 82 M packets/s, and 81 in the last 30 s; p99 3.1 ms | | 300 M: **missed** |
| | Its memory | 51.9 GiB | 62.0 with a fresh table | 52: met |
| `T2 --warm-up 8 --duration 5` | The same with a fresh table | 78, 77, 79 M packets/s | 80, 81, 81 | 1.5 times: **missed** |
| The same, `--embedded 12` | | 54, 71, 65 M packets/s | | 2 times: **missed** |
| `T4` † | Dedicated, first packets | 0.38 M/s per card core | 0.33 | 2 M, 1.5 times: **missed** |
| `T5 --full --duration 5` † | UDP, MTU 1,500 | 2.3 M verdicts/s per core, 4.2 times Redis GET | | 10 times: **missed** |
| | Low load | p50 28 µs; an empty echo 30 | | 35 µs: met |

The chassis runs add `--generate-arguments=--connection-rate=2M`. Memory is the sum of the processes' resident sets. The journal has the rooflines
of [a packet](flow-ids.md), [a write](write-path.md) and [a UDP link](udp-link.md#authentication). The largest single cost is the lookup's
address translation, because the host backs these guests with small pages. A service card takes the memory for its whole record limit once it holds 5% of it.
If the host backs that memory slowly, a few packets of embedded workers can time out meanwhile.

Up to 150 M packets/s, T1's generator leaves one of its four cores free. **With no free core, the p99 is 2 ms or more.**
`T1-search` finds the highest rate whose p99 is within 50 µs, or twice the median of the echoes between its steps.
The host's stalls decide its result ([analysis](main-number.md)). `bench/plot_latency.py FILE` plots latency against load.

### Lookups

`build/release/bench/table_lookup/table_lookup` looks up and updates 6 M records with uniform keys on one
core. Both tables get precomputed hashes. Flowring's time includes decoding the requests and checking each record's state and lease.

| † | IPv4 | IPv6 | Target |
|---|---|---|---|
| Ratio to DPDK `rte_hash` | 2.4 | 2.65 | 3: **missed** |
| Ratio at the record limit | 1.9 | 2.1 | 2: **missed** for IPv4 |
| Bytes per record at the limit | 42.4 | 74.4 | 48, 76: met |

### 987 cards

`bench/run.py T10` runs 12 interface cards and 1 M connections in a closed loop, for 2 s ([method and profile](doorbells.md)).

| Service cards | 48 | 238 | 987 |
|---|---|---|---|
| M packets/s † | 87 | 57 | 17 |
| Share of the 48 cards' rate, and its target | | 66%, 60%: met | 19%, 20%: **missed** |
| p99, ms | 9.3 | 6.6 | 20 |
| The largest empty card, MiB resident | | | 29.0, of 32: met |

### Workloads

`bench/run.py workloads` runs the dedicated layout with one address family, even keys, misses, short connections, a full table, a UDP flood, 10,000 rules, listings and policy loads.
Its [last medians](figures-of-0.2.0.md#37b13df-and-761b268) were 0.96 to 1.17 times those of 0.1.0.

`bench/run.py --help` lists all benchmarks. `maintenance`, `T4-tcp`, `hot-connections`, `slow-card`, `overload` and the other floods
have figures [only for 0.1.0](figures-of-0.1.0.md).

### Several hosts

The hosts were guests with 8 vCPUs, or 4 in the row of 51 hosts, of which one was left free. Software tunnels that use the guests' cores joined them at MTU 9,000, with an
idle round trip of about 2 ms. Some guests lost up to half of their cores to other tenants. **These figures show how the design scales, not what a real network gives.**
The generators checked every verdict of the `mobile` profile, and reported no wrong one and no lost connection.

Each host ran `generate --local-cards --workers 1`, with 200k connections and relays unless stated. A peak is `--packet-rate max` with `--window 96k`, or 160k on 64 hosts.
For the events, each host offered 70% of what it had just reached in a peak of 8 s. The peaks on 8 hosts are three alternating runs with `max_load_shift_percent=0` and
autogroup scheduling. The rest are single runs with etcd and default settings.

Failed packets are those that timed out, and refused ones of saved connections, on the hosts without an injected fault. Delays are the median host's, with a plain echo's
in brackets.

| Hosts × (service + interface cards); commit | Plain UDP of the slowest and the median host, MB/s | Run | M packets/s | Bytes per packet | Failed packets | Delay, ms |
|---|---|---|---|---|---|---|
| 64 × (2 + 1); db6b4aa with the change of e4b1971 | 27; 225 | Peak for 130 s, with 151 M connections and 2.0 M new a second | 500 | 23 | 0 | p99 61 (45), worst 973 (156) |
| 64 × (2 + 1), other guests; c9ec21b | 6; 172 | Peak, with 2.0 M new connections a second | 382 | 23 | **972** | p99 102 (56) |
| | | 70% of that, with 151 M connections | 267 | 25 | 0 | p99 64 (44), worst 704 (102) |
| | | A card added, while two guests were slow by themselves | | | **186,162** | Worst 2,986 (139) |
| | | A host destroyed | | | 0 | Worst 890 (99) |
| | | A host delayed by 100 ms | | | 0 | Worst 2,211 (123) |
| | | That host capped at 200 Mbit/s | | | **13** | Worst 1,132 (123) |
| | | 5.1 M SYNs a second | | | 0 | p99 100, worst 2,028 (137) |
| 51 × (9 + 1); c9ec21b | 99; 224 | Growth from 510 to 1,020 cards with 20 M connections. It took 49 s, with one leader and no suspicion | 15 | 57 | 0 | p99 58 (37), worst 364 (76) |
| 8 × (4 + 1); e1bd7b9 | 146–162; 181–232 | Peak | 49–65 | 21 | 0 | p99 36–48 (22–31) |
| 8 × (4 + 1), other guests; e1bd7b9 | 33–54; 159–174 | Peak | 45–58 | 20–23 | 0 | p99 69–100 (30–46) |
| | | Version 0.1.0 | 24–26 | 35–38 | Up to 0.13% | p99 223–375 (48–55) |
| 6 × (3 + 1); c8f8eba | 98; 204 | 70% of the peak | 34 | 22 | 0 | p99 94 (24), worst 248 (101) |
| | | A card added and removed; a card killed | | | 0 | Worst 225 (61); 231 (108) |
| | | A host delayed by 100 ms; capped at 200 Mbit/s | | | 0 | Worst 593 (114); 592 (76) |
| | | The leader's host cut off; a host's power lost | | | 0 | Worst 884 (77); 424 (66) |
| The same with direct links | | 70% of the peak | 40 | 22 | 0 | p99 100 (88), worst 264 (147) |
| | | A card added and removed; a card killed | | | 0 | Worst 297 (157); 374 (160) |
| | | A host delayed; capped | | | 0 | Worst 1,152 (159); 715 (167) |
| | | The leader's host cut off; a host's power lost | | | 0 | Worst 522 (160); 405 (173) |

**A slow host can make the other hosts' packets fail while a second host is slow too, or while the cluster is saturated.** In the run with events on 64 hosts,
cards of four guests were failed over as slow without an injected fault, in turns.

On this network, the bandwidth between two hosts often collapses for about 200 ms. Relays keep that backlog out of the network, so the echo does not show all of it.

Without tunnels, three hosts of 3 + 2 cards in network namespaces of one 32-vCPU guest carry 141 to 152 M packets/s, at 132 to 142 ns of CPU time
per packet in cards and relays. Version 0.1.0 carries 65 to 67 M, at 267 to 276 ns ([method](host-path.md#cpu-time-without-tunnels)).

`build/release/bench/transport_network --address IP --peers IP,IP,...`, run on every host, gives the echo. With `--datagram-bytes 8972 --burst 4
--window-bytes 3000000` it gives the bandwidth of plain UDP. The journal has the [analysis of the path](host-path.md), the
[audit](audit.md) and [all runs](scale-out.md).

### The bridge

```sh
scripts/install_packages.sh bench && sudo bench/run.py T13
```

A separate process sends the [`mobile` mix](../../docs/generator.md) with 1 M connections, as frames of 64 bytes (IPv4) and
70 or 82 bytes (IPv6). Every allowed frame must arrive once, unchanged and in its flow's order, and no denied one may.
The links are memif, which copies each frame twice and verifies no checksum. The machine is a KVM guest with 32 virtual
CPUs (AMD EPYC, family 25). Rates are of commit a82bf4c, with `--duration 2.5`: the median and range of three runs, or one run.

| Run | Cores | M frames/s per core | p50, p99 at 100,000 frames/s |
|---|---|---|---|
| `bridge`: one thread | 1, and 3 of cards | 4.6 (3.4–5.2) | 5.0 µs, 39 µs |
| `bridge-standalone` | 1, and 4 of cards | 5.6 (5.0–5.7) | |
| `bridge-zero-copy`: memif without copies | 1, and 3 of cards | 5.3 | |
| `system`: nine threads and three service cards | 12 | 2.5 (2.1–2.6) | |
| `testpmd`, which reads no frame | 1 | 8.4 (7.8–10.0); 12.6 without copies | 2.1 µs, 34 µs |
| `ovs`: Open vSwitch 3.1 with DPDK and `ct()` | 1 | 1.27 (1.10–1.35) | 4.4 µs, 61 µs |
| `nftables`: a kernel bridge on veth, 150,000 connections | 1 | 0.32 | 43 µs, 188 µs |

The target of 5 M per bridge core is met with `--standalone-steering` and **missed** by default. The whole system has 1.9 to 1.96
times Open vSwitch's rate per core, which **misses** the target of 2. The latency runs have 10,000 connections.

On a family 26 guest, one run of commit 659782b with the default duration met both targets: 5.8 M frames/s per bridge core, and 3.25 M per core of the
whole system, which is 3.2 times Open vSwitch. Its `faults` runs lost no frame. On a busier host, where `testpmd` had 4.5 M, commit 46ff5ab
had 3.0 M per bridge core, which **misses** the target, and 2.2 times Open vSwitch.

The `faults` runs add a card, kill a service card and kill an interface card, at 70% of `bridge`'s rate. In three runs no
frame was lost, and the longest delays were 11, 24 and 41 ms.

`bench/bridge.py` measures packet sockets beside a kernel bridge with nftables, on the same links.

### A flood

`bench/run.py T9 --flood-rate 10M --duration 120 --warm-up 10 --variant-duration 10` † adds 10 M spoofed SYNs a second to 70% of the chassis's peak, here 72 M packets/s.
No other connection was refused. The fullest card was 3.2% above the mean and the busiest 3.5%, against a limit of 10%. The p50 rose from 332 to 406 µs.
The p99 during the flood was 2.2 ms; a backlog spoiled the one before it.

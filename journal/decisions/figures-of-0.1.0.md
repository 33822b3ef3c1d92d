# Figures of version 0.1.0

The performance page of commit 1f1bd9e, with its invalid runs. [docs/performance.md](../../docs/performance.md) has the current figures.

The machine is a KVM guest with 32 virtual CPUs (AMD EPYC, family 26) and 125 GiB, on a shared host. The
generator runs on the same machine, with the [`mobile` workload](../../docs/generator.md). Replication, expiry and
authentication are on, and every verdict is checked; none was wrong. `scripts/test.sh` builds the benchmark
programs, and `scripts/install_packages.sh bench`, run before it, installs the peers.

**Each cluster figure is one run, and identical runs differ by up to a factor of two.** The chassis's peak fell from 255 to
156 M packets/s within half an hour. Figures are of commit e65c879, or of 5c5c7e7 where marked †. Interrupts stop each core for
30–70 µs about 400 times a second, a kernel thread takes one core for up to 36 ms each second, and the host takes
4 s per GiB to back fresh memory. Figures for [several hosts](../../docs/deployment.md),
[real frames](figures-of-0.2.0.md#the-bridge), [balance](ring-planner.md#measured-balance) and [policies](policy-classifier.md#cost) are on their own pages.

| Layout | Service + interface cards | Cores of the cards, of the generator | Connections |
|---|---|---|---|
| Dedicated | 16 + 12 | 28, 3 or 4 | 50 M |
| Chassis | 48 + 12 | 26, 5 | 150 M |
| UDP | 8 + 4 | 12, 4 | 25 M |

## Throughput and latency

| `bench/run.py` | Layout and load | Result | p50, p99 | Target |
|---|---|---|---|---|
| `T1 --full` | Dedicated, fixed rate | 84 M packets/s | 15.5 µs, 83 µs | 15 µs, 58 µs: **missed** |
| | | 1 M packets/s | 4.2 µs, 39 µs | p50 5 µs: met |
| | Empty echo, 29 processes | | 2.0 µs, 29 µs | |
| `T1 --rate max --duration 5` | Dedicated, closed loop | 274 M packets/s, 9.8 M per card core | 274 µs, 6.4 ms | |
| `T2 --warm-up 130 --duration 120` | Chassis, closed loop | 255 M packets/s, 1.7 M connections/s | 737 µs, 3.3 ms | 300 M: **missed**; at least 150 M: met |
| `T2 --rate 204M --warm-up 10` | 80% of that, fixed | 204 M packets/s | 180 µs, 533 µs | p99 500 µs: **missed** |
| `T4` | Dedicated, first packets | 1.34 M/s per card core | | 2 M: **missed** |
| `T4-tcp` | Six-packet connections | 8.6 M connections/s | | 10 M: **missed** |
| `T5 --full` | UDP, MTU 1,500 | 3.3 M verdicts/s per core, 6.1 times Redis GET | | 2 M, 3 times: met |
| | 10,000 packets/s | | 36 µs, 166 µs | p50 35 µs: **missed**; the echo has 27 µs |
| `T5 --full --mtu 9000` | UDP, MTU 9,000 † | 2.4 M verdicts/s per core, 5.8 times Redis GET | | 2 M, 3 times: met |
| | 10,000 packets/s | | 37 µs, 186 µs | p50 35 µs: **missed**; the echo has 31 µs |

T1's p99 limit is twice the echo's. T1 warms up for 10 s, and up to 150 M packets/s its generator leaves one of its four
cores free. **With no free core, the p99 at 84 M is 2 to 4 ms.** T4 starts after the cards have resized their tables.

The chassis spends 121 ns of CPU per packet and the dedicated layout 115 ns, the generator included. That is
2.2 and 2.1 times the [roofline](packet-path-speed.md) of 56 ns. The largest part is the lookup's
address translation, because the host backs this guest with small pages.

![Latency against load](latency-of-0.1.0.png)

`bench/plot_latency.py docs/latency.png` measures the dedicated layout with 10 M connections.

A service card takes the memory for its whole record limit once it holds 5% of it. The chassis takes
about 60 GiB.

## Other workloads

The figures of this section and the next, and of `overload`, are of commit 00a5ec2 or earlier.

| `bench/run.py workloads`: dedicated, 10 M connections, closed loop | M packets/s |
|---|---|
| `mobile` | 347 |
| IPv4 only | 417 |
| IPv6 only | 248 |
| Evenly spread keys | 325 |
| All misses | 147 |
| 10 packets per connection | 67 |
| A table at capacity, with no new connections | 374 |
| 10,000 rules | 284 |

One client submits 21–28 M raw frames a second (`build/release/bench/client_frames`). `replay` decides a
capture of 20 M packets (`bench/make_capture.py`, 4 + 2 cards) at 6.1–6.5 M a second, and at 5.5–6.2 M with
`--hot-connections 5`, where five two-way connections carry half of the packets. `flowring conntrack -L >/dev/null` lists the chassis's 150 M
records in 12.7 s, with 25 MiB resident, in version 0.1.0.

## The table

`build/release/bench/table_lookup/table_lookup` looks up and updates 6 M records with uniform keys on one
core. Both tables get precomputed hashes. Ranges are of three runs.

| | IPv4 | IPv6 |
|---|---|---|
| M lookups/s, at 56% of the record limit | 66–77 | 67–76 |
| Ratio to DPDK `rte_hash`; the target is 2 | 2.13–2.45 | 2.06–2.23 |
| Ratio at the limit, where the target is **missed** | 1.6 | 1.7 |
| Bytes per record at the limit; the targets are 48 and 96 | 46.0 | 91.6 |

## Membership changes and failures

The load is 70% of the peak, with default settings. Cells are the worst and the median delay of 20 events, or of 40
returns, in milliseconds from each packet's due time. The limits are 25 after a crash and 50 otherwise; bold misses them.

| Event | Chassis, SQLite | Chassis, etcd † | Dedicated, SQLite, four workers † |
|---|---|---|---|
| `bench/run.py` | `T6-T7` | `T7 --layout chassis --store etcd` | `T7 --warm-up 8` |
| M packets/s | 126 | 147 | 185 |
| None | 12, 7 | 20, 7 | 227, 12 |
| Service card added | 33, 17 | | |
| Service card removed | **66**, 19 | | |
| Service card crashes | **31**, 20 | **28**, 23 | **236, 29** |
| Service card pauses | 43, 31 | 50.0, 42 | **745, 139** |
| Service card returns | **87**, 17 | **67**, 20 | **930**, 31 |
| Interface card added | 22, 16 | | |
| Interface card removed | 26, 9 | | |
| Interface card crashes | 10, 6 | 18, 9 | **53**, 7 |
| Interface card pauses | 17, 15 | 24, 14 | **168**, 20 |
| Interface card returns | 25, 10 | 22, 11 | **206**, 10 |
| Longest time to two copies; the limit is 2 s | 0.9 s | 0.9 s | **3.6 s** |
| Longest rebalance; the limit is 5 s | 4.0 s | 3.8 s | **8.3 s** |
| Refused connections | 0 | 0 | **28** |

**Two other `T6-T7` runs, at 178 and 138 M packets/s, were invalid.** After two minutes their load fell behind, by up to 75 s, and the peak
measured afterwards had fallen to 187 and 156 M. A chassis with a backlog and continuous events carries only 70 to 80% of its peak.

**The dedicated run is invalid, because it refused connections.** `up` now gives that layout three workers and a core for the controller. In five
events each at 198 M packets/s, [it still missed](failover-headroom.md#results): **236 ms** after a crash and **176 ms** after a pause, with
no refusal. From the time of sending, the worst delay was 36 ms; the rest is the generator's backlog.

During the chassis's events with SQLite, the handoff's own pause had a mean of 1.1 ms and a maximum of 9.5 ms. 0.3% of the
partitions exceeded its limit of 5 ms, which is thus **missed**.

`T7 --failures isolation` † runs the dedicated layout on UDP, at 47 M packets/s. In 20 events each, isolating an interface card
delayed packets by up to 44 ms, and a service card by up to **250 ms**, with a median of 40 ms. Its return caused up to **267 ms**.
Nothing was refused. With the present failure detection on half of the cards, 10 M connections and 35 M packets/s, those two were 44 and 15 ms.
Isolation in the chassis has not been measured, and the dedicated layout with etcd only [briefly](failover-headroom.md).

## Policy loads, expiry and listing

`bench/run.py maintenance --events 1` runs on the chassis. Nothing was refused. The last three rows are from near commit 38bd803.

| Event | M packets/s | Worst delay |
|---|---|---|
| One rule of 7 edited † | 147 | 11 ms |
| Twice the usual expiry † | 147 | 12 ms |
| All records listed, in 22 s † | 147 | 17 ms |
| 10,000 rules added, in effect after 2.7 s | 125 | 17 ms |
| One rule of 10,000 edited | 125 | 23 ms |
| 10,000 rules replaced, in effect after 19 s | 125 | 35 ms; **2.1 s** in [one run](policy-reload.md) on a starved host |

## Floods and hot connections

`bench/run.py T9 --full --flood-kind spoofed few-sources ipv6+add udp+kill` floods the chassis at 70% of its peak, for 120 s each.
The rows are from two runs. The p99 may double, and a card may be 10% above the mean; bold misses those limits.

| Flood | M packets/s | p99 | Ratio to the 15 s before; to the run's first 15 s | Fullest card above the mean | Busiest | Other connections refused |
|---|---|---|---|---|---|---|
| Spoofed sources, 5 M/s | 109 | 0.97 ms | 1.6; 1.6 | 3.2% | 8.8% | 0 |
| Spoofed sources, 10 M/s | 109 | 0.69 ms | 1.6; 1.1 | 3.2% | 7.7% | 0 |
| Few sources, 10 M/s | 151 | 1.4 ms | 1.5; 1.5 | 3.3% | 7.9% | 5 of 119 M |
| IPv6, 10 M/s, and a card added | 151 | 0.53 ms | 1.7; 0.6 | 5.3% | 8.9% | 0 |
| UDP, 10 M/s, and a card killed | 109 | 2.4 ms | **2.6; 4.0** | 7.4% | 4.4% | 0 |

The target allows 0.1% of the other connections to be refused, but **the benchmark marks both runs invalid** for any refusal. In the run
at 109 M, the few sources caused one, and **the load fell 2.9 s behind** until well into the next flood, so that it delivered 98% of its rate.

A polling card's busy time depends on how many cards share its core. No card had more than 5% above the mean
number of packets during a flood.

| `bench/run.py` | Result |
|---|---|
| `hot-connections --peak-rate 259M --connections 10M` | The busiest card's packets fell from 34% to 7.5% above the mean, and its busy time to 1.1%. The ring stopped after 3 s. |
| `slow-card`, likewise | Busy time fell from 10.7% to 1.6% above the mean. The ring stopped after 4 s. |
| `overload --peak-rate 239M` | At twice the peak, the chassis answered 96% of the peak and suspected no card. The excess waited in the generator. |

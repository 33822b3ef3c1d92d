# Figures of 0.4.0 and its development builds

[performance.md](../../docs/performance.md) has the layouts and the current figures.

## The release against 0.2.0

090328b2 and 0.2.0 (09ed483) ran alternately on an idle AMD EPYC guest with 32 cores, both under the `bench/run.py` of 090328b2. No verdict was wrong.
A run with * refused or timed out packets, so it does not count: three of 0.2.0 and two of 090328b2. The ratio is that of the medians of the others.

| `bench/run.py` | 0.2.0 | 090328b2 | Ratio | Target |
|---|---|---|---|---|
| `T14 --service-cards 21 --embedded 9 --warm-up 5 --duration 5`, M packets/s | 17,382 timeouts*, 173.1, 200.7 | 205.9, 202.5, 211.3 | 1.10 | 1.5: **missed** |
| Its p99, ms | 2.3*, 3.6, 0.60 | 0.68, 0.83, 0.46 | | |
| `T2 --warm-up 4 --duration 5` with 2 M new connections a second, M packets/s | 90.0, 86.3, 92.6 | 96.3, 101.3, 118.7 | 1.13 | 1.3: **missed** |
| Its p99, ms | 2.9, 3.1, 2.9 | 2.8, 2.7, 2.7 | | |
| `compare`: first packets, M/s | 19.03, 15.40*, 19.13 | 17.70*, 20.21, 19.17 | 1.03 | 1.6: **missed** |
| `compare`: short TCP connections, M/s | 3.82*, 3.80, 3.46 | 2.95, 4.44, 4.59* | 1.02 | 1.6: **missed** |
| `compare`: the frame API, M frames/s on one core | 24.1, 24.3, 22.0 | 49.9, 48.6, 53.3 | 2.07 | 2: met |
| `T13 --only '^testpmd$' --duration 2`, M frames/s per bridge core | 4.04, 3.64, 4.18 | 4.29, 4.35, 4.20 | 1.06 | |
| Its share of `testpmd` in the same run, % | 53, 37, 34 | 35, 48, 53 | | 80: **missed** |

The host withheld 69 s of CPU time during the first round of 0.2.0, and 2 to 9 s during each other round. Two runs a side do not establish the ratios of first packets and TCP connections:
other guests gave 0.93 (below) and [0.86 to 0.89](first-packet-branches.md) for first packets. The bridge's share varies with the rate of `testpmd`, which was 8 to 12 M frames/s.

### The rate within the latency limit

`T1-search --duration 1.5 --warm-up 2 --connections 5M --capacity 16M --rate 21M` ran alternately on another such guest, with 28 card cores. The limit of the p99 is 50 µs, or twice the echo's p99 if that is more.
A step that fails a packet misses the limit. Each search was stopped after 76 s; an unfinished one gives its last lower bound.

| M verdicts/s per card core | 0.2.0 | 090328b2 | Ratio | Target |
|---|---|---|---|---|
| Dedicated | 0.446 (limit 88 µs), no rate, 0.079 (63 µs, unfinished) | 0.012 (unfinished), 0.079, 0.094 | 1.0 | 3: **missed** |
| `--embedded` | 0.243 (54 µs), 0.204, 0.223 | 0.056 (unfinished), 0.188, 0.145 | **0.65** | 5: **missed** |

The p99 changes little with the rate, so a few microseconds move the result severalfold, and the dedicated ratio is weak evidence. The steps that all searches share compare better. Cells have each run's p50 / p99 in µs:

| Layout, M packets/s | 0.2.0 | 090328b2 |
|---|---|---|
| Dedicated, 21 | 13.4 / 125, 11.1 / 77, 13.2 / 148 | 15.2 / 91, 12.7 / 81, 14.2 / 90 |
| Dedicated, 10.5 | 8.7 / 83, 9.3 / 79, 8.8 / 79 | 10.0 / 81, 10.1 / 77, 8.3 / 68 |
| Embedded, 21 | 6.8 / 64, 8.6 / 71, 6.3 / 61 | 10.5 / 80, 7.5 / 87, 7.7 / 83 |
| Embedded, 10.5 | 4.9 / 59, 5.1 / 59, 4.4 / 60 | 8.4 / 78, 5.6 / 59, 5.1 / 70 |
| Embedded, 5.25 | 3.3 / 54, 3.2 / 49, 2.8 / 48 | 3.8 / 66, 3.0 / 48, 3.4 / 50 |

**Embedded steering has a longer tail than in 0.2.0:** at 21 M packets/s the median p99 is 83 µs against 64, and the ranges do not overlap. These runs did not trace the cause; [latency-tail.md](latency-tail.md) has earlier traces.

### Against other programs

090328b2 ran these on the same guest, after each of its searches.

| Command | Runs | Target |
|---|---|---|
| `bench/table_lookup/table_lookup`, times `rte_hash` | IPv4 1.78, 1.80, 1.75; IPv6 1.84, 1.88, 1.94 | 3: **missed** |
| `bench/run.py T5 --full --duration 5`, M verdicts/s per core | 2.19, 2.32, 3.07 | |
| Redis in those runs, M GET/s per core | 0.65, 0.58, 0.71 | |
| Their ratio | 3.4, 4.0, 4.3 | 10: **missed** |

The lookup's ratios are below the 2.4 and 2.65 of 64717f2. Those came from an Intel guest, and that commit was not run on this one, so the runs do not tell whether the CPU or the code differs.

The other current rows have their runs in [large-table.md](large-table.md), [crowded-hosts.md](crowded-hosts.md#with-the-later-packet-path), [failover-at-peak.md](failover-at-peak.md#the-promotion-time-of-each-partition) and [scale-out.md](scale-out.md).

## Development builds against 0.2.0

00c12bce and 0.2.0 (09ed483), the fastest earlier release, ran alternately on an otherwise idle AMD EPYC guest with 32 cores. No verdict was wrong.
A run with * refused or timed out packets, so it does not count; the ratio is that of the medians of the others.

| `bench/run.py` | 0.2.0 | 00c12bce | Ratio | Target |
|---|---|---|---|---|
| `T14 --service-cards 21 --embedded 9 --warm-up 5 --duration 5`, M packets/s | 164*, 178, 189 | 198, 197, 245* | 1.08 | 1.5: **missed** |
| `T2 --warm-up 4 --duration 5` with 2 M new connections a second, M packets/s | 96, 116, 125 | 121, 126, 143 | 1.09 | 1.3: **missed** |
| Its p99, ms | 3.2, 3.1, 3.3 | 2.9, 3.1, 2.9 | | |
| `compare`: short TCP connections, M/s | 3.6, 4.3, 4.6 | 4.1, 4.5, 4.8 | 1.05 | 1.6: **missed** |
| The frame API, M frames/s on one core | 24.9, 24.8, 24.8 | 51.9, 53.0, 56.3 | 2.1 | 2: met |

The first two have 150 M connections. `bench/run.py time-breakdown` also adds a card, kills another, and probes every connection. It reports when the cards finish each phase, and
[what they spend their time on](time-breakdown.md). It needs root and `perf`.

These are of e26a5139 with [faster creations](first-packet-branches.md), on another such guest:

| `bench/run.py` | 0.2.0 | This version | Ratio | Target |
|---|---|---|---|---|
| `compare`: first packets, M/s | 20.6, 21.0, 19.6, 21.8, 20.8 | 19.4, 18.1, 20.5, 20.8, 19.1 | 0.93 | 1.6: **missed** |
| `T14` with 32 M connections, M packets/s | 240, 238, 230 | 261, 240, 258 | 1.08 | 1.5: **missed** |
| [`T1-search`](main-number.md#against-09ed483) with 5 M connections, M verdicts/s per card core within a p99 of 50 µs | 0.072 | 0.07, one step unfinished | 0.9 to 1 | 3 M: **missed** |
| The same, `--embedded` | 0.375 | 0.265 | 0.71 | 5 M: **missed** |
| The dedicated p50 and p99 at 42 M packets/s, µs. The echo's p99 was 13 to 25 | 18, 108 | 19, 102 | | |

With the flood protection, limits and flow log built in but unused, df420dc4 gave 227, 217 and 196 M packets/s in the full-size `T14` above, and 116, 143 and 118 in `T2`, with nothing refused or timed out.
That is [0.90 to 1.03 times](feature-costs-at-full-size.md) the medians without them, within the runs' spread.

## Membership changes and failures

`bench/run.py T6-T7 --roles service --layout LAYOUT` runs with default settings and SQLite, at 70% of the cluster's own peak. These are single runs of development builds of this version, on AMD EPYC guests,
with **three or four events of each kind in place of the target's 20.** A cell has the worst and the median delay in ms, from a packet's due time. Nothing was lost or refused.

| Event of a service card | Limit | Chassis | Dedicated | Embedded, 21 + 9 |
|---|---|---|---|---|
| The load, M packets/s | | 108 | 127 | 131 |
| None | | 10, 6 | 4, 2 | 81, 3 |
| It is added | 50 | 32, 15 | 10, 6 | 39, 31 |
| It is removed | 50 | 30, 30 | 9, 7 | 45, 12 |
| It crashes | 25 | **26**, 20 | **109**, 23 | **116, 26** |
| It pauses | 50 | 35, 34 | **81**, 32 | **157, 153** |
| It returns | 50 | 25, 14 | 7, 5 | 32, 15 |
| Until there are two copies again, s | 2 | 1.8 | 1.4 | **2.2** |
| The longest move, s | 5 | 2.5 | 3.3 | 5.0 |
| In a closed loop: a repair's share of the survivors' peak | 90% | 96% | 90% | **84%** |

In each long delay, one survivor was saturated, for example by a slow virtual CPU ([traces](failover-at-peak.md)). Another embedded run, at 157 M packets/s, reached 641 ms.
Copies yield to packets, so on a saturated chassis an addition takes 6 s, and a return 9 s.

`--layout large` held 505 M records through an addition of 19 s and a repair of 4 s, in a closed loop of 108 M packets/s, which is 63% of the rate with 150 M. It
[refused connections while it opened them](opening-timeouts.md), so it does not count.

## Floods

`bench/run.py T9 --duration 20 --warm-up 5 --variant-duration 10 --flood-kind spoofed repeated spoofed+kill` adds 2,000 real clients of the
flooded servers a second. One run on an idle 32-vCPU EPYC guest, at 84 M packets/s:

| Flood | Clients connected within 3 s (target: 99%) | p99 of saved packets, and before the flood (target: at most twice) |
|---|---|---|
| Spoofed, 5 M/s | 100% | 2.5 ms, 1.6 ms |
| Spoofed, 10 M/s | 100% | 3.0 ms, 1.3 ms |
| Spoofed, 10 M/s, a card killed | 99.8% | 104 ms, 1.0 ms |
| Repeated, 10 M/s, its first 10 s | 86% | 18.6 ms, 0.9 ms |

## Rows that the release's figures replaced

| Measure | Command | Figure | Ratio | Target | Version |
|---|---|---|---|---|---|
| Peak packets/s, chassis, with 2 M new connections/s | `T2 --warm-up 4 --duration 5 --generate-arguments=--connection-rate=2M` | 118 M (116–143) | 1.09 | 1.3×: **missed** | df420dc4; ratio 00c12bce |
| The same, embedded | `T14 --service-cards 21 --embedded 9 --warm-up 5 --duration 5` | 217 M (196–227) | 1.08 | 1.5×: **missed** | df420dc4; ratio 00c12bce |
| First packets/s | `compare` | 19.4 M | 0.93 | 1.6×: **missed** | after e26a5139 |
| Six-packet TCP connections/s | `compare` | 4.5 M (4.1–4.8) | 1.05 | 1.6×: **missed** | 00c12bce |
| Frames/s through the client library, one core | `compare` | 53 M (52–56) | 2.1 | 2×: met | 00c12bce |
| Frames/s per core of the DPDK bridge, on memif | `T13 --duration 2.5`, as root | 4.6 M (3.4–5.2), 55% of `testpmd` | | 80%: **missed** | a82bf4c |
| Verdicts/s per card core within a p99 of 50 µs, dedicated | `T1-search --duration 1.5 --warm-up 1 --connections 5M --capacity 16M --rate 42M` | 0.07 M | 0.9 to 1 | 3 M: **missed** | after e26a5139 |
| The same, steered by the clients | Add `--embedded` | 0.27 M | 0.71 | 5 M: **missed** | after e26a5139 |
| Table lookups against DPDK's `rte_hash`, IPv4 and IPv6 † | `bench/table_lookup/table_lookup` | 2.4×, 2.65× | | 3×: **missed** | 64717f2 |
| Verdicts/s per core with every link on UDP † | `T5 --full --duration 5` | 2.3 M, 4.2× Redis GET | | 10×: **missed** | 64717f2 |
| Worst delay after a card's crash and pause, embedded, at 70% load | `T7 --layout embedded --roles service --events 3 --rate 152M` | 100 and 163 ms; medians 42 and 45 | | 25 and 50 ms: **missed** | df420dc4 |
| Rate of 987 service cards against that of 48 † | `T10` | 19% | | 20%: **missed** | 64717f2 |
| Rate with 505 M records against that with 150 M | `T6-T7 --layout large --events 1` | 63%, with refusals | | 80%: **missed** | before 3ca763f6 |
| Peak packets/s on 64 hosts, with 151 M connections ‡ | `flowring generate` on each host | 500 M; 382 M with 972 failed packets on slower hosts | | 1 G, with 1 G connections: **missed** | db6b4aa, c9ec21b |
| Failed packets on those hosts at 70% load ‡ | The same | 0 when a host was destroyed; 186,162 when a card was added beside two slow hosts | | 0: **missed** | c9ec21b |

† On an Intel Ice Lake guest that lost up to 27% of its CPU time to the host.
‡ 8-core guests joined by software tunnels with a round trip of 2 ms.

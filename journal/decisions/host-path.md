# The path between hosts

The goals are 1.8 times the packets per host of version 0.1.0, at most 28 bytes per packet on 8 hosts, and 120 ns of CPU per
packet. The first sections measure the path with one relay per host, and choose between sharded relays and direct datagrams.
[The later ones](#sharded-relays-against-direct-datagrams) measure both after they were built.

## Method

The same eight 8-vCPU AMD EPYC guests ran everything, on seven vCPUs each, at MTU 9,000. Software tunnels that use the guests' cores
joined them. In five samples, plain all-to-all UDP averaged 198 to 273 MB/s per host, and single hosts had 100 to 344. The idle echo took 2.0 ms.

Each run started a new cluster with `--service-cpus 0-1 --interface-cpus 2 --set max_load_shift_percent=0`, and on every host `generate
--local-cards --connections 200k --packet-rate max` with a new seed and a core per worker. Rates, the tunnel device's transmit
counters and CPU times cover the same 7 s. The device counts a segmented send once, so the bytes omit under 1% of headers. No verdict was wrong,
no connection was lost and no packet timed out. The tables are small, so lookups cost less than with 150 M connections.

## Version 0.1.0 against b3eb6a8

The runs of each layout alternated. CPU time is that of the whole guest, with the generator, the tunnel and all polling. Latencies are the median host's.

| Cards per host, packets in flight | Build | M packets/s per host | Bytes per packet | MB/s per host | Sends/s | CPU, ns per packet | p99; the echo's, ms | Refused |
|---|---|---|---|---|---|---|---|---|
| 14 + 2, 48k | 0.1.0, relays | 5.29, 5.08, 5.53 | 43.5–44.2 | 221–244 | 7k | 1,120–1,210 | 29–32; 19–25 | 0 |
| | Relays | 7.40, 6.21, 6.78 | 24.9–25.0 | 155–184 | 6k | 830–970 | 18–24; 11–13 | 0 |
| | Relays, one embedded worker | 6.39, 6.13, 6.50 | 24.2–24.6 | 151–158 | 6k | 800–850 | 14–19; 12–13 | 0 |
| | Direct links | 2.43, 2.40, 2.33 | 27.6–27.8 | 65–67 | 20k | 2,170–2,230 | 57–61; 53–61 | 7–17 |
| 4 + 1, 96k | 0.1.0, relays | 6.13, 5.93, 5.47 | 41.0–41.8 | 229–255 | 8k | 980–1,080 | 74–130; 40–56 | 294–5,618 |
| | Relays | 9.54, 9.54, 9.22 | 22.1–22.3 | 206–212 | 7k | 630–650 | 36–49; 28–46 | 0–8 |
| | Relays, two embedded workers | 9.21, 9.38, 9.76 | 22.4–22.7 | 209–218 | 7k | 620–650 | 40–52; 34–59 | 0–39 |

The ratios are 1.40, 1.22 and 1.23, and 1.56, 1.61 and 1.69. Three earlier pairs of the first layout, at 84185fa, gave 1.34 to 1.36.
Only version 0.1.0 refused saved packets: 1,295 in one run. Two of the runs with direct links had 16 wrong suspicions each.

| Single runs | M packets/s per host |
|---|---|
| 14 + 2, relays, 96k in flight: 0.1.0; 84185fa | 5.71; 8.56 |
| 4 + 1, 48k, at 84185fa: relays; direct links | 6.92; 4.51 at 19k sends/s. They had 4 and 5 wrong suspicions |
| 4 + 1, direct links, one embedded worker, 96k | 5.49 at 18k sends/s, with 7 wrong suspicions |
| 4 + 1, relays, two embedded workers, 192k | 10.88 at 244 MB/s, with 3 wrong suspicions |

## Bytes per packet

`experiments/relay_byte_counts.patch` counts what leaves a relay. This is one run of 14 + 2 cards at 84185fa and 7.4 M packets/s per host,
in which 88% of the packets left their host.

| Message | Messages per 1,000 packets | Content | Envelope, header and padding |
|---|---|---|---|
| Requests | 15.3 | 17.68 | 0.90 |
| Replies | 15.3 | 0.93 | 0.91 |
| Deferred replies on their own | 11.3 | 0.12 | 0.63 |
| Key remainders | 1.0 | 0.04 | 0.04 |
| Writes | 19.2 | 1.27 | 1.38 |
| Acknowledgements of writes | 10.2 | 0 | 0.73 |
| Leases | 1.4 | 0.02 | 0.05 |
| Control messages, acknowledgements of envelopes | 0.1 | 0.00 | 0.00 |
| Frames, their acknowledgements, UDP and IP, as the remainder | | | 0.6 |
| Total: 25.3 | 74 | 20.1 | 5.2 |

A request message holds 58 packets, but a write is nearly always alone. So connection changes cause 57% of the messages and 17% of the bytes.
The flow id is 14.1 bytes of the 25.3. By extrapolation, 64 hosts need 22.4 bytes of content, which leaves 9.6 of their goal of 32. That
takes at least 20 packets per request message, and 896 service cards at this window and round trip would give about 7.

## What limits a host

`perf record -a` on all hosts, with 4 + 1 cards and relays at 9.3 M packets/s:

| Process | Cores | ns per packet | Largest parts |
|---|---|---|---|
| Service cards | 1.93 | 97 busy | 48% yielding to each other, 10% lookups, 5% copying envelopes into streams |
| Interface card | 0.98 | 75 busy | 15% writing requests, 13% copies, 12% visiting paced links, 10% replies |
| Relay | 0.82 | 86 with polling | 54% kernel, mostly yields and receive calls; 12% GMAC, 8% checksums, 6% copies, about 9% handling envelopes |
| Generator | 0.98 | 106 with polling | |
| Tunnel | 0.6, and kernel workers | 66 | |

- **With relays and few cards, the limit is the network's bytes.** Both versions send as much as plain UDP does, so the ratio cannot exceed
  41.4 / 22.2 = 1.87. The interface card is next, at 70% busy. Embedded steering saves a core at nearly the same rate, but cannot raise it.
- **With 14 + 2 cards, the limit is the window.** Bandwidth is left, no core is saturated, and twice the window gave 10 to 25% more. A service card
  costs 184 to 207 ns there, because its messages are a fraction of the size.
- **With direct links, the limit is the number of sends:** 18k to 21k a second in every layout. The tunnel's CPU time per packet is up to 4.5 times that with relays.
- GMAC, checksums, copies and envelopes cost the relay 30 ns per packet. By extrapolation one thread carries at most 33 M packets/s, and less
  after its system calls. 300 M on 12 hosts needs 25 M.

## Small changes tried

| Change, 14 + 2 cards with relays | Bytes per packet | M packets/s per host; the adjacent run without it |
|---|---|---|
| Two request batches per round trip in place of three, paced up to 340 packets in place of 128 | 25.0 in place of 25.4 | 7.68; 7.54 |
| Writes to another host wait up to a quarter of their round trip in place of 100 µs (`experiments/remote_write_pacing.patch`) | 24.2 in place of 25.0 | 7.46, 6.59, 7.25; 7.40, 6.21, 6.78 |

Neither is kept. The second saves 3% of the bytes and adds 0.2 to 0.8 ms to a first packet's median. Its gain in rate is within the drift of these guests.

## Recommended design: sharded relays

| | Sharded relays | Steering processes send one datagram per host |
|---|---|---|
| Streams that leave one of H hosts | H − 1 | H − 1 for each card, because replies and writes, 78% of the messages, come from service cards |
| With 14 + 2 cards on 8 hosts; on 64 | 7; 63 | 112; 1,008 |
| Wait for a send at 20k sends/s, by calculation | 0.4 ms; 3 ms | 6 ms; 50 ms |
| Receiving | The shard distributes | Some process must still distribute each datagram, which is half of a relay |
| Saves | | One copy and one hop, about 10 ns |
| Closest measurement, 4 + 1 cards | 6.9 to 9.5 M packets/s | 4.5 to 5.5 M with direct links, which have more streams |

Direct datagrams save little, and multiply what these hosts are shortest of. On network cards that send millions of datagrams a
second they may win on latency; that was not measured. In order of expected gain:

1. **Make relays the default between hosts.** They won with as few as 56 remote links per host.
2. **Run at least two relay processes per host,** and one more per 15 M packets/s. Rendezvous hashing of the host pair selects the shard, so a
   pair keeps one link and full datagrams. A card sees a shard's exit on its shared memory link and moves that pair to the next shard.
   `RelayedStream` already repeats unacknowledged envelopes and discards those out of order, so a takeover needs no further state.
3. **Remove a layer of retransmission afterwards.** If a takeover resets the cards' links, the router and the write stream repeat what was lost,
   as they do for any reset. `RelayedStream` then needs only its credit window, and loses a copy on each side: up to 13% of an interface card and 5% of a service card.
4. **Shorten the envelope from 32 bytes to 8,** with a link index in place of two node ids and a generation, which step 3 permits. That saves 1.8 bytes per packet here and more
   on 64 hosts. Letting deferred replies wait for the next reply saves 0.6.
5. **Run few service cards per host,** at most two per core. Four in place of 14 saved 2.7 bytes per packet at the same window, and 40% of their CPU time.

## Sharded relays against direct datagrams

8f75e11 built steps 1 to 4, with a header of 6 bytes. They have no figures of their own. In `experiments/direct_datagrams.patch`, a card sends its
own datagrams to the first relay of each other host, which distributes them. Eight guests ran 4 + 1 cards each at e1bd7b9, with 96k packets in
flight for 10 s, in three alternating rounds. Plain UDP carried 181, 232 and 232 MB/s on the median host, and the idle echo took 2 ms.

| Sender of datagrams | M packets/s per host | Sends/s | Bytes per packet | p99; the echo's, ms |
|---|---|---|---|---|
| **Two relays** | 6.14, 8.00, 8.16 | 18k–23k | 21.3–21.5 | 36–48; 22–31 |
| Interface cards; relays for the rest | 5.49, 5.88, 6.80 | 20k–29k | 20.8–21.3 | 58–74; 43–59 |
| Every card | 6.22, 5.80, 6.50 | 28k–30k | 21.2–21.5 | 46–55; 30–53 |

Relays stay. They won five of six pairs, by 12 to 38%, and lost one by 1%. Direct senders need 1.3 to 1.7 times the sends per packet with only five cards
per host. No verdict was wrong. In the last row's second run the echo stalled for 1.1 s too, three cards were suspected and 64,000 packets failed.

## Version 0.1.0 against e1bd7b9

Eight other guests ran the same layout and load. One of them lost 3.5 to 4.5 cores to steal time, and its plain UDP carried 33 to 54 MB/s
where the median host had 159 to 174.

| Build | M packets/s per host | Ratio | Bytes per packet | p99; the echo's, ms | Refused or timed out |
|---|---|---|---|---|---|
| 0.1.0, one relay | 3.21, 2.98, 3.08 | | 34.6–37.7 | 223–375; 48–55 | 74,000 to 323,000 |
| One relay | 4.98, 5.49, 5.49 | 1.55, 1.84, 1.78 | 20.0–20.6 | 99–116; 50–59 | 0 |
| Two relays, the default | 5.67, 6.22, 7.26 | 1.76, 2.09, 2.36 | 20.0–22.9 | 69–100; 30–46 | 0 |

The median ratio meets the goal, and the worst run misses it. **The slow guest favors the new build**, which failed it over during the first run and
before the third. The second run had no failover. The comparison was not repeated on even guests, where b3eb6a8 had 1.56 to 1.69.
Each rate covers its own generator's 10 s, and those started up to 5 s apart, so the bytes here are less exact than in the table above.

## CPU time without tunnels

Three network namespaces of one 32-vCPU guest, joined by a Linux bridge at MTU 9,000, had ten cores each. Each ran 3 + 2 cards on a core each, and
`generate --local-cards --workers 2 --connections 300k --packet-rate max --window 32k` for 4 s. The builds alternated. CPU times include polling and
system calls, and omit the generator. Every packet got its right verdict.

| Build | M packets/s | Service cards, ns per packet | Interface cards | Relays | Total |
|---|---|---|---|---|---|
| 0.1.0, one relay | 75, 77, 78 | 150–158 | 77–80 | 38–40 | 278, 268, 266 |
| 16d84e3, two relays | 133, 148, 154 | 76–92 | 38–45 | 31–36 | 173, 151, 145 |
| 0.1.0, after 8 s of warm-up | 66, 67, 65 | 134–138 | 89–92 | 44–46 | 272, 267, 276 |
| 16d84e3, likewise | 141, 145, 152 | 59–64 | 40–43 | 33–35 | **142, 137, 132** |

Without a warm-up, 17% of the time went to clearing new pages, so I repeated the runs with one, under `perf record`. Their ratios are 2.13, 2.15 and 2.32,
and **the goal of 120 ns is missed**. Only two packets in three leave their host here. If all did, the total would be 150 to 160 ns, by extrapolation.

The cards alone take 99 to 107 ns, which leaves at most 21 for two relay hops. The profile, generator included, is flat: 12% in lookups, 7% reading the
clock, 4% polling links and 4% copying. The clock and the polling are partly idle time of cards that spin.

## Relays that starved their cards

On 51 guests of three usable cores with ten cards each, a load of only 0.3 M packets/s per host had a p99 of 130 ms, where the echo's was 31. Each relay led
its own session. Under autogroup scheduling, that gave it the weight of all cards together, and its `sched_yield` could not pass the core to any of them.

Twelve such guests ran 19 + 1 cards each at that rate, for 8 s per run. The echo's p99 was 23 to 29 ms.

| Change | p50, ms | p99, ms | Cores of the two relays |
|---|---|---|---|
| None | 15.8, 14.0 | 161, 108 | 1.10, 1.12 |
| Relays sleep instead of polling | 13.7 | 131 | 0.84 |
| The service cards do too; all cards do | 15.5; 16.9 | 90; 90 | 0.83; 0.79 |
| **Relays stay in the cards' session** | 7.0 | 39 | 0.73 |
| That, and they give up their nice value | 6.4, 7.0 | 37, 34 | 0.52, 0.57 |
| That too, and a shorter time slice for the interface card; twice the polling intervals; both | 6.7; 6.5; 6.3 | 39; 40; 35 | 0.52; 0.55; 0.54 |

Only the session changed in the product. With 4 + 1 cards on six guests of seven usable cores, three alternating pairs of peaks gave 48.4, 43.2 and 41.4 M packets/s
before, and 49.9, 51.6 and 46.0 M after. At 36 M their p99 was 124, 72 and 189 ms before, and 101, 72 and 171 ms after.

### Clients and added cards have sessions too

A growth from 9 + 1 to 19 + 1 cards per host still ended with a p99 of 180 ms. My driver had started the cluster, the generator and `card add` in three sessions, as three
shells would. Twelve guests repeated that growth once for each row.

| `kernel.sched_autogroup_enabled` | p50, ms | p99, ms | Worst, ms | Cores of the generator |
|---|---|---|---|---|
| 1 | 30.1 | 388 | 1,399, with a wrong suspicion | 0.53 |
| **0** | 8.9 | 39 | 143 | 0.07 |
| 0, with twice the polling intervals and a shorter time slice for the interface card | 10.0 | 43 | 177 | 0.06 |

A process cannot join another session. The supervisor could start added cards, but not clients, so that was not built, and the deployment steps disable autogroups.
Earlier runs across hosts probably had separate sessions too.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Relays

Every interface card has a link to every service card, so their own datagrams would shrink as the cluster grows.
Instead, each host runs relays, and all messages between two hosts share one reliable, authenticated UDP link. Leases,
probes and log entries overtake packets on it, and a slow card delays no other. A relay holds no records.

Off loopback, `up` chooses one relay per 8 cores and at least two, from port 7403, and `join` starts the same. The
pairs of hosts are divided among them. When one fails, the next takes over its links until it returns, and the cards
retransmit what it lost, so no packet is applied twice:

| Failure of a relay | Takeover |
|---|---|
| It exits | At once |
| It is paused, or its port is blocked | Within about 100 ms, once another relay of its host answers. A stall of the whole host moves nothing. |
| It stalls repeatedly | After one stall of about 60 ms, until it has answered promptly for 1 s |
| It is the host's last one | The host is cut off until the supervisor restarts it |

Datagrams that are not full leave a host at `--relay-datagram-rate`, 10k a second, so with 50 hosts a message waits up to
5 ms. Raise the rate on a network that carries more datagrams. `--relay-port 0` selects direct links, which save two hops
in a cluster of a few cards. `--relay-port N` without `--relay-count` runs a single relay.

Under a service manager, set `relay_port` and `relay_count` alike in every daemon's file, and run
`flowring relay --address IP --port N --count N --index I --mtu N --key-file FILE` for each index from 0.

### Congestion

| Queueing delay on a link | Reaction |
|---|---|
| Over 6 ms, or 15 ms in a repair, on top of up to 12 ms that the link has without copies | Copies between hosts slow down, to 15,600 records a second per card at the least. They start at that rate, and double it every 250 ms while no link queues. |
| Over 30 ms for a whole round trip | The link's window shrinks. The backlog moves to the interface card, which can refuse packets. |
| Over a quarter of `suspicion_timeout_ms`, while data still moves | A card does not report its peer as overdue. It counts that in `congested_overdue_count`. |

At the peak, a repair of 3 M records across the measured hosts took 1.4 to 6.3 s, and once over 9.8 s. A second crash in that time loses connections.

A link whose path drops large packets sends packets of at most 1,200 bytes, and tries `--mtu` again every 2 s. The TCP connections of etcd and of commands need `net.ipv4.tcp_mtu_probing=1` on such a path, which is a known issue.

A cut link moves no data, so it is still reported. A paused card behind a relay whose queueing delay stays
over a third of the suspicion timeout is suspected only after `heartbeat_timeout_ms`. A host that stalls for longer than the suspicion
timeout is suspected. One that is much slower than the others is failed over.

## Delays of 200 ms beside an echo of 60

At 70% of the peak on six guests, packets waited about 210 ms every few seconds, without any event. I suspected `RelayedStream`'s probe timer or the lease, which both
have 200 ms. A capture of the relays' datagram headers on every host showed another cause, in the two episodes that I examined. The rate between one pair of hosts fell from 30 MB/s to
between 2 and 12, both ways, for 140 to 200 ms. Datagrams that had already been sent arrived at that rate, the echo's among them, and the other pairs were unaffected until their clients' windows filled.

So the tunnel's bandwidth collapses. The delay window then keeps about 30 ms of the backlog in the network, which is all that the echo sees, and the rest waits in the relay.
With direct links the echo itself takes 150 to 200 ms. Nothing was changed. A detour through a third host could avoid such a pair; it was not tried.

## Against 09ed483

The goal was twice the packets per machine, and **it is missed: the two builds are level.** Both ran 2 + 1 cards and two relays per host, with 300k connections, 128k packets in flight and no load shifts, in three alternating pairs
(`experiments/many_hosts`). Every verdict was right, and no packet failed.

| Hosts | Build | M packets/s | Bytes per packet | CPU time of cards and relays, ns per packet | Of relays | Busy time of cards |
|---|---|---|---|---|---|---|
| Three network namespaces | 09ed483 | 23.6, 26.1, 19.3 | 15.5–16.5 | 339, 304, 394 | 26–29 | 97, 89, 103 |
| | 2fccd255 | 24.1, 20.1, 18.3 | 17.2–17.9 | 321, 382, 420 | 28–34 | 85, 106, 102 |
| Eight guests of 8 vCPUs, with tunnels | 09ed483 | 52.4, 41.3, 45.5 | 20.7–21.2 | 566, 671, 670 | 166–216 | 166, 200, 176 |
| | e891f12c | 39.7, 47.0, 53.8 | 23.3–24.0 | 738, 618, 553 | 172–214 | 204, 230, 196 |

The namespaces shared their cores with other work, at a load average of about 120. Their rates therefore mean nothing, and about two thirds of their cards' CPU time is polling while another stage waits for a core. Only the ratios count.
No function had over 10% of any process. A relay spent 58% in the kernel, 9% copying and 6% in authentication.

Between guests the bound is bandwidth: the median host sent 112 to 159 MB/s with either build, where plain UDP carried 166. Twice the packets would need 10 bytes for each, and the flow id alone takes 14. The newer build sends
12% more bytes per packet; that was not traced. Nothing was changed.

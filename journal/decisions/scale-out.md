# Scale-out

[The last part](#figures-of-version-010) has the hardware, the method and the final figures. A
figure here is one run unless it is a range. Runs that were compared in parallel used different
guests, which differ by up to a factor of two. The sections up to "Other findings" describe the first
round, whose relay carried whole frames. "Second round" replaces it.

## Small datagrams

The first run, with 16 + 4 cards on each of 4 hosts, gave 0.43 M packets/s per host, and timed out
even at 0.2 M/s. Each host had about 400 remote links, and nearly every packet had its own datagram.

| Option | Judgement |
|---|---|
| Each card bundles its frames per destination host | 20 cards × 49 hosts is still 980 datagrams per round. Not built. |
| One reliable link per host pair, carrying messages | The fewest bytes, but one slow card blocks the others, and flow control and resets need a second protocol. Not built. |
| A relay per host that carries whole frames and may drop them | No protocol change. Costs 102 bytes per frame and a core. Built. |
| Each link holds small data for the round trip's excess over 1 ms, up to 10 ms | No effect on a fast path. Built. |

| M packets/s per host | Direct | Direct, coalescing | Relay | Relay, coalescing |
|---|---|---|---|---|
| 4 hosts × (16 + 4), MTU 1,500; windows of 32k or 64k | 0.43 | 1.04 | 2.27–2.84 | |
| 8 × (16 + 4), MTU 1,500 | | 0.90 | 1.31 | 1.51–1.57 |
| 8 × (14 + 2), window 128k | | 2.16 | 1.07 | 2.67–3.13 |
| 4 × (14 + 2), final links, same hosts | | 1.66 | | 1.97–2.09 |
| 8 × (14 + 2), final links, same hosts | | 0.95 | | 2.29–2.43 |
| 16 × (4 + 1), final links, same hosts | | 2.24 | | 3.10 |

Both are kept. The relay also halved the median latency in the last three rows. It is off by default
because it is one thread, its failure cuts off its host, and it was not measured on real network
cards. Eight virtual nodes in place of 32 gained 3% on 32 hosts, and MTU 60,000 gained nothing over
9,000. At MTU 1,500, 32 hosts gave 1.18 M/s each, with 1% of the packets refused or timed out.

At 64 hosts the cards sent 129 MB/s per host where plain UDP reached 114, so the tunnels are the
limit. About 35 of the 85 bytes per packet are frame and message headers; shorter ones are the next gain.

## Queues in the network

The tunnels queue and do not drop, so the loss-based window never closed. A closed loop put its whole
window into the slowest path, and probes waited behind it. A second window now closes at 30 ms of
queueing delay, and the backlog stays in the interface card. Suspicions per overloaded run on 8 hosts:

| No delay window | Target 30 ms | Target 15 ms |
|---|---|---|
| 31, 32 | 3, 12, 12 | 0, 0, 1 |

It has a cost. Every link gets an equal share, so the link of a hot connection is refused first:
0.02% of the packets without the window, 0.2–0.9% at 30 ms and 1.5–2.2% at 15 ms. Timeouts fell from
0.3–0.6% to under 0.2%. 30 ms is kept.

## Growing from 512 to 1,024 cards

The first attempt never converged: 1,314 suspicions in 20 s, a new leader every 3 s and controllers
of 1.3 GB. Five causes were found by reading and fixed together, so none has its own figure:

- Each new card got a snapshot at once, and each retry serialized another. At most 32 are now in
  flight, they pass through two cards per host, and the bytes are cached.
- A card fetched a missing entry after 1 ms, while the broadcast took 60 ms.
- 128 `card add` commands polled the whole member list. They now ask for their own host.
- Each member change sent the card list from every interface card to every client. A client that
  prefers local cards now keeps four substitutes.
- Backfills were limited per owner only, so all started together. The cluster now has a limit.

The second attempt had no suspicion. The leader still changed twice, without effect on traffic.

## Log propagation

An entry took 75–100 ms to reach 99% of the cards, and 56 ms to reach half of 512. The leader
planned its next steps, which scan every run, before the cycle ended and transmitted. Shared memory
had hidden this. With the planning one cycle later it takes 14 ms idle and 27 ms under load. Times
came from temporary log lines, with clock offsets from the fastest of 100 echoes. The planning itself
is as slow as before. A host's failure usually takes two entries, and its interface cards a third.

## 48 + 12 cards on 12 hosts failed twice

At 21.6 M packets/s with 2 M new connections/s the network saturated. One card was suspected, and its
repair delayed acknowledgements on other links. 189 suspicions followed, 188 of them for links of
cards that answered probes, and 990 M records were copied. A third of the rate was delivered, and
94 M packets timed out. No verdict was wrong, and the cluster converged after the load.

Link suspicions now back off while partitions are degraded, and slow copies shrink the backfill
window, which used to widen. A second run at 14.4 M/s still failed, with 106 suspicions and 85 M
timeouts. Its guests had just freed 7 GB each and had up to a core of steal time, and whole hosts
missed probes in the first second. So **these two changes are not shown to end the storm**. On 36
fresh hosts, 120 M packets/s offered caused no suspicion. Copies still share a stream with writes
and have no bandwidth limit; giving them their own channel is the next step.

## Memory of an empty service card

49 MiB at 1,000 cards fell to a median of 28.7 MiB, 15 of them shared libraries, through four changes
measured together: no prefault before the first table, no huge page for the allocator's end marker,
a reserved run array, and `malloc_trim` after the first snapshot. The two cards per host that pass
on snapshots had 36 MiB, with 8 MiB in control queues. Those now return their pages, which a unit
test checks; it was not measured again at 1,000 cards.

## Timeouts

`join` first used 8 times the longest of its round trips. With 64 hosts joining together that gave
875 ms, and concurrent joins overwrote each other's values. It now uses the median and the maximum,
and the controller only raises. The results were 150 to 380 ms.

## Other findings

- After a power loss `host.json` was empty, so `restart --crashed` failed. The directory is now
  synced, and a repeat on 12 hosts restarted all 8 processes.
- The first touch of a huge page took 6–9 ms in these guests, against 0.1 ms later.
- The load-aware ring kept moving partitions between guests of different speed. At 896 service cards
  it left one card 10% above the mean.
- One early run reported 5,144 wrong verdicts on four hosts. The driver's schedule had slipped, and
  it was stopping several hosts while generators still ran, which loses both copies. The controller's
  log of that run was not kept, so this cause is inferred. No other run had a wrong verdict.
- Two overloaded runs without the delay window showed a card owning 25% more than the mean, in a
  status taken just after repeated suspicions. This was not investigated.

# Second round

## The tunnels charge per datagram, and 4,400 windows cannot bound a queue

Plain UDP on 12 hosts carried 61 MB/s per host in datagrams of 1,472 bytes, 194 at 8,972 and 225 in
bursts of seven. With the frame relay at its peak, a plain echo took up to 609 ms and three healthy
cards were suspected. Each of a host's links (4,400 at 64 hosts) had its own window, acknowledgements
and 102 bytes of headers, and probes waited in the same queue as packets.

| Option | Judgement |
|---|---|
| Shorter frame headers and longer coalescing | Halves the overhead, but keeps the timers, the keys and the queue. Not built. |
| A window and priorities in the frame relay | Control frames that overtake data frames look like losses to the link. Not built. |
| One reliable link per host pair, and 32-byte envelopes between cards | Built. The first round rejected it because a slow card blocks the others; a credit window per card pair with go-back-N, 100 lines, prevents that. |

| 14 + 2 cards per host; the commit alone | Frame relay | Host link |
|---|---|---|
| 16 hosts, M packets/s per host, alternating | 2.99, 2.99, 2.98 | 3.99, 4.67, 4.41 |
| Sends a second per host, as the device counts them | 17,400–18,000 | 8,100–9,600 |
| p50 at the peak, ms | 19–21 | 11–14 |
| p99 at the peak, ms | 56–63 | 62–74 |

That commit also lets one frame carry both channels, and the delay window ignore a single stall;
neither has its own figure. The cost is that the relay's one thread now authenticates all traffic.
The frame relay is in `experiments/frame_relay`.

| Tried on 20 hosts, two alternating runs | M packets/s per host | Kept |
|---|---|---|
| Default | 3.84, 4.12 | |
| Sleeps of 300 µs in place of polling. I guessed that our own polling caused the steal time. | 3.87, 3.89; 4.4 busy cores in place of 5.9, and the same steal time | No |
| `--relay-datagram-rate 3k` | 4.09, 4.24 | As the option. At 64 hosts, 5k gained nothing and raised the light-load p50 from 16 to 20 ms. |

## The repair storm

By reading: under congestion a link's window fell to 2 KB per round trip, so one 16 KB message could
take longer than the suspicion timeout. Both cards answered probes, so the link counted as failed, and
the repair added copies. Now a card withholds its report while the transport sees data move, and the
receiver of a backfill halves its rate at 15 ms of queueing delay.

| 48 + 12 cards on 12 hosts, direct links, 26 M packets/s offered, one host's cards killed; one run each | Before | After |
|---|---|---|
| Healthy cards suspected | 2, for their links | 1, for a missed probe |
| Timeouts; refusals | 0.87 M; 2.6 M | 0.33 M; 1.5 M |
| Worst delay | 8.5 s | 3.2 s |

The builds differ in more than these changes. **The old build did not storm again**, there or with
150 M connections, so the comparison does not prove the cure. Better evidence: with one host, then all, capped
at 64% of the load, 128 reports were withheld and no card was suspected. And at the first storm's
21.6 M packets/s and 150 M connections, with relays, a host's pause got only its own cards suspected.

At 1,024 cards one more cause appeared. At the start of a peak, an interface card on a slow host
reported hundreds of peers, and over 40 healthy ones missed the probe deadline of 58 ms; the cluster
recovered in 6 s. A reporter with overdue links to more than two hosts now earns its peers a full
timeout, and host links start at 64 KB in place of 256. A repeat at the same timeout, with a lower
datagram rate, had 4 suspicions in place of 48. Three were of interface cards, whose reports the
queueing delay did not explain. The cause of those is open.

## Smaller findings

- **A host's failure is one entry.** A report also probes the other cards of the peer's host. Before,
  it took two or three entries, and the interface card followed a second later.
- **Snapshots delay heartbeat replies.** In a mass join the leader changed twice, and its successor
  allocated card ids again, so 32 cards were not added. Allocation now counts waiting cards, and all
  512 joined. I also cut the control window to 32 KB, expecting the leader changes to end. They did
  not, and they coincide with the growth's worst delay.
- Letting a new card fetch its snapshot only from the leader deadlocked an election in simulator seed
  19126. Followers now offer the log when they know no leader.
- **A ring version waits for the slowest host's network.** Of 21 ms to reach 99% of the cards, the
  first card of the last host took 18 ms. Passing it on within a typical host took 2 to 3 ms, so the
  tree was left alone.
- **1,000 cards on 8 cores** were silent for over 4 s while they loaded the first snapshot, mostly in
  page faults, and 547 suspicions followed. With 200 ms of heartbeat timeout per card on a core there
  were none, in two runs.
- `join` measures its round trips against a controller that is busy starting, so the same 64 hosts got
  suspicion timeouts of 234 to 709 ms. Not fixed.
- Two runs reported 861,149 and 338,519 wrong verdicts. In both my driver stopped most hosts under
  live generators; the logs show the exits and the declared loss, and only generators that ran at
  that time were affected. That supports the first round's explanation of its 5,144.

# Third round

## Copies must yield to packets

`experiments/slow_network` joins five namespaces by links of 200 Mbit/s and 1 ms, through a router in user
space, because the kernel had no netem. Each has 3 + 1 cards and a relay, and 1 M connections load the links
to 58%. One host's service cards are drained and resumed. Before any change, packets waited up to 270 ms:

- A backfill started at 15 MB/s per card, and reacted only at 15 ms of queueing. A packet that meets a
  transfer crosses about five queues.
- Nothing paced a promotion, in which a long-standing replica becomes the owner. It sends every record's
  idle age while packets wait, so only the controller can delay it. A drain consists largely of those.

`NetworkCopyPacer` now starts slowly and regulates the queueing delay. Each card reports its rate in
heartbeats, and the controller spaces its promotions by that. The machine was noisy: undisturbed intervals
of 2 s had worst delays of 17 to 131 ms. So the median of the maxima of each 0.1 s is the steadier figure;
undisturbed it was 10 to 18 ms.

| Version, runs | Drain: worst; median; duration | Resume: worst; median; duration |
|---|---|---|
| Before, 4 | 169–205 ms; 44–61 ms; 1.5 s | 165–270 ms; 89 ms; 2.1 s |
| Slow start at the sender too, target 10 ms, 3 | 51–63 ms; 21–23 ms; 2.4–3.0 s | 84–159 ms; 15–19 ms; 6.6–9.9 s |
| The sender only pauses for a queue, 4 | 57–115 ms; 27–31 ms; 1.8–2.2 s | 56–267 ms; 19–28 ms; 2.8–3.1 s |
| Target 6 ms, 4, alternating with 3 of the first row | 70–254 ms; 24–38 ms; 2.3–2.7 s | 41–91 ms; 22–26 ms; 3.0–3.3 s |
| The target is added to the delay without copies (kept), 2 | 53–55 ms; 24–26 ms; 2.0 s | 79–154 ms; 21 ms; 3.0 s |

The typical delay fell to between a half and a quarter, but **the worst is still over 50 ms**, and these runs
cannot tell that from the machine's stalls. The pacing of promotions has no figure of its own. The slow start at the
sender lost because requests reach one sender after another, so each started anew. My first drain included
the interface card. Its client's packets then crossed the network twice, and waited up to 1.2 s.

## 150 M connections on 12 hosts

The first run, at 079858f and 21.6 M packets/s, failed in two ways. No verdict of 8.5 G was wrong.

- The host with the least bandwidth, 183 MB/s, could not carry 147 MB/s of load. Without any event, packets
  waited 3.2 s; over the run 3.1 M were refused and 229,274 timed out. `status` named exactly its five cards as slow.
- **The fixed target of 6 ms was wrong.** A trial on four hosts had shown 1 to 3 ms of queueing before copies began, but
  here the p50 was 15 ms, and copies stayed near the minimum rate. An added card got 31,000
  records a second and was unfinished after 185 s. A host that missed its probes was suspected, and 290 partitions were
  still degraded 50 s later.

The pacer now measures the delay while it is at the minimum rate, and adds up to 12 ms of it to the target.
Repairs get a target of 15 ms. The second run, [below](#48--12-cards-on-12-hosts), added the card in 34 s.
It had other guests and two thirds of the packet rate, so it does not measure the change alone, and it had no repair.

The 774 ms at the start of the growth to 1,024 cards was not reproduced. It coincided with the snapshots
and leader changes of the mass join, which this round did not change.

# Fourth round

## The cost of a mass join

`MassJoinTest` ran with 65,536 partitions and temporary CPU timers: 256 cards joined 256 on 32 hosts within a second, at a
round trip of 10 ms and a window of two messages. A snapshot had 173 KB. The figures cover the first 1.8 simulated seconds.

| | Before | Immediate fetch | And local snapshots |
|---|---|---|---|
| Longest lag of a card that has a snapshot | 268 ms | 28 ms | 32 ms |
| Sent by the leader to other hosts | 57 MB | 57 MB | 13 MB |
| CPU time of an existing card, median | 8.8 ms | 6.9 ms | 7.9 ms; 20 ms for a source |
| Longest cycle of an existing card | 0.9 ms | 0.9 ms | 1.3 ms; 2.0 ms for a source |

- **Entries overtook the snapshot**, because they come through the host's older cards. The new card discarded them, and
  fetched them only after the 250 ms that it allows for a snapshot. Meanwhile it counted as joined, and held every newer
  message. That fits the median of 226 ms measured at 1,024 cards. It now fetches as soon as it has the snapshot.
- **The leader sent one snapshot per card.** Cards are admitted a few at a time, and up to eight bypassed the relays. That
  grows with the square of the cluster: about 200 MB for 512 more cards, by extrapolation, ahead of the heartbeat replies. The oldest
  service card of the new card's host now sends it. If that card is silent, the fetch after 250 ms remains.
- I suspected the cards' scans of the member list at each join. They cost about 0.1 ms per entry, and were left.

The simulator has no bandwidth limit and no host relay, and showed neither a leader change nor a suspicion. **So these
changes are not shown to remove the 774 ms**; the growth has not been repeated on real hosts.

# Figures of version 0.1.0

The hosts were 8-vCPU AMD EPYC guests with 32 GiB, joined by software tunnels that use the guests'
cores. The idle round trip was 2.2 ms. Guests differed by a factor of two or more, and the slowest
lost over a core to other tenants. **These figures show how the design scales, not what a real
network gives.** Every verdict of the `mobile` profile was checked: in the runs below none was wrong
and no connection was lost. They set `max_load_shift_percent=0`, and use relays unless stated.

`build/release/bench/transport_network --address IP --peers IP,IP,...`, run on every host, gives the
echo beside a load. With `--datagram-bytes 8972 --burst 4 --window-bytes 3000000` it gives the
bandwidth of plain all-to-all UDP.

The scaling and 1,024-card figures are from one build: commit ebc5a68 without c4422bd. Figures marked
† are from slightly earlier builds with the same relay design. All of these predate the present pacing of copies,
the relays' congestion notices, and snapshots from a new card's own host.

## Scaling

Each host ran 14 service cards on two cores, 2 interface cards on one, a relay and a generator, at
MTU 9,000. The peak is 10 s of `generate --local-cards --workers 1 --connections 200k --packet-rate max
--window W`. The 8, 32 and 64 host rows divide the same 64 guests into clusters that run at the same
time. A range covers three runs.

| Hosts | Cards | W | Peak, M packets/s per host | Sent, MB/s per host | Plain UDP, MB/s | Refused at the peak | p50, p99 at 0.5 M/s per host, ms | Echo beside it, ms |
|---|---|---|---|---|---|---|---|---|
| 4 | 64 | 32k | 3.07 | 119 | 128 | 0 | 5, 14 | 3, 9 |
| 8 | 128 | 48k | 4.18–4.32 | 186–192 | 206 | 0 | 4, 13 | 2, 9 |
| 16 | 256 | 64k | 3.91 | 186 | 198 | 0 | 7, 21 | 4, 13 |
| 32 | 512 | 80k | 3.72 | 193 | 201 | 16 of 2.7 G | 9, 26 | 3, 16 |
| 64 | 1,024 | 96k | 2.75–3.10 | 158–176 | 173 | 2–917 of 2 G | 16, 41 | 5, 21 |
| 8, no relays | 128 | 48k | 2.31 | 108 | 228 | 0 | 15, 36 | 7, 26 |
| 8, MTU 1,500, 4 s † | 128 | 48k | 1.58 | 76 | 72 | 104 of 99 M | 5, 24 | 3, 16 |

Latencies are those of the median host. At 64 hosts a host carries **70% of what it does at 8, and
the goal is 85%**. The network allows about 75%: plain UDP falls to 84%, and 63 of 64 packets leave
their host in place of 7 of 8. The suspicion timeout was 709 ms at 64 hosts. With 234 ms, a further
run at the peak had four wrong suspicions, and the run at MTU 1,500 had one.

## 1,024 cards on 64 hosts

| Measure | Result |
|---|---|
| From `up` and `join` to serving | 2.8 s and 3.6 s |
| Largest empty card | 29.0 MiB resident |
| Time for a ring version to reach 99% of the cards, at 16 M packets/s | **Median 19–27 ms** in each 10 s, worst 70 ms; the goal is 20 ms. Half of the cards have it in 7–10 ms. The echo's p99 was 19 ms. |
| The same while 512 cards are admitted | Median 226 ms at first, worst 757 ms |
| Adding one service card to about 900, with 153 M records | Moves 0.11% of them in 3 s, three times out of three |
| Growing from 512 to 1,024 cards, with 150 M connections at 16 M packets/s | 51 s; moves 49.7%; nothing refused or timed out; fullest card 2.2% above the mean. The leader changed twice, and one new card was wrongly suspected. |
| Worst delay | 145 ms before the growth, **774 ms** in its first 8 s and 219 ms in the rest. The echo's worst was 91 ms. |
| One host paused for 3 s | One entry for its 16 cards; worst delay 0.70 s; two copies again in 1 s; nothing refused |

1,000 cards on a single 8-vCPU guest serve after 33 s, and use one core and 14 GB when idle. †

## 48 + 12 cards on 12 hosts

The cluster is that of [Start](../../docs/deployment.md#start), near commit 400b8c6. Each host ran `generate --local-cards --workers 1
--connections 12500k --connection-rate 167k --packet-rate 1.2M`: 150 M open connections, 2 M new a second
and 14.4 M packets/s, or 116 MB/s per host. Plain UDP gave 175 to 323 MB/s. In this one run **nothing was
refused or timed out, and no card was suspected**.

| Interval | Duration | Records moved | Worst delay | Worst echo | Median of each second's worst delay and echo |
|---|---|---|---|---|---|
| Undisturbed | 25 s | | 226 ms | 68 ms | 106 ms, 36 ms |
| A card added | 34 s | 2.03% | 340 ms | 153 ms | 141 ms, 50 ms |
| That card removed | 8 s | 2.01% | 223 ms | 146 ms | 148 ms, 51 ms |
| Undisturbed | 20 s | | 267 ms | 212 ms | 134 ms, 41 ms |
| A host drained, after its generator had ended | 12 s | 8.18% | 247 ms | 66 ms | 116 ms, 34 ms |

The hosts' p50 was 10 to 15 ms and their p99 37 to 58 ms. The fullest card was at most 1.9% above the
mean. On these hosts **the 50 ms limit on delay is missed even without rebalancing**; the plain echo exceeds it too.

21.6 M packets/s is more than some of these guests carry. One set of 12 had a worst delay of 213 ms at that
rate. † In another, the slowest host fell seconds behind without any event, and 0.04% of all packets were
refused or timed out.

## Faults

Six hosts of 3 + 1 cards and a relay, each on five cores, with etcd on three, at commit d6be129. Three clients sent
2.1 M packets/s in all. `suspicion_timeout_ms` was 150 and `max_hold_ms` 3,000. Each row is one event. The cluster
repaired itself each time, no saved connection got a wrong verdict, and none was lost.

| Fault of one host, unless stated | Worst delay on the others | Timed out, refused there |
|---|---|---|
| None | 0.06 s | 0, 0 |
| Paused for 5 s | 0.29 s | 0, 0 |
| Cut off for 5 s both ways; outbound; inbound | 0.24 s; 0.25 s; 0.24 s | 0, 0 |
| Cut off for 1 s | 0.25 s | 0, 0 |
| Relay killed | 0.27 s | 0, 0 |
| Power loss of the leading controller and an etcd member | 1.2 s | 0, 0 |
| Destroyed, at 0.9 M packets/s | 0.22 s | 0, 0 |
| 1% loss on every host | 0.10 s | 0, 0 |
| The controllers' wall clocks stepped by ±3 h | 0.12 s | 0, 0 |
| Split into halves for 8 s | 4.8 s in the half with etcd's quorum, 7.8 s in the other | Up to 93,000 and 487,000 for each client |

A client on the host that was cut off for 5 s had 23,000 to 149,000 timeouts and 113,000 to 238,000 refusals. After
cuts of up to 2 s it had none.

| Further run | Worst delay | Timed out, refused |
|---|---|---|
| 17 cuts and pauses of up to 2 s, mostly of controllers' hosts, during rebalancing and policy loads. 2.6 M packets/s and a flood of 0.3 M | 1.4 s | 0, only the flood |
| Five hosts growing from 15 to 95 service cards, then to 135, at 0.9 M packets/s | 0.52 s with one wrong suspicion; 0.93 s | 0, 0 |
| Two loads of 8,000 rules on those 135 | **1.9 s**, with 12 wrong suspicions and 2 changes of leader | 0, 0 |
| The same growth during such loads | **1.8 s**, with many wrong suspicions | 0, 0 |

The last three rows have up to 28 cards on five cores, with the timeouts that were chosen for four. `card add` now raises
them, and the rows have not been measured since.

With the bandwidth of one of eight hosts cut to 64% of its load for 8 s, the worst delay was 4.7 s, and 4.0 s with that of
every host. The excess was refused or timed out, and no card was suspected. †

## Projection for real network cards

**This is a model, not a measurement.** It assumes MTU 9,000 and:

- 175 ns of CPU per packet at best: the one-machine budget of 100 ns, 26 ns of authentication at
  4.2 GB/s, 26 ns in the kernel at 4.3 GB/s, and 23 ns of copies.
- 400 ns at worst. One interface card on one core sent 6.7 M packets/s between these guests, or 150 ns each. The
  model takes the same for the service card, and 100 ns for two relays.
- Cores at 70% and links at 50%.

| | 300 M packets/s | 3,000 M packets/s |
|---|---|---|
| Cores | 75–170 | 750–1,700 |
| Bytes per packet | 50 | 57 |
| Traffic | 120 Gbit/s | 1,370 Gbit/s |
| Example | 12 hosts of 16 cores, 25 Gbit/s each | 64 hosts of 32 cores, 100 Gbit/s each |
| Traffic per host, each way | 1.3 GB/s | 2.7 GB/s |

Two limits apply. A card has one thread, so at 3,000 M 1,000 cards need at most 230 ns per packet.
A relay has one thread too, and by this model moves about 1 GB/s each way. So both examples need
direct links. With 500
cards of each role, a link carries 12,000 packets/s, so datagrams of 50 packets cost 4 ms of delay.

[host-path.md](host-path.md) has since measured the CPU time and the bytes per packet.

# First figures of version 0.2.0

The build is e1bd7b9, on 8-vCPU guests at MTU 9,000, with etcd and default settings. Every figure is one run. No generator that reported had a wrong
verdict or lost a connection. At any time, about one guest in six lost 3 to 5 cores to steal time.

## 150 M connections on 60 hosts

Each host ran 2 + 1 cards, two relays and `generate --local-cards --workers 1 --connections 2500k --connection-rate 33400 --packet-rate max
--window 160k --duration 140`. I chose 60 of 80 guests by their delay and steal time in a short run, expecting slowness to be a property of a guest.
That was wrong: 14 minutes later, four of the 60 carried only 14 to 39 MB/s of plain UDP. The median had 139, and an idle echo of 3.2 ms.

| Measure | Result |
|---|---|
| Packets/s; new connections/s | **280 M**, against a goal of 300 M; 1.98 M |
| Each 10 s of the 87 s in which all generators ran, M packets/s | 295, 293, 299, 285, 270, 249, 211, 241, 292 |
| Bytes per packet | 24.2 |
| Of 39.9 G packets: saved ones refused; timed out; first ones refused | **26.7 M; 6.9 M; 0.3 M**, together 0.085% |
| The median host's p50, p99 and worst delay; the echo's, ms | 21, 191, 3,116; 9, 68, 300 |
| Suspicions, changes of leader | 0, 0 |

So the goal is missed twice: by the rate, and because packets failed. The closed loop offers more than the slowest host carries, and no host was
failed over. Presumably the guard against overload prevented that; it was not traced. Opening the connections took 53 s longer on the last host than on the first.
The events at 70% of this rate (a card added, a host destroyed, another slowed, a flood) **were not run**.

**The roofline is the network.** 139 MB/s at 24.2 bytes allows 344 M packets/s on 60 even hosts. The median host sent 118 MB/s, 85% of that.
`perf record -a` on one host had 25% of its eight vCPUs idle and 12% in the tunnel and its kernel workers. Flowring and the generator had 61%, polling included:
10% in the kernel, 3.8% reading the clock, 2.9% copying, 2.5% polling links and 0.9% in GMAC. No other function had over 1.6%.

**The load follows the hosts' speed, slowly.** Six shifts moved 1,759 to 7,120 partitions each, and took 31 to 40 s under full load. At the end, the cards of the
three hosts with the longest delays, which lost 3.7, 3.5 and 3.2 cores, owned as little as 38%, 76% and 81% of the mean. The fullest card was 4.4% above it.
A shift cannot reduce what a slow host's own client sends, which is half of its traffic.

## Growing from 540 to 1,020 cards

The tokens for 500 new cards used to make one entry of 142 KB. Cards that waited for it fetched it again, which cost the leader its heartbeats.
A plan is now committed in parts. A card behind a slow link also gained partitions faster than it lost them, and reached 21% above the mean, so each card now has a limit on its gains.

The same 60 guests then ran 8 + 1 cards each, with 30 M connections and 30 M packets/s for 55 s. After 8 s, every host ran `card add --count 8`.
One guest stopped answering about 8 s later, for an unknown reason, and its generator's report was lost.

| Measure | Result |
|---|---|
| All 480 cards joined; rebalancing ended | Within 4 s; after 56 s, 9 s after the load |
| Changes of leader | 0, where version 0.1.0 had 2 |
| Suspicions before the growth; of the lost guest's cards | 20; 17 |
| Other suspicions | **122 on 21 hosts**, all as slow cards. Each card rejoined |
| Saved packets refused; packets timed out | **696,429; 236,474**, all on two slow guests whose cards were all failed over. The other 57 had none |
| The median host's worst delay before the growth; in the whole run | 629 ms; 941 ms. The worst host had 6.1 s |

So the leader stays, but "no wrong suspicion" is missed. `slow_delay_ms` was 75 and the median host's p99 was 64 ms, which probably leaves too little margin.
`card add` derives that setting from the host's seven cores, although the 16 service cards were pinned to three.
The lost guest also blocked my driver, which lost the echo and the samples of the cards' load. The 15% bound during moves is therefore shown only by `MovePacingTest`.

## Events on six hosts

Four clusters of six guests ran at once, with 3 + 1 cards and 200k connections per host, each at 70% of its own peak. Their guests differed, so **the columns
are not a controlled comparison**. A cell has the saved packets that were refused and the packets that timed out on five hosts, then the median host's worst
delay and the echo's, in ms. The sixth host had the network faults, for 8 s, and the pause. Delays count from a packet's due time, so they include a starved generator's lag.

| | Relays | Direct links | 0.1.0, relay | 0.1.0, direct links |
|---|---|---|---|---|
| Plain UDP of the slowest; the median host, MB/s | 93; 155 | 174; 233 | 39; 114 | 79; 164 |
| M packets/s per host | 3.36 | 5.61 | 1.15 | 3.17 |
| Undisturbed p99 | 131 (67) | 41 (31) | 1,325 (79) | 1,049 (143) |
| Undisturbed | 0; 562 (122) | 0; 202 (61) | 338k; 2,062 (117) | 588k; 1,679 (253) |
| A card added and removed | 0; 268 (94) | 0; 1,054 (117) | 1.6 M; 2,964 (150) | 215k; 797 (219) |
| A service card killed | 0; 208 (85) | 0; 771 (125) | 1.9 M; 2,145 (136) | 285k; 1,251 (162) |
| An interface card paused | 0; 279 (110) | 0; 920 (133) | 103k; 820 (110) | 0; 404 (172) |
| A host delayed by 100 ms | **18,740**; 3,251 (129) | 0; 578 (130) | Not measured | 2.8 M; 7,363 (211) |
| A host capped at 200 Mbit/s | **2,323**; 3,031 (85) | 0; 655 (158) | Not measured | 3.6 M; 6,365 (201) |

- The bound for a rebalance, 50 ms plus twice the echo's worst, is missed. With relays it is missed without any event too.
- With relays, the delayed host was failed over about 3 s after its fault was due, and so was the capped one, which is `max_hold_ms`. Another guest of that cluster was
  losing 2 to 3 cores. The cause was not traced.
- With direct links, a whole host was suspected for overdue links while connections were opened, and two later runs each had a suspicion that no injected fault explains.
- No whole host was killed or cut off in these runs.

An earlier round, before ef6ff07, had the relays on even guests (166; 218 MB/s, at 6.67 M packets/s) and direct links on uneven ones (68; 156, at 4.11 M).
There, relays failed no saved packet in any event, and refused 6,019 new connections. Direct links failed 2.1 M around the cap, while a card of the slow guest was
out. So in both rounds, saved packets failed only where a second host was already slow.

## Balance while cards refill

On six hosts, while cards that had been failed over refilled, the fullest card was up to 38% above a mean that counts those cards. Most of that is the definition: 15 of 18 cards own 20% more than the mean
of all. In later runs the fullest was 25 to 36% above that mean, and 4 to 16% above that of the cards that had stayed.

# Later figures of version 0.2.0

[deployment.md](figures-of-0.2.0.md#several-hosts) has the method and the last run of each kind. This part has the others, and what they showed. Every figure is one run.
No generator reported a wrong verdict or a lost connection. One that ran on a destroyed host left no report. Runs with different commits had different guests too.

## Growing from 510 to 1,020 cards

51 guests of 4 vCPUs ran 9 + 1 cards each, 20 M connections and 15 M packets/s. After 11 s every host ran `card add --count 10`. No packet failed in any run.

| Build | Leader changes | Wrong suspicions | The median host's p99; worst; the echo's worst, ms | Worst host, ms | Duration |
|---|---|---|---|---|---|
| 0e813ae, with autogroups | 1 | 3, then host after host during the generators' final probe | 331; 995; 72 | 2,456 | Half done after 55 s |
| db6b4aa, [without autogroups](host-path.md#relays-that-starved-their-cards) | 0 | 1 | 58; 1,186; 108 | 1,579 | 49 s |
| c9ec21b: admission alternates between hosts | 0 | 0 | 58; 364; 76 | 576 | 49 s |

- The second row also has the controller's new [test of slowness](slow-parts.md). Autogroups alone were measured on 12 hosts.
- In the first row, the leader spent about a quarter of a core on medians in `SlowCardMonitor`, one for each backlogged card.
- Cards were admitted in the order of their ids, so the ten of one host loaded their snapshots together. In the second row, the card that sent them missed a probe. No profile of
  that card exists, so its lack of CPU time is inferred.
- **The bound on delay, 202 ms in the last row, is missed.** The worst delay came in the 5 s of admissions. Afterwards the median host's worst of each 5 s was 125 to 190 ms, against about 110 before.
- The fullest card was at most 2% above the mean from before the growth, and 8% in the runs with a failover. It ended 2% above the new mean. Samples were 3 s apart. Against a mean
  that counts the empty cards, a doubling starts at 100%.

## 151 M connections on 64 hosts

The peak carried 500 M packets/s for 130 s. Each 5 s in which all generators ran had 473 to 525 M. None of 66 G packets failed, and the leader stayed. One guest with 34 MB/s of plain UDP was
failed over while the connections opened. The load shifted seven times, and the fullest card ended 7% above the mean.

**Most of the gain over the 280 M above is the network's.** Plain UDP carried 225 MB/s on the median host, against 139 then, and the cards sent 82% of that, against 85%. On one host a fifth of the
vCPUs was idle, about as much went to `sched_yield` and 12% to the tunnel. The largest function of the product was `memmove`, with 4%.

The events ran on other guests, whose median had 172 MB/s. Three were slow by themselves: one had 6 MB/s of plain UDP, and another lost 2 to 4 cores for most of the run.

| Event | Outcome |
|---|---|
| A card added | It had its share after about 75 s. `card add` had not returned after 90 s, because the slow guests' failovers kept the cluster rebalancing |
| The two slowest guests were refilling | **186,162 packets failed within 15 s**, 98% of them on six hosts. On every host some packets waited 3 s, twice. One guest was failed over after 4 s, and the waits went on |
| A host destroyed | Failed over within 0.7 s; two copies again after 9 s, with another failover in between |
| A host delayed; capped | Failed over after 1.9 s, in place of a slow guest that was out; within 1.8 s. One of its cards had gone 0.5 s before the cap, while it refilled, and went again during the flood |
| 5.1 M SYNs a second for 20 s | 98.7% were refused. The p99 of saved packets rose from about 65 ms to 100, and one new connection of the flooding generators was refused |

Only one slow part is out at a time, so the slow guests took turns, and each return delayed packets again. The failed packets are probably those that waited for the guest with 6 MB/s while
the other was out; the logs do not prove it. **On many hosts, several are slow at any time, so that limit should grow with the cluster.** That was not built.
The generators of five hosts fell 7 to 17 s behind their schedules, and 99.6% of the requested packets were sent.

## Events on six hosts

No saved packet of a healthy host failed in five runs. A cell has the median host's worst delay and the echo's, in ms.

| | 0e813ae, direct links, autogroups | db6b4aa, relays | c8f8eba, relays | c8f8eba, direct links |
|---|---|---|---|---|
| Plain UDP of the slowest; the median host, MB/s | 122; 281 | 240; 286 | 98; 204 | The same hosts |
| Undisturbed | 303 (167) | 232 (61) | 248 (101) | 264 (147) |
| A card added and removed | 340 (186) | 259 (61) | 225 (61) | 297 (157) |
| Seconds until a delayed host is failed over; a capped one | 1.3; 0.7 | 0.4; 0.4 | 0.4; 0.4 | 1.0; 0.3 |
| The controller's host cut off for 4 s | 830 (156) | 1,036 (84) | 884 (77) | 522 (160) |
| A host's power lost | 431 (150) | 908 (71) | 424 (66) | 405 (173) |

- With direct links a rebalance is within its bound of 50 ms plus twice the echo's worst. **With relays it is not, and neither is the undisturbed p99.** A rebalance adds little: both misses are
  [collapses of the network](host-path.md#delays-of-200-ms-beside-an-echo-of-60) that relays hide from the echo.
- In the last run one healthy card was suspected for overdue links, in the second in which two hosts' echoes took 650 ms.
- The fifth run had relays at 0e813ae. Its delayed host also went after 1.3 s. One guest lost up to 3.7 cores for 40 s and was never failed over, so the generators fell up to 17 s behind. My driver stopped
  that cluster while two generators were still probing, so only three reports exist.

# A billion connections

## The question for eight hosts

One machine has [held 500 M records](large-table.md) through an addition and a crash, with every copy in shared memory. Network namespaces ran the sequence below on 8 and 16 hosts, with etcd and failure
domains, but only with small tables and on shared cores. Neither can show what a host carries when it has its own cores and a network limits its copies:

1. Does a host carry a 64th of T11: 15.6 M open connections, 190,000 new ones and 15.6 M packets a second? If not, is its limit bytes, sends or CPU time?
2. Does it carry twice what it does at 09ed483, and with which layout?
3. With 45 M copies on each host and 70% of the peak, does a saved packet fail when a card is added, a host fails or is slowed, or a failure domain is lost? How long does the repair take?

Eight hosts of 8 vCPUs are the smallest cluster for that: it has four domains of two hosts, so three remain. `experiments/many_hosts` has the scripts.

## Method

Each guest had 8 vCPUs and ran 2 + 1 cards, two relays and `generate --local-cards --workers 1 --connections 15625000 --advance-acks`, at MTU 9,000, with etcd on three hosts. Software tunnels joined the guests,
so **the figures show how the design scales, not what a real network gives**. All loads began together, once every host had opened its connections. Every figure is one run. No generator reported a wrong verdict
or a lost connection; one on a lost host left only its progress lines, and did not probe its connections. Delays are the median host's.

## The peak on eight hosts

| Run | Plain UDP of the slowest; the median host, MB/s | Window; warm-up + measured, s | M packets/s | M new/s | Bytes per packet | Saved packets refused; timeouts; connections refused | p99, ms; the echo's |
|---|---|---|---|---|---|---|---|
| A: e891f12c, 1.5 M new/s requested | 68; 166 | 128k; 130 + 30 | 5.8 | 1.11 | 133 | **4,617; 8.9 M; 11.5 M** | 2,072; 39 |
| B: 2fccd255, other guests, 150 packets per new connection | 146; 214 | 32k; 70 + 40 | 28.1 | 0.19 | 38 | 0; 0; 0 | 36; 23 |
| C: as B, with 1.5 M new/s requested | The same guests | 96k; 70 + 40 | 9.4 | 1.25 | 103 | **4,913; 104,251; 11.6 M** | 705; 25 |

In A, three guests lost 3 to 5 vCPUs to other tenants, and then sent 20 to 45 MB/s. `slow_delay_ms` was 53, barely above the echo's p99, and cards were failed over as slow seven times. I blamed the guests and that setting,
and gave B and C 200. C saturated too, with three such failovers. Most of its refusals of connections came at the end, when the failovers had left too little of `--capacity 240M`.

**The limit is bytes.** In B and C the median host sent 138 and 143 MB/s, while its two service cards were 44% and 65% busy and its interface card 40%. I had expected 23 bytes per packet, as with small tables. The rest, estimated from the two runs:

| Part | Cost | Of a host in B; in C, MB/s |
|---|---|---|
| Packets | 23 bytes each | 81; 27 |
| New connections: their packets with keys, and writes of 48 to 96 bytes | About 550 bytes each. Opening alone took about 440 | 13; 86 |
| Connections that idle for 10 to 15 s get a write, and their next packet another | About 100 bytes each time | About 40 |

The last part grows as the rate falls: at T11's rate a cold connection has a packet every 2.5 s, and in B every 11 s. So a load that starts on idle connections first costs several times its steady bandwidth.
By extrapolation, a host needs 360 + 105 MB/s for its 64th of T11, or 3.7 Gbit/s. That is three times what these tunnels carry under load, and 15% of a 25 Gbit/s port. CPU time would be the next limit: B's cards were busy for
360 ns per packet, copies for load shifts included, or 5.6 cores at T11's rate before relays and clients. Fewer writes per packet would lower that, but 8 cores are probably too few.

An MTU of 60,000 cut the sends from 18,000 to 3,800 a second and gained no bandwidth, in plain UDP either. Three service cards, or embedded steering, gave 22 to 38 M packets/s with small tables where 2 + 1 cards gave 31 to 45.
One guest lost five vCPUs in all those runs, so they rank nothing.

## Events on eight hosts

B's guests and settings, with each host at 70% of its rate in B: 19.7 M packets/s in all, and 33 M copies per host. The counts are those of the five hosts that remained.

| Time, s | Event | Saved packets that failed on healthy hosts | Worst delay, ms | Two copies again, s |
|---|---|---|---|---|
| 2 | The load starts on idle connections. A guest that loses 3 to 5 vCPUs is failed over as slow | **176,190**, and up to 229,000 on a host that was lost later | 16,453, behind the schedule | 40 |
| 20 | A card is added, on that guest. It had no time of its own, because repairs overlapped it | 0 | | |
| 43, 176 | Two more guests are failed over without an injected fault | 0 | 2,175 in the second | 132; 25 |
| 213 | A host loses power | 0 | 1,287 | **54** |
| 276 | A failure domain of two hosts loses power | 0 | 1,326 | **29** |
| 321 | A host is delayed by 100 ms, and failed over after 1.7 s. Later it is capped at 200 Mbit/s | 0. Its own client had 259,000 | 1,894 | 41 |

The injected faults refused at most 3,400 new connections in all on a host. **The repair misses its 10 s.** A host's 33 M copies are about 2.3 GB, or 330 MB for each survivor: 10 s would take 33 MB/s beside the load, and the slowest two survivors sent only 76 to 100 in all.
Every repair ended with a long tail at about the pacer's minimum rate. In A one took 198 s. A higher minimum would take the bandwidth from packets on exactly those hosts, and was not tried.

**The failover of a slow card does more harm than good at this size.** It discards 16 M copies, and the card returns after 5 s to be refilled over its slow link. In B nothing was failed over, eight load shifts moved a third of the slowest guest's partitions away, and no packet failed.

## The question for 64 hosts

Eight hosts have shown that 64 cannot carry T11's rates on this network. They leave two questions, both of which need a billion records:

1. Does a cluster open, keep and find 1 G connections, with 15,000 records in each partition, where eight hosts had 2,000?
2. A host's repair is spread over 63 survivors in place of 7, and a domain is an eighth of the cluster in place of a quarter. Does either end within 10 s, and does a saved packet fail?

The memory of 16 hosts would hold them. But keepalives and their writes take about 50 MB/s for each 15.6 M connections, so 32 hosts would have no bandwidth left for a repair, and 64 is the smallest size. The run has eight domains, and `slow_delay_ms=1000`.

## A billion connections on 64 hosts

The build is 40c94161, with `--capacity 1920M`, `suspicion_timeout_ms=400` and `max_hold_ms=3600`. Plain UDP carried 165 MB/s on the median host, and 6 on the slowest. Each part ran once.
**No verdict of 56 G was wrong and no connection was lost, but T11's rates and T12 are missed, and packets failed throughout. So none of these rates counts as a result.**

| Measure | Result | Target |
|---|---|---|
| Connections | 999.7 M opened in 120 s; 1.05 G records in 320 GB. The final probe found all 997.9 M that had had no failed packet | 1 G |
| Packets/s, with `--window 64k`, for 40 s after 70 s of warm-up | **153 M**, at 52 bytes each; 50 to 209 M in single seconds | 1 G |
| New connections/s | **1.0 M** in that load, which asked for no more; 8.3 M while they only opened | 12 M |
| Of 22.8 G packets: timeouts; saved packets refused; connections refused | **6.3 M; 1.3 M; 0.18 M**, together 0.034% | 0 |
| The median host's p99; the echo's | 141 ms; 36 ms | |
| Suspicions | Five cards, each for overdue links. Two copies were back after 10 to 22 s | |

The median host sent 126 MB/s, 77% of plain UDP, with its two service cards 35% busy and its interface card 40%. So the limit is again the bandwidth. A host carried 68% of its rate in B, because a packet took 52 bytes in place of 38.

The events ran on a new table of the same size, at 107 M packets/s. The counts are those of the 54 hosts that had no injected fault.

| Time, s | Event | Timeouts | Refusals, mostly of saved packets | Two copies again, s |
|---|---|---|---|---|
| 0–82 | No injected fault. The load starts on idle connections, and three cards are suspected | 24.3 M | 3.8 M | 21 to 27 |
| 82–140 | A card is added, and has its share after 45 s. Two others are suspected | 0.69 M | 0.33 M | 5 to 6 |
| 140–170 | No injected fault. One card is suspected | 0.40 M | 0.13 M | 19 |
| 170–219 | A host loses power. Failed over within about 1 s | 0.45 M | 0.05 M | **39** |
| 219–265 | A domain of eight hosts, with a controller, loses power. Failed over within about 2 s | 4.2 M | 1.5 M | **34** |
| 265–290 | A host is delayed by 100 ms for 12 s, and not failed over. Another card is suspected | 2.0 M | 0.43 M | 45 |
| 290–320 | That host is capped at 200 Mbit/s for 12 s, and failed over only 2 s after the cap ended | 9.9 M | 8.6 M | 24 |

- The intervals without a fault failed packets too, so the table does not isolate any event's cost. After the host's loss, the first 20 s had only 15,000 failures. Most of that row's came in the 10 s before the domain's loss.
- A card of another domain was suspected in the second in which the domain failed, and rejoined after 2 s. The two faults together lost nothing.
- **63 survivors repaired a host no faster than they repaired eight hosts.** 92% of its partitions had two copies within 10 s, and the last 2% took half of the time. So the slowest links set the duration, and not the volume.
- In most episodes, every host's worst delay grew within seconds to `max_hold_ms`, while the echo's stayed under 220 ms. That fits a backlog in front of one slow card or one slow pair of hosts. It was not traced.
- **`slow_delay_ms=1000` was probably a mistake.** It avoided the failovers that harmed eight hosts, but left such backlogs in place: the capped host stayed for 14 s, where 200 ms had removed a delayed one in 1.7 s. No value between was tried.
- A card's longest pause of a move was 66 ms on the median card, and 2.7 s on the worst. In the first run the worst was 3.8 s. One machine has 7 ms. A partition's 16,000 idle ages cross one link while its packets wait, so the bound of 50 ms does not hold on this network.

By extrapolation, a real network would remove the first limit: T11 needs about 3.7 Gbit/s per host, and a host's repair in 10 s under 4 MB/s more from each survivor. Hosts of their own would also remove the slow guests.
It would not remove the cards' CPU time, which at these runs' cost per packet needs more than 8 cores per host. Neither was measured.

# Scale-out

[docs/deployment.md](../docs/deployment.md) has the hardware, the method and the final figures. A
figure here is one run unless it is a range. Runs that were compared in parallel used different
guests, which differ by up to a factor of two. The code changed between the series: the 4 to 32 host
rows precede the mass join fixes, and only the 48 + 12 card rows follow the repair storm fixes.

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

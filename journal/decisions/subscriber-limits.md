# Limits for each subscriber

The last section, on cached counts, supersedes the ten lookups a second and the ceiling of 400,000 connections.

## The problem

A mobile operator's ruleset limits each subscriber's connections (`ct count`) and their rate (`limit rate`), and did not load.
A subscriber's connections hash to all cards, so no card sees its total. The requirements were:

- No packet waits, and established packets cost nothing more.
- A subscriber that has been below its limit for 300 ms is never denied.
- With 48 cards, the excess is at most 10% plus 200 ms of the subscriber's rate for counts from 500, and 20% over 10 s for rates from 100 a second.
- 10 M subscribers, bounded memory, and first packets at most 15% dearer.

## What Linux does

Read in `nf_conncount.c`, `nft_connlimit.c`, `nft_limit.c` and `nft_dynset.c`:

| Question | Linux | Here |
|---|---|---|
| Which connections count | Those whose packet passed the rule, the present one included. It keeps their tuples and looks them up again, and omits those that are gone, in `TIME_WAIT` or in `CLOSE` | The same method. The count is derived from the records, so it includes those of an earlier policy, which Linux forgets at a load |
| A further `new` packet of a counted connection | Is compared with the count again | Never denied: the count can exceed the limit here, which would hit saved connections |
| The burst | The bucket holds `burst` packets, by default 5, and starts full. Early versions held `rate + burst`. A denied packet takes no token | The same |
| A full set | The rule does not match, so nothing is limited. A set without `size` has 65,535 elements | Only tracked subscribers take room. Beyond that, the same, with a counter |

## Counts: options

Only the last was built. The figures of the others are estimates for 48 cards and 150 M connections: 3.1 M owned records and about 2.7 M subscribers on each card.

| Option | Why not |
|---|---|
| Divide the limit among the cards | Denies far too early: a simulation gave a median first denial at 1,443 for a limit of 2,000 |
| Sum count-min sketches | They overestimate, and a denial needs a lower bound. 10% of 500 is one connection for each card, so the sketch would have to be exact |
| An exact counter for each subscriber and card, decremented when a record ends | Each close needs a decryption, a policy evaluation and a cache miss. Each move, load and tuple reuse must mirror the increment, and a record has no free bit to say that it was counted. One missed decrement locks a subscriber out for good. An expired record counts until the sweep, up to 10 s |
| Lists only for subscribers near the limit, filled by a scan | A subscriber with 900 old connections that opens 2,000 at once is 900 over until the scan ends. A scan within 200 ms would take a fifth of each core |
| Hash chains of all connections | One more random line for each first packet, and two for each removal |
| **A sharded log of all connections, and lists for those near the limit** | Chosen |

Each first packet appends 8 bytes to one of 256 shards, and increments a counter that a few subscribers share. When that reaches the card's share of the limit, the card reads the shard once, and keeps the subscriber's flows in a list.
If the total reaches the limit, some card has reached its share. A count looks up each listed flow, as Linux does. The index may hold any stale or foreign entry without harm, so closes, expiry, moves and loads need no hook.
A scan appends the live records again, without evaluating the policy, once for each half record limit of new connections, and the log then drops what precedes it.

The price is the lookups: ten a second for each connection of a subscriber that sits at its limit.

After a poll, each card may add its share of the headroom before it alerts again. Without that, every connection of a subscriber above about 70% of its limit would cause a poll.

## Rates: options

| Option | Why not |
|---|---|
| A share of the bucket on each card | 100 a second with a burst of 5 is a tenth of a token on each card |
| Block and unblock | At 10,000 offered a second, each 5 ms of unblocking passes half a second's tokens |
| Hand out tokens | Five tokens a round for 48 cards: most would be on a card that gets no packet |
| **An admission probability, corrected by feedback** | Chosen. |

Repaying an excess conflicts with never denying a subscriber that is below its limit. So the aggregator has two buckets: a lower bound on Linux's, which says whether it may deny, and one of the admitted packets, which may go 10 s into debt and says how many.
Packets count with the time at which their interface card sent them, and re-sent ones do not count. Otherwise a pause of 50 ms would look like a burst that exceeds the default of 5.
Each card also applies the whole limit to its own packets, which needs no message and is exact for a single flow.

## Pulses

A directive ended 250 ms after the last excess, so each later pulse was a new flood, limited only by each card's own bucket. With real processes, 100 a second, a burst of 300 and a pulse every 0.4 s, 4 cards accepted 4,876 packets in 10 s, and 8 cards 8,549. The bound is 1,500.

The bound and "never denied after 300 ms below the limit" cannot both hold here. A pulse can be over before a message returns, and a card that gets ten packets cannot know whether the others got none or ten each.
So the second promise now excludes a subscriber with a debt of more than half a second of its rate. The directive's headroom carries the debt, and no message grew.

- A card admits its share of the tokens, up to a debt of one second. It does so until 10 s after the repayment, and each limiting directive renews that.
- A packet also passes if the card has admitted none for half a token's time, so a subscriber that slows down to an even rate loses nothing.
- That admits one packet of each pulse on each card, which is 170 a second for 48 cards and pulses 280 ms apart. So after a repeated excess the aggregator denies everything until the debt is one second.

The most packets in 10 s after the first pulse, in the simulator, at 100 a second with a burst of 300:

| Pulse interval | 0.2 s | 0.28 s | 0.4 s | 1 s | 2.5 s | 5 s |
|---|---|---|---|---|---|---|
| 4 cards, before | 1,156 | 5,981 | 5,696 | 5,230 | 2,115 | 1,399 |
| 4 cards, after | 1,064 | 1,065 | 1,012 | 1,062 | 1,052 | 873 |
| 48 cards, before | 1,127 | 15,000 | 12,797 | 5,441 | 3,668 | 1,425 |
| 48 cards, after | 1,092 | 1,056 | 1,056 | 1,074 | 1,052 | 856 |

With real processes and 4 cards, pulses 0.4, 1 and 2 s apart now gave 1,364, 1,302 and 1,203, the first pulse included.

Three versions failed:

| Version | Result |
|---|---|
| Any directive without a debt ends the enforcement | The first round of a pulse can precede the debt. Pulses 5 s apart reached 1,716 |
| A packet passes if the card's own bucket is full | That bucket uses send times, which were up to 150 ms early after 5 s without traffic. Up to 1,593 |
| A packet passes after a whole token's time | Of 200 even packets at 90 a second, one or two were denied in three of six seeds |

Only tracked subscribers run the new code, whose cost was not timed. They stay tracked for up to 20 s after a flood. A new aggregator does not learn the debt.

## Results in the simulator

48 cards, 1 ms between hosts, Poisson arrivals (`count_limit_test.cpp`, `rate_limit_test.cpp`). The most open connections:

| Limit | At 100 a second | 2,000 | 50,000 |
|---|---|---|---|
| 10 | 10 | 14 | 164 |
| 100 | 100 | 107 | 217 |
| 500 | 500 | 509 | 606 |
| 2,000 | 2,000 | 2,021 | 2,343 |

Packets accepted in about 11 s, and in brackets by a single bucket:

| Rate, burst | Offered 0.9 times, evenly | 1.3 times | Twice | 3,000 a second |
|---|---|---|---|---|
| 100, 300 | 990 (990) | 1,430 (1,396) | 1,350 (1,388) | 1,402 (1,407) |
| 100, 5 | 990 (990) | 1,101 (1,083) | 1,056 (1,104) | 1,099 (1,098) |
| 500, 5 | 4,950 (4,950) | 5,183 (5,392) | 5,447 (5,535) | 5,473 (5,511) |

Through 24 runs with a crash, pause, cut, addition, removal or load on 3 to 6 cards, a limit of 500 at 300 a second reached at most 504. The suspicion timeout was 50 ms.
A silent card's connections are not counted from 250 ms after its last report, so with a much longer timeout a subscriber can gain that card's share.

A wrong guess: a rate of 10 a minute was expected to stay within one packet for each card. Three of 24 seeds exceeded that, because a card tracked a subscriber only from its third packet. Tracking from the first would track
everyone. A card now does so only while its table is less than a quarter full, which took that test from 35 accepted packets to 24, as in a single bucket.

## Against the kernel

The same paced packets went through Linux and through 8 service cards, both under the operator's unchanged file, on a loaded machine. `test_subscriber_limits.py` repeats this with a small policy.

| Traffic | Limit | Offered | Linux accepted | Flowring |
|---|---|---|---|---|
| SYNs of an IPv4 address, 90 a second | Count 2,000 | 2,339 | 2,000 | 2,001 |
| The same from a /64 | Count 2,000 | 2,339 | 2,000 | 2,000 |
| UDP flows, 150 a second | 100, burst 300 | 1,464 | 1,298 | 1,295 |
| UDP flows of a /64, 1,000 a second | The same | 10,007 | 1,299 | 1,293 |
| One unreplied flow, 500 packets a second | The same | 5,078 | 1,299 | 1,234 |
| SYNs to a server, 600 a second | 200, burst 5 | 5,931 | 2,004 | 1,941 |
| The same, evenly at 100 a second | The same | 1,000 | 1,000 | 1,000 |
| Pings of 200 hosts, 400 a second | Plain 100 | 3,940 | 1,004 | 997 |

## Cost

`service_card_benchmark --profile first-packets --connections 0 --packet-rate 6e6 --duration 0.76 --interval 0.25 --policy FILE` times the owner and the replica. The machine was shared and saturated.
The operator's file had matches of addresses in place of its map of devices. Each first packet reaches one count and one rate. These are the last two intervals of three alternating runs, in ns per packet:

| Policy and version | Runs | The default policy beside it |
|---|---|---|
| The file without its limits | 345, 351; 331, 350; 387, 373 | 336, 354; 330, 345; 338, 349 |
| First version | 541, 581; 547, 562; 506, 534 | 338, 329; 343, 356; 341, 367 |
| Counters and cells in huge pages, entries staged in a batch, multiplications in place of AES, and no policy in the rebuild | 467, 492; 478, 480; 496, 493 | 323, 351; 352, 370; 370, 469 |
| Cells of 8 bytes in place of 12, so that none spans two lines | 425, 452; 455, 463; 468, 489 | 336, 354; 330, 345; 338, 349 |

The four changes of the third row were not timed singly. In the profile, the prefetches' page walks and the shards' ends were each about a fifth of the miss loop before, and 8% together after.

**The aim of 15% is missed: the limits cost about 110 ns, which is a third here, and 17% with devices (below).** Under callgrind they are 550 instructions, with no dominant part: 160 in the policy's steps, 90 to collect and hash the two keys, and the rest in the checks, the index and the cell.
At full size a write takes about 1 µs, most of it in cache misses, which would make the share about 11%. That is an extrapolation. A full table also adds one record of the rebuild for each first packet, which this benchmark has only in part.

The unchanged file needs `--devices`, which makes every first packet dearer. Three alternating runs then gave:

| Profile | Without its limits and logs | The whole file |
|---|---|---|
| `first-packets` | 916, 918; 875, 846; 876, 873 | 1,006, 976; 979, 1,097; 1,100, 1,059: 17% more in the mean |
| `mobile`, second interval | 72, 69, 68 | 66, 67, 70 |

A policy without limits gains three predictable branches for each first packet, and two idle tasks for each duty cycle. Together with other changes of the same day, the default policy's first packet rose by 45 of 2,700 instructions. The steady path is unchanged.

With all IPv4 subscribers of the `mobile` profile over a count, the time per packet rose from 44–47 ns to 72–83. That is roughly 70 ns for each lookup, so the task's 30% of a core covers about 400,000 connections.

With 8.8 M connections, most of another subscriber each, the process had 110 MB more than under the default policy: 12.5 bytes for each connection.

## Cached counts

With 4 cards, 1,000 subscribers that each opened 50 answered UDP flows a second reached 655 to 809 under a limit of 500. That is 125,000 connections on each card, a third of the computed ceiling.
Each card had skipped about 50,000 polls, because the next one arrived before the count had started. So rounds lacked reports, and directives lapsed. The simulator shows the same with slow lookups: 1,134.

| Option | Why not |
|---|---|
| A larger CPU share, or rarer polls | The first gains a factor of three at most. The second breaks the promise of 300 ms |
| Report the previous count while the next one runs | It can be too high, for as long as the recount takes |
| A change counter for each partition | On a busy card, every partition changes within 100 ms |
| Recount a subscriber after any of its flows ends | A subscriber with steady churn is recounted at each poll |
| **Cache the result of each lookup** | Chosen |

The spare bits of a listed reference hold a flag and a deadline: the record's expiry, and at most 5 to 10 s. A write that can end the flow, or shorten its timeout, clears the flag.
A new term of its partition, a policy or a setting invalidates the result too. Nothing is cached where a record can end without a write of this card: before a release, during a merge, or without a replica.
Unlike a missed decrement of a counter, a missed invalidation lasts 10 s at most.

If nothing has changed, the card answers a poll at once. Otherwise the report waits for one sequential pass over the subscriber's list, and for the lookups of the flows that are new, changed or due.

The same traffic, in single runs on a shared and saturated machine:

| Subscribers, limit | Connections per card | Most connections | With a policy load | `limit_overflow_count` per card, without and with the load |
|---|---|---|---|---|
| 1,000, 500 | 125,000 | 502 | 505 | 0; 3,100 |
| 4,000, 500 | 500,000 | 501 | 524 | 5; 47,000 |
| 4,000, 2,000 | 2,000,000 | 2,015 | 2,122 | 3,000; 175,000 |

No subscriber was denied early. In the first row, a card's busy time fell from 3.6 s to 1.5 s. The counter now includes each report that misses its round, so it grows before a limit fails.

A load still makes the reports wait for a whole recount. The excess of 122 at 50 a second puts that at 1.2 s per million connections. By the same figure, the periodic lookups would fill the CPU share at about 6 M connections, which was not measured.

Under a policy with a count, each write gains a virtual call. While a subscriber is tracked, one that may end a flow also decrypts its key and hashes the subscriber. Neither was timed. Other policies and the steady path are unchanged.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Connection and rate limits

```nft
set connections { type ipv4_addr; flags dynamic; }
set rates { type ipv6_addr; flags dynamic, timeout; timeout 1m; }
...
ct state established accept
add @connections { ip saddr ct count over 2000 } drop
update @rates { ip6 saddr & ffff:ffff:ffff:ffff:: limit rate over 100/second burst 300 packets } drop
ct state related limit rate over 5000/second drop
```

A limit applies to the whole cluster. Its key, here called a subscriber, is a source or destination address or prefix. A plain `limit rate` has one bucket for all packets.
No established packet may reach a limit.

- **`ct count`** counts the connections whose first packet reaches it, until they expire or TCP is in `TIME_WAIT` or `CLOSE`.
  Unlike nftables, it includes those opened before the policy was loaded. It never denies a packet of a saved connection.
- **`limit rate`** is a token bucket of `burst` packets, by default 5. As in nftables, it also counts a flow's further packets until the first reply. Dropping one ends no connection.

The cards add their counts in the background, so no packet waits, and a subscriber can briefly exceed its limit.
One that has been below its limit for 300 ms is never denied, unless it has a rate debt (below).

| Limit | Excess with 48 cards | Simulated, with 1 ms between hosts |
|---|---|---|
| A count from 500 | At most 10%, plus 200 ms of the subscriber's rate | Limit 2,000: about 2,020 at 2,000 new connections a second, and 2,340 at 50,000 |
| A lower count | The same while few subscribers are tracked, and otherwise up to one more connection for each card | Limit 10: 10 at 100 a second, and 14 at 2,000 |
| A rate from 100 a second | At most 20% over 10 s, besides the burst | 100 a second, burst 5, and 3,000 offered: 1,004 in 10 s |
| A lower rate | About a second of the rate while few subscribers are tracked, and otherwise up to two packets for each card, in each burst | 10 a minute, 12 cards, and 20 a second offered: 24 in two minutes |

A sudden flood passes for about three round trips between the cards, and at most with the whole burst on each card. Its excess is a **debt** of up to 10 s of the rate.
The rate's bound excludes that first flood, and holds for later pulses. No card can tell the start of a pulse from a permitted burst, so a debt above half a second of the rate, and above 5 packets, has two effects:

- Each card admits only its share of the regained tokens, until 10 s after the debt is repaid and the subscriber was last limited. Evenly spaced packets within the rate still pass, but a burst or random arrivals can lose packets that nftables would pass.
- If the subscriber exceeds its rate again, all its packets are denied until the debt is down to one second of the rate, or 10 packets: for at most 9 s.

At 100 a second with a burst of 300, a flood of which 700 packets pass leaves a debt of 4 s, which the cards enforce for 14 s. A later pulse is a new flood, as is each pulse under a rate of 30 a minute or less.

While a failed card is not yet replaced, its connections are not counted. A load keeps the counts of sets that keep their name, and the buckets whose numbers stay the same.

A set's `size` and `timeout` have no effect. For each record of its limit, a service card takes at most 8 bytes for all limits, and 17 for each `ct count` that one connection can reach.
That is 57 bytes per connection of `--capacity` for the example. `up` requires this memory if it is given the policy; leave room for one that you load later.

The number of subscribers is unbounded, but a card tracks only those near a limit: one for every 128 records of its limit, and at least 4,096, for counts and again for rates.
Counts below ten times the number of cards bring many more that near. Beyond that bound, subscribers can exceed their limits, as with a full set in nftables, and the card's `limit_overflow_count` grows.

It also grows for each count that a card reports 40 ms late. Counts stayed within the table's bounds with 2 million connections of limited subscribers on each card, the most that was measured.
After a policy load or a change of a setting, a card looks all of those up again, as it does those of partitions that it takes over. That takes about 1.2 s per million,
and `ct count` can fail open meanwhile: with 2 million, a limit of 2,000 reached 2,122 at 50 new connections a second.

A count and a rate together cost a first packet 110 to 150 ns, and later packets nothing.
`status` shows the limited subscribers. `trace` and `conntrack load` apply no limit.

## As built in 0.4.0

### Alerts, polls and directives

A subscriber's connections are spread over all cards. While it stays within each card's share of a [limit](../../docs/policy.md#connection-and-rate-limits), no message is sent. Otherwise:

1. A card **alerts** the subscriber's aggregator, the owner of one of 64 fixed partitions.
2. The aggregator **polls** all reachable cards.
3. Each card **reports** its packets since its last report, or the subscriber's open connections. It looks up only those that are new or may have ended, and the others every 5 to 10 s. It omits the partitions whose term is later than the poll's ring version, so no connection counts twice.
4. The aggregator answers each report with a **directive**: the headroom, whose share a card may use before its next alert, and for how long which fraction of the packets passes.

Polls repeat every 100 ms, or 50 ms for a rate, while the subscriber is limited. A directive's duration counts from the card's own report, and ends 250 ms after the
subscriber was last over its limit, so no delay or pause extends it. A [rate debt](../../docs/policy.md#connection-and-rate-limits), sent as a negative headroom, lasts longer. Nothing is replicated: a card whose poll is overdue alerts the aggregator's successor.

A limit's decision is not reproducible. A re-sent packet with a result gets that verdict (rule 18), and takes no second token. One that would open a connection never takes a
position before other ingresses' writes, since a limit may have dropped it.

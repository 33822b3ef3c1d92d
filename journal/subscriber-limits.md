# Limits for each subscriber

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
A scan appends the live records again, once for each half record limit of new connections, and the log then drops what precedes it.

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

## Results in the simulator

48 cards, 1 ms between hosts, Poisson arrivals (`count_limit_test.cpp`, `rate_limit_test.cpp`). The most open connections:

| Limit | At 100 a second | 2,000 | 50,000 |
|---|---|---|---|
| 10 | 11 | 19 | 135 |
| 100 | 100 | 103 | 229 |
| 500 | 501 | 511 | 631 |
| 2,000 | 2,000 | 2,036 | 2,344 |

Packets accepted in about 11 s, and in brackets by a single bucket:

| Rate, burst | Offered 0.9 times, evenly | 1.3 times | Twice | 3,000 a second |
|---|---|---|---|---|
| 100, 300 | 990 (990) | 1,430 (1,370) | 1,405 (1,414) | 1,397 (1,402) |
| 100, 5 | 990 (990) | 1,073 (1,070) | 1,065 (1,089) | 1,109 (1,105) |
| 500, 5 | 4,950 (4,950) | 5,148 (5,320) | 5,496 (5,590) | 5,504 (5,524) |

Through 24 runs with a crash, pause, cut, addition, removal or load on 3 to 6 cards, a limit of 500 at 300 a second reached at most 504.

A wrong guess: a rate of 10 a minute was expected to stay within one packet for each card. Three of 24 seeds exceeded that, because a card tracks a subscriber only from its third packet. Tracking from the first would track everyone, so the stated bound is two.

# The speed of replicas, links, the sweep and table growth

## Problem

At full size, a saturated service card spent about 60% of its time on writes. This entry covers what follows the owner's decision.
Unless stated otherwise, figures are from `service_card_benchmark` on a shared Zen 3 guest, with the two builds alternating.

## The arena's gaps

While a small cluster opened its first connections, three `std::map` of the arena took a third of its time. Three cards have 87,000 tables each, every one grows about six times,
and each growth walked ten trees of some 16 uncached levels.

`GapIndex` finds neighbours in hash tables, and a fitting gap in one of 32 lists per doubling of the size. Only compaction needs the gaps in the order of their addresses.

| `--profile first-packets --connections 0 --packet-rate 2e6 --duration 3 --partitions 65536 --service-cards 3 --record-limit 8000000` | ns per first packet |
|---|---|
| Trees | 1,732, 1,648 |
| `GapIndex`, where compaction searches all gaps whenever an allocation has taken its own | 1,079, 1,053 |
| The same, but it first skips up to 256 blocks. The search fell from 4.7% of the samples to under 0.8% | 1,102, 1,158, with page faults on the same CPU |

The allocator is now a good fit instead of the best one. `MemoryLimitTest` holds with the same limits. With 16 cards a card has a fifth of the tables, and the trees took only 3% of the opening.

## The expiry sweep

The sweep examined every connection that had been idle for 10 s, in every pass, although a TCP connection with saved numbers needs nothing for 15 minutes. It also loaded
the remainders of all IPv6 slots. `SweepFilter` looks up the idle time of a record's next write by its state and flags, and only the candidates' remainders are loaded.

| ns per packet | Before | After |
|---|---|---|
| Mostly idle: `--connections 1000000 --packet-rate 2e4 --duration 50 --partitions 512 --record-limit 800000 --cycle-period 1000` | 2,830, 2,845 | 2,143, 2,160 |
| Samples of the sweep in those runs | 3,590, 3,670 | 2,080, 2,050 |
| Few idle connections: 2 M with `--packet-rate 1.3e6` | 79, 78 | 82, 78 |

Wrong guess: that halving the instructions per slot would shorten the scan. It takes 7 ns per line before and after, also with twice the prefetch distance, so memory limits it.
A time per group of slots would skip nothing, because each active TCP record must be checked 10 s after its last packet. An idle UDP record is still decrypted in each pass, because only its key tells it from DNS.

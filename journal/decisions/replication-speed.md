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

Deletions then took a fifth of the cards' time under `--profile short-tcp --connections 0 --packet-rate 2e6 --duration 36 --service-cards 4 --partitions 4096 --record-limit 5000000 --cycle-period 600`, for a seventh of the writes.
Each missed the cache for its write number. Each erasure missed for the remainder that it moves, which the filter's first version no longer loaded.

| | Samples of expiry per sample of the owners' packet work, two runs |
|---|---|
| The filter alone | 0.83, 0.75 |
| Prefetching the write number and two remainders of each candidate | 0.67, 0.62 |
| Also inlining a table's whole sweep, which computes each timeout once | 0.53, 0.57 |

## Messages between cards

With 16 cards, the links' functions had 15% of all samples, so small messages seemed to be the cost. [`experiments/link_variants.patch`](../experiments/link_variants.patch)
changes the variant every 125 ms within one run at full size, on an idle Zen 3 guest. Cells are M requests/s, with standard errors of about 2.1, 0.4 and 1.2. Brackets have the M stream messages/s.

| Variant | 16 + 14 embedded, while records expire | The same, `short-tcp` | Chassis |
|---|---|---|---|
| **Unchanged (kept):** four small messages per round trip, at most 100 us apart | 42.8 (2.00) | 15.3 | 53.9 (2.41) |
| Two, at most 400 us apart | 45.0 (1.63) | 15.4 | 54.6 |
| One per round trip | 43.2 (0.74) | 15.5 | 55.0 (1.24) |
| Duty cycles of at least 20 us | 43.9 (1.83) | 15.4 | 53.5 |
| Of at least 80 us | 43.3 (1.32) | 15.2 | 53.8 |
| That, and one message per round trip | 42.2 (0.57) | 14.4 | 51.5 |
| Ordinary stores for messages of up to 1 KB | 42.0 | 15.0 | 54.8 |
| `pause` in the idle loops | 42.1 | 14.9 | 51.2 |

**A wrong guess: no variant gains.** The samples came from the cards with spare time. On the two busiest cards of each period, all links together took under 5%, because a saturated card's
long cycles already make its messages large. For the same reason the fixed cost of a duty cycle was left alone.

## The replica

Of `apply_items`, 61% waited for the partition's third cache line, which its prefetch had stopped covering; [the partition's header](short-write-path.md) ended that. Another tenth
was a copy of a temporary `LoggedResult`, which waited for all earlier stores.

A temporary build then drew a variant for each duty cycle, and timed the handling of its messages ([`experiments/replica_prefetches.patch`](../experiments/replica_prefetches.patch) is the last set).
Four cards had 4 M to 23 M entries. Cells are the time per item relative to the previous loop, which prefetched the header, two buckets and the remainders of one item in 55 instructions.

| Variant | `first-packets` | `short-tcp` |
|---|---|---|
| **Headers while the addresses are computed, then slots and remainders in a loop of 7 instructions (kept)** | 0.97 | 0.93 |
| The same, with the headers in that short loop | 1.01 | 0.97 |
| Headers in one short loop with the views | 1.2 | 1.12 |
| Headers in a short loop at the end | 1.11 | 1.06 |
| No prefetch of the views | 1.06 | 1.07 |
| A load in place of the home bucket's prefetch | 1.17 | 1.24 |
| The second bucket only if the first is full | 1.00 | 1.02 |
| One line of remainders | 1.08 | 1.04 |
| `prefetchw`; `prefetcht1` | 1.01; 1.00 | 1.00; 1.00 |
| Groups of 16; of 64 | 0.99; 1.03 | 1.00; 1.03 |
| Against bursts of 32: bursts of 16, 8 and 1, up to 16 items ahead | 1.03, 1.04, 1.44 | 1.04, 1.08, 1.39 |
| Against the kept loop: no branch on the family, or on the time of a change | 1.01, 1.00 | 1.00, 1.01 |

Three sets of experiments were wasted on the wrong guess that short loops of slot prefetches lose. They all had the third row's loop too: without page walks to slow it down, a loop overflows the core's miss buffers, and
the excess prefetches are dropped.

The kept loop, the direct store of the result and a byte of flags in place of bit fields together took 9 to 10% off the replica's samples in `first-packets` and 7 to 8% in `short-tcp` (two pairs of runs each, relative
to the generator's samples), and 24 of its 330 instructions per item.

**At full size the loop gains less.** On the idle guest, 16 + 14 embedded changed the variant every 125 ms. In `short-tcp` an item took 270 cycles with the kept loop and 276 with the previous one. Groups of 16 and 64,
`prefetchw` and the conditional second bucket took 269 to 272. No variant changed the rate beyond its standard error, of 2.6% there and 1.3% in `mobile`.

Three further designs failed.

| Design | Result |
|---|---|
| Find the slots of 32 items in one loop and store them in a second, so that their dependent loads overlap | 0.99 of the time in both profiles. It would state rule 4 twice |
| Acknowledge on arrival, collect the items by partition, and apply them later, so that they share page walks ([`experiments/deferred_apply.cpp`](../experiments/deferred_apply.cpp), which has no protocol) | 46 to 63 ns per item at once; 77 to 105, 72 to 88 and 67 to 81 with buffers of 64 K, 256 K and 1 M items. The buffers cost more than the walks that they save |
| Prefetch a message's body not when it is read but just before its use, one message or one group ahead, or whole, or not at all | Six real cards on one CPU, with a variant drawn for each cycle: every mean is within 2% of the unchanged one, in `mobile` and in `short-tcp` |

## What separates the path from its roofline

An IPv6 creation needs three random lines in two pages of the replica. The experiment above does only that, in 47 ns. The replica takes about 107 ns on the same machine, in its quiet phases (260 cycles of the 2.45 GHz counter, with the headers of the requests).

| Part of the replica's time for a first packet | Share | What would remove it |
|---|---|---|
| Waiting for the page walks of the slot and the remainder, and for the view and the header | 57% | Huge pages on the host, whose page size a guest cannot see or choose. A remainder in its slot's page saves about a sixth of this part |
| Checking, probing, counting, storing and logging the result: about 210 instructions | 34% | A third of the instructions are spills around rare calls. Walks block retirement, so nothing here overlaps with them |
| Reading the message | 9% | Items under 72 bytes |

- **The replica is still 28 to 31% of a card that only writes**, about its share in 09ed483, which logs no results. On the busiest cards of `short-tcp` at full size it has 24%, with 110 ns per item.
- The sweep reads every slot of the owned tables in 10 s. That is 1.8% of a card at full size, and only fewer slots would lower it.
- **Opening was not brought near its limit.** A card touches the memory of its whole record limit once it holds 5% of it, and the kernel's clearing of those pages took 14 to 33% of three cards' CPUs, at up to 3.5 s per GiB on this host.
  New connections wait meanwhile. Planning the tables in stages was not built: rehashing a byte costs several times as much as clearing it on an idle host, and denser tables slow every lookup.
- The backfills during an opening are probably load shifts, since clearing pages makes a card look slow. That was not confirmed.

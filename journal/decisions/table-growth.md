# Table growth

Superseded in part by [Packets timed out while 150 M connections were opened](opening-timeouts.md), which replaces the limit of a fifth on small steps.

## Problem

T4 triples the record count, and ran at 0.34 M first packets/s per card core. Every table grew by
half whenever it reached a load factor of 0.62, so each record was rehashed about three times, and
each growth needed fresh memory. The host takes 4 s per GiB to back it, in pieces of 8 ms that stall
whichever core runs the prefaulting thread. The repeated growth also fragmented the arena by 15-18%,
which forced a load factor of 0.8 at the record limit.

## Design

- Below 5% of its record limit, a card's tables grow with their entries, so a small cluster stays small.
- From 5% on, each table has a planned size: its share of the limit at a load factor of 0.75, for the
  present mix of families. The share divides by the copies that the card's weight entitles it to, if it
  holds fewer, because a joining card would otherwise make its first tables several times too large.
- `TableResizer` moves tables to that size at 3 ns per byte, one large table per step, and only into
  memory that is already resident. It shrinks tables only while the card exceeds 1.5 slots per record of
  its limit, which follows a change of the mix or a takeover of partitions.
- A backfilled table gets a load factor of 0.52, so that a joining card faults in only what it needs.
  After partitions have moved, the resizer waits until the card has grown by an eighth.
- The plan ends below 1% of the limit.

## When a table must grow before its memory is resident

| Rule | Result |
|---|---|
| Take the planned size; new connections wait for the page faults | T4 0.34 to 0.65 M at half size, one run each. But a cold chassis opened only 0.7 M connections/s for 18 s, below the 2 M that it must carry. |
| Always take a small step | No stall. A fill that outruns the page faults fragments the arena: 48.3-50.0 bytes per IPv4 record, against the bound of 48. |
| Small steps up to a quarter of the planned size | 46.3 bytes, with memory never resident ahead |
| **Small steps up to a fifth** | 45.7 bytes. Twelve chassis-sized cards opened 37 M connections at 1.7-3.3 M/s throughout. |

The last rule can still hold new connections for page faults, but only on a card that passes 17% of
its limit before the resizer has finished. At 2 M connections/s, a chassis has 24 s for that.

## Gain

`bench/run.py T4 --connections 16M --capacity 112M` on another 32-core guest, alternating, with the plan
disabled and enabled. M first packets/s per card core. The host was short of CPUs in the first pair.

| | Without the plan | With the plan |
|---|---|---|
| After the resizing has finished | 0.18, 0.46, 0.47 | 0.49, 0.78, 0.79 |
| `--cold`: at once after opening | 0.10, 0.45, 0.45 | 0.27, 0.89, 0.68 |

The benchmark waits for the resizing by default, because it opens its first connections many times
faster than real traffic does. The later runs probably reused pages that the host had already backed,
which would explain why `--cold` was no slower there.

Wrong guess: that growth was nearly all of T4's gap. It was a factor of 1.7. In a profile taken
afterwards, no function of rehashing or page faulting was among the first 25.

## Costs

- A card at 5% of its limit occupies the memory of the whole limit. Before, it did so from about 30%.
- Scans read sparser tables. By the cost of 8.6 ns per line, a chassis card's expiry pass takes 85 ms
  in 10 s at any occupancy, and scanning one partition for a backfill 65 us. An occupancy bitmap would
  save up to 0.25 cores of the chassis, and cost about 0.16 for one more random line in each insert and
  erase. Those are estimates; it was not built. `visit_entries` builds a mask of 64 slots without
  branches instead.
- The arena returns no memory. After a takeover or a shift from IPv6 to IPv4, the resident size stays
  at its peak.

## The headroom beyond the highest allocation

A card kept 64 MiB resident ahead of its allocator, which is 3 GiB in the chassis, and no run had shown a need for that much. These are
three alternating runs of `T6-T7 --events 2 --roles service --failures crash --rate 55M`, on an Ice Lake guest.

| Headroom | GiB of all processes | Worst delay of an event, ms | Longest addition, s |
|---|---|---|---|
| 64 MiB | 54.2, 54.2, 54.2 | 26, 20, 30 | 2.03, 2.04, 2.04 |
| **16 MiB** | 52.0, 51.9, 51.9 | 19, 19, 25 | 1.96, 2.03, 1.96 |

Filling the tables took equally long. The lower delays are within the noise.

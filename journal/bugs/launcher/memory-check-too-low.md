# Cards took twice the memory that `up` checked for

Superseded in part by [One memory limit for both address families](../../decisions/memory-limit.md), which replaces the 135 bytes and the measured bound.

**Found by** an independent test of the core.

**Symptom.** `up` required 180 bytes per connection, and the manual planned for 192. Four cards took 261 with a constant mix of the families, and
up to 360 when IPv4 connections came before IPv6 ones.

**Cause.** The check left out the headroom and the room for a failover, although the tables are sized for the whole record limit. It also ignored
the gaps that shrinking IPv4 tables leave in the arena, which are too small for the growing IPv6 ones. `card add` checked for no tables at all.

**Fix.** `up`, `join` and `card add` require 135 bytes per record of each card's limit, and the default capacity uses the same figure. That is the
worst case below and the 8% reserve for a failover. It is a measurement, not a proven bound.

**The gaps.** A change of the mix took more than the documented quarter beyond 48 and 84 bytes per record: 111 instead of 91 with 30% IPv4 first.
Two fixes failed. The cells are the arena's bytes per record of a limit of 1 M in 4,096 partitions, from one run each.

| Design | 5% IPv4, then IPv6 | 10% | 40% | 10% IPv6, then IPv4 | A full table changes its family four times |
|---|---|---|---|---|---|
| **Unchanged** | 107 | 104 | 88 | 89 | 124 |
| Plan the free room for the mix of the latest growth | 93 | 120 | 93 | 121 | 122 |
| Resize both tables of a partition together | 101 | 98 | 86 | 80 | 127 |

Returning the gaps to the kernel was not built. Tables of this size are far smaller than a huge page, so it would split those, and move page faults to the polling thread.

**Fix of the gaps.** The resizer compacts the arena. While over 1/32 of it is in gaps and none has 1/64, it moves the table behind a gap to the gap's start, in the order of the addresses, so the gaps join.
That needs the owner of each block, so the arena has its own best-fit allocator instead of Boost's. The first column fell from 107 to 88.

Compacting only before the resizer's own allocations changed nothing, because inserts make most tables grow near the limit. On running cards, compaction at the resizer's 5% of a core made it worse (115 instead of 111):
the IPv4 tables shrank too late. With 40% while memory is wasted, the first case takes 88 bytes, against the bound of 91. A faster change of the mix, or retired copies, which are not moved, can still take more, so `up` keeps its check.

**Tests.** `SizingTest.memory_check_covers_the_tables_of_every_card_after_a_change_of_the_mix` and
`SizingTest.tables_of_the_default_capacity_fit_in_a_quarter_of_the_memory`. `change_of_the_mix_takes_at_most_a_quarter_more_memory` and `compaction_keeps_every_record_and_ends_beside_retired_copies`.

**Cost.** Up to 40% of a core while the mix changes. A host is refused a capacity that it could have held with a constant mix, above all with only IPv4. Hosts with under about 4 GB per service card get a lower default capacity.

**Small cards.** An independent test of the compaction measured three cards at `--capacity 2M`. They took 118 to 132 bytes per record of the limit, and 153 to 165 with one card down; at 8M, 91 and 115.
The check had no term for what does not grow with the limit: the spare slots of up to 131,072 small tables, the result log and the heap reserves.
The cells are the largest card's anonymous memory in MB, with 15% IPv4 and then IPv6 at 98% of the capacity, from one run each. All but the 2M case on three cards have device paths.

| Cards, capacity | 3, 15k | 3, 100k | 3, 300k | 3, 1M | 3, 2M | 4, 4M | 8, 2M |
|---|---|---|---|---|---|---|---|
| One card down | 45 | 90 | 148 | 278 | 405 | 445 | 143 |
| Old check | 18 | 32 | 63 | 171 | 325 | 428 | 105 |
| New check | 64 | 159 | 190 | 298 | 453 | 522 | 161 |

**Fix.** The check adds the full result log, the heap reserves, and up to 100 MB for a card's share of the partitions. It is still a measurement, not a proven bound
(`memory_check_covers_small_cards_after_a_failover`, `memory_check_covers_the_measured_cards`).

**Cost.** The default 4 + 2 cards need up to 0.5 GB more, 48 + 12 at `--capacity 350M` 114 GB instead of 109, and 1,000 cards 27 GB more. Small cards still exceed the manual's 48 and 84 bytes per record.

**Regression.** An independent test of that fix found that `up` refused its own default capacity with 700 MiB or less. The default is now halved until the check passes
(`memory_check_accepts_the_default_capacity_with_little_memory`, which failed without that). The default 4 + 2 cards need about 330 MB.

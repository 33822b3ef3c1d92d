# Cards took twice the memory that `up` checked for

**Found by** an independent test of the core.

**Symptom.** `up` required 180 bytes per connection, and the manual planned for 192. Four cards took 261 with a constant mix of the families, and
up to 360 when IPv4 connections came before IPv6 ones.

**Cause.** The check left out the headroom and the room for a failover, although the tables are sized for the whole record limit. It also ignored
the gaps that shrinking IPv4 tables leave in the arena, which are too small for the growing IPv6 ones. `card add` checked for no tables at all.

**Fix.** `up`, `join` and `card add` require 135 bytes per record of each card's limit, and the default capacity uses the same figure. That is the
worst case below and the 8% reserve for a failover. It is a measurement, not a proven bound.

**Still open.** A change of the mix can take more than the documented quarter beyond 48 and 84 bytes per record: 111 instead of 91 with 30% IPv4 first.
Two fixes were built and failed. The cells are the arena's bytes per record of a limit of 1 M in 4,096 partitions, from one run each.

| Design | 5% IPv4, then IPv6 | 10% | 40% | 10% IPv6, then IPv4 | A full table changes its family four times |
|---|---|---|---|---|---|
| **Unchanged** | 107 | 104 | 88 | 89 | 124 |
| Plan the free room for the mix of the latest growth | 93 | 120 | 93 | 121 | 122 |
| Resize both tables of a partition together | 101 | 98 | 86 | 80 | 127 |

Returning the gaps to the kernel was not built. Tables of this size are far smaller than a huge page, so it would split those, and move page faults to the polling thread.

**Tests.** `SizingTest.memory_check_covers_the_tables_of_every_card_after_a_change_of_the_mix` and
`SizingTest.tables_of_the_default_capacity_fit_in_a_quarter_of_the_memory`. `ArenaResizerTest.change_of_the_mix_takes_at_most_a_quarter_more_memory` is expected to fail.

**Cost.** A host is refused a capacity that it could have held with a constant mix, above all with only IPv4. Hosts with under about 4 GB per service card get a lower default capacity.

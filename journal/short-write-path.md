# A short path for writes

## Problem

At full size a saturated service card spent 60% of its time on the 3 to 9% of the packets that are writes. In `bench/service_card`, a write took twice as long
as in 09ed483, with only 1.3 times the instructions.

## One cache line of partition state

`Partition` had grown to five lines. A write used four on the owner and three on a replica, and `prefetch_partition()` still loaded three and two.
Now all that an ordinary write needs is in a `PartitionHeader` of exactly one line, which a `static_assert` checks. The headers are an array of their own:
the 8,192 copies of a card among 16 take 128 pages, where the partitions took 640.

- A table keeps its entry count in the header, and the view already has its slots.
- One counter per card says whether any table has device paths or marks.
- A first version had a flag for promoted partitions. It was always set, because the first assignment is a promotion too, and the load behind it took a tenth of all time.
  The card now keeps the time of its last promotion, and only an older record loads its partition.

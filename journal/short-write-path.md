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

## Segments without their key

A count of the requests that leave the steady path in `mobile`, with 50 packets per connection:

| Request | Share |
|---|---|
| The first data packets after a write, which find their record dirty and change nothing else | 31% |
| SYN-ACK, ACK, FIN, RST | 32% |
| SYN or first datagram | 16% |
| First reply of UDP, mostly DNS | 10% |
| A first IPv6 datagram without its remainder, and again with it | 3% and 3% |

**Dirty records.** The steady path cleared `kSteadyFlag` of each record that it rejected, so the general path had to decrypt the key and decide the packet to set it again.
A dirty record cannot be answered out of order anyway, so it now keeps the flag. Once its write is acknowledged, the steady path's own visitor answers the packet.

**State changes.** Three ways to a short path for TCP were considered, and only the last was built.

| Option | Judgement |
|---|---|
| Write the common transitions a second time | Two state machines would diverge |
| Instantiate `decide_packet()` for constant states and kinds | Needs a list of flag combinations, and leaves one unpredictable jump |
| **Memoize `decide_packet()`** | The state machine reads a record's flags and at most eight comparisons of numbers and times. `TransitionCache` maps those 40 bits to the new flags, and runs the real function on a miss |

The memo depends on no setting or policy, so it is never invalidated: the caller checks that the record cannot have expired and that one rule accepts all established packets.
The decider reports whether it has searched the policy or compared devices, and such a decision is not kept. The risk is a new comparison in the state machine that `classify_segment()` lacks,
so a test compares 2 million random segments, at all boundaries, with `decide_packet()`.

**First packets** keep three loops: decrypt, decide, apply. No decision is made from a slot that an earlier request may change, so the checks for stale decisions are gone,
and the general path runs one request at a time.

Instructions per packet, on the owner and the replica together, by the method of [write-path.md](write-path.md#where-the-instructions-go), without the growth of tables:

| After each change | `short-tcp` | `first-packets` |
|---|---|---|
| 09ed483 | 1,634 | 1,449 |
| The partition's header | 2,140 | 1,899 |
| `TransitionCache`, and dirty records that stay steady | 1,513 | 1,909 |
| `insert_record()` and `update_record()`, which know what a general write must test; results built in registers; no `StagedRequest` | 1,341 | 1,683 |
| A hit that is not steady is not decoded twice | 1,311 | 1,687 |

`mobile` fell from 337 to 275 instructions per packet, of which 138 are the steady lookup.

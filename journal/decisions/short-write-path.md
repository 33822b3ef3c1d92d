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
| The loops of first packets inlined. `gnu::flatten` on a template's definition had no effect, because a caller preceded it | 1,302 | 1,606 |

`mobile` fell from 337 to 275 instructions per packet, of which 138 are the steady lookup, and to 272 when other packets with a record, mostly first replies of UDP, got the short path with their key.
With 180 packets per cycle in place of 4,300 it fell from 560 to 507, and `misses` from 617 to 549.

## Prefetches, and what each line costs

Whole runs on the shared machine differed by 40%. So a temporary build drew a variant for each chunk of lookups, and timed all that follows the steady path, on the owner.
Cells are ns per request, for three cards on one CPU under `bench/run.py compare`. Equal code differed by about 3%.

| Prefetch of the header and the write number | `first-packets` | `short-tcp` |
|---|---|---|
| In a loop of their own | 205, 208, 215 | 181, 180, 191 |
| That, and again four requests ahead | 178, 182, 184 | 136, 143, 140 |
| Only four requests ahead | 177, 178, 177 | 144, 143, 150 |
| Between the decisions of first packets | 174, 182, 178 | 150, 139, 147 |
| **In the loop that sorts a group, with the slot** | 175, 177, 167 | 142, 134, 141 |

The first row was a wrong guess, and the first version of the short path had it: that T4 ran at 0.76 times 09ed483. A tight loop is right for the tables, whose prefetches wait for page walks.
These mostly hit the TLB, so the loop issued them faster than the core accepts them. The profile showed it as a quarter of a creation's time on the first load of the header.

| Further variant, at another time | `first-packets` | `short-tcp` | `mobile`, one thread | Kept |
|---|---|---|---|---|
| None | 171, 172, 175 | 87, 86, 89 | 145, 145, 138 | |
| Segments do not compare their remainder | 170, 172, 168 | 80, 83, 98 | 143, 140, 135 | No: at most 5%, for a documented check |
| No result log on the owner, which is incorrect | 159, 168, 164 | 77, 81, 84 | 145, 141, 137 | |
| No prefetch of the write number | 197, 195, 204 | 87, 93, 96 | 193, 179, 183 | No |
| Groups of 16 | 174, 172, 169 | 87, 84, 106 | 145, 145, 140 | No |
| Groups of 64 | 177, 177, 171 | 82, 83, 95 | 146, 140, 138 | No |
| No `prefetch_outputs()` | 168, 168, 168 | 90, 83, 86 | 144, 141, 137 | See below |
| Remainders again between the decisions | 168, 167, 167 | 90, 87, 88 | 148, 143, 137 | No |
| Remainders in the sorting loop | 167, 167, 175 | 87, 89, 98 | 145, 145, 139 | No |

| In one thread, `mobile` | 16 cards | 48 cards | Kept |
|---|---|---|---|
| None | 281, 251, 243 | 293, 407, 359 | |
| No prefetch of each replica's stream and queue, which had 1.2% of a card at full size | 280, 245, 240 | 299, 408, 358 | Yes: less code |
| That prefetch once for each peer | 281, 249, 242 | 300, 404, 356 | No |
| A group's hits before its misses | 271, 243, 236 | 288, 394, 342 | Not yet: see below |
| Prefetch the packet's number | 287, 255, 251 | 301, 410, 371 | No |

Running the hits first gains about 0.6% of a card. It also changes the order of writes, and so the course of every loaded simulation. `cards_that_get_half_of_a_cpu_are_not_suspected/2` then failed at its default seed.
That test failed 1 of 16 seeds before and 2 of 16 after, so the change waits until the failure detector has more margin.

**One append for the stream, the result and the waiting verdict was not built.** The row without a result log bounds its gain at 4 to 8% of the owner's write. The three have different lifetimes:
an item and a verdict are dropped after one round trip, so their buffers stay cached, and a result lives for two seconds. One log would write 100 bytes to memory for each write in place of 40, and the replica needs a log of results anyway.

## Result

`bench/run.py compare` on four CPUs of the shared machine, alternating, with the replica's changes of the same day:

| | 09ed483 | This version | Ratio of the medians |
|---|---|---|---|
| M first packets/s | 2.37, 2.96, 2.93, 2.89 | 2.70, 3.04, 3.24, 3.00 | 1.04 |
| M short TCP connections/s | 0.56, 0.45, 0.55, 0.64 | 0.57, 0.47, 0.74, 0.75 | 1.18 |
| T14, M packets/s. Its one worker is the limit, and the cards idle for over 40% of the time | 36.5, 30.1, 36.6, 37.4 | 29.5, 30.1, 30.8, 31.5 | 0.83 |

**The target of 1.6 times is missed.** At full size, before the prefetch was corrected, 16 + 14 carried 122, 141 and 136 M packets/s against 116, 119 and 126, and `short-tcp` 26.5, 28.3 and 29.2 M packets/s
against 30.2, 31 and 33. Two of those three runs of 16 + 14 refused connections, so they do not count. The header was not timed reliably by itself: it changes no instruction count by much, and two pairs of runs gave
391 and 393 ns per first packet against 630 and 583, but 428 and 563 against 492 and 543 for `short-tcp`.

## What separates a write from its roofline

A first packet takes about 330 ns on its two cards, against 60 to 170. The shares are of one profile.

| Part | Share | Instructions | Limit |
|---|---|---|---|
| Replica | 30% | 340 | Half of it waits for the page walks of the slot and the remainder |
| Owner: decrypt, decide, admit, insert and append | 23% | 590 | Flat. A write updates about 20 counters and cursors besides its data |
| Owner: decode and probe | 12% | 140 | The page walk of the slot |
| Owner: collect, sort and prefetch | 8% | 130 | The header, the write number and the remainder's page walk |
| Classifier and the admission's sketch | 10% | 130 without the sketch | Four tree searches; four AES blocks for each sampled connection |
| Links, sweeps and verdicts | 17% | 250 | |

- **Pages.** A creation touches 1.7 random pages of the tables on each card. Their prefetches block retirement, so no computation overlaps them. Those loops take about 30% of the time, or 100 ns: the roofline's own figure.
  Only a layout with the remainder in the slot's page would lower it, and that spreads the steady lookups over more pages.
- **Instructions.** The target needs 210 ns, which leaves 110 for the other 230. No line has over 2% of the owner's instructions. Counters that are updated once for each group, and a classifier that
  takes a whole group, might remove a quarter of them (an estimate), but would be a second version of each append.
- **The first IPv6 datagram** still waits for its remainder in a hash table and then takes the general path. It is 3% of the requests that leave the steady path in `mobile`, and about a sixth of their time.

## As built in 0.4.0

On the owner, a request takes the first of three paths that can answer it:

| Path | Requests | Reads |
|---|---|---|
| Steady | Data of an established connection whose last write is acknowledged | The slot |
| Short | Other TCP segments and datagrams, such as a SYN, FIN or first reply, on a partition with one complete replica | Also one cache line of the partition |
| General | All others, such as a re-sent packet, an expired record, or a partition that is being copied | The whole partition |

The short path decides a TCP segment with a record from a table of transitions, without decrypting its key. It needs the key if a rule can match established packets
before `ct state established accept`. For five minutes after a timeout changes, packets with a record take the general path instead.

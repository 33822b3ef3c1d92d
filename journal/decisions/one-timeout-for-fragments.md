# An incomplete datagram waits as long as any packet

## Problem

A cut that lasted between `fragment_timeout_ms` and `max_hold_ms` [lost a spread datagram](../bugs/fragments/fragment-timeout-runs-during-a-failure.md), while an unfragmented packet only waited.
The 16 [failing seeds](../bugs/resends/three-seeds-give-wrong-verdicts.md) were traced, and all have this cause: one fault, a timeout of 75 ms, and a fragment that a cut delays for longer.
In 15 a host is cut off for up to 110 ms. In 111010339 one card is isolated for 89 ms.

The setting had collected five exceptions: a formula in `up`, an allowance for etcd, a cap for a named `max_hold_ms`, a case in `join`, and a longer wait without a lease.

## Rule

A datagram expires seven eighths of `max_hold_ms` after its oldest request reached an interface card. The setting and all five exceptions are gone.
The last eighth lets `drop unknown` arrive before that card's own `timeout`. Up to 1/32 of `max_hold_ms` goes unreported, which leaves 94 ms by default.
The new wait is never shorter than a value that `up` chose.

| Option | Result |
|---|---|
| Promise less, as Linux does with `ipfrag_time` | Rejected: a saved connection would lose packets under one fault |
| Keep the setting as an upper limit | Rejected: existing stores have 500, and would keep the bug |
| Count from the arrival at the owner | The wait restarts in each move, so most moved orphans end in `timeout`, and a rebalance reports failed packets. It is the mutation `fragment_timeout_restart` |
| Count from the request's submission, which the owner already estimates | Not built. That age is an upper bound, which [once made 3 ms into 291 ms](fragment-reassembly.md#wrong-guesses), so a live datagram could be dropped |
| Send that wait in the column of extensions | Not built: the field is stale in a batch without the column, and clearing it is work for every request |
| **Count from the arrival at the interface card** | Chosen. That card measures it on its own clock. Only a delayed batch with a fragment request carries it, in 2 bytes a request |

## Wrong guesses

*Two more bytes in every delayed batch cost nothing.* On a congested link every batch is delayed, and `flood_on_closed_records_fails_no_write_of_a_saved_connection` failed one saved packet.

*An orphan's age concerns only the orphan.* A batch has the deadline of its oldest packet. In seed 122002947 `--embedded`, a failover sent orphans of 273 ms again, in one batch with
a saved connection's packet. A cut held the batch for 69 ms more, so it was late, the next batch overtook it, and that packet was refused. Before, this took a cut of half of `max_hold_ms`.
A delayed fragment request now shares no batch with a packet that is over 1/32 of `max_hold_ms` younger. `moved_orphan_does_not_shorten_the_deadline_of_a_saved_packet` fails without that.

## Costs

The machine was shared. The waits are for the default `max_hold_ms`, and grow with it.

| | Before | After |
|---|---|---|
| An orphan's wait, in which a reused identifier joins it (30 s in Linux) | 500 ms | 875 ms |
| `replay` of 50,000 orphans among 50,000 packets, three runs each. It submits 8,192 orphans at a time, and its output is in order | 3.8 to 3.9 s | 6.4 to 6.5 s |
| Orphans a second from which the oldest are `refused overload` instead of dropped, at a service card and at a client (computed) | 33,000 and 66,000 | 19,000 and 37,000 |
| Instructions of `service_card_benchmark --no-arena --connections 20000 --packet-rate 1000000 --duration 1 --partitions 256`, one run under callgrind | 1,307 M | 1,308 M |

Memory is bounded by counts, which are unchanged. The oldest datagram is evicted first, so a flood leaves a live one as much time as before.
The bridge does not order incomplete datagrams, so no frame waits behind an orphan. The steady path has no new work for a packet: the new code runs only for a delayed batch.

## The checker

- The excuse for a link's cut is gone, and an orphan must have waited for the new timeout.
- A valid datagram could have `new` or `established` at any time. A second model of UDP, with expiry, policy loads and losses, would repeat the linearizability check.
  So each valid datagram is now one operation in its flow's history. The mutation `fragment_verdict_reason` gives every accepted datagram `new`.

`datagram_survives_a_cut_that_delays_one_of_its_fragments` sweeps the cut's length up to 0.8 of `max_hold_ms`, and failed at 0.5 before.
The 16 seeds pass, which proves little, because their schedules change at the first orphan.

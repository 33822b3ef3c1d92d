# Re-sent packets without a sequencer

## Problem

A client kept only one class of a connection's packets in flight (`ConnectionSequencer`), so that a packet whose first attempt wrote nothing could be decided anew. That had three faults.

- It was not exact. A client cannot know which payloads write, so it had to let some overlap, and the owner guessed their position from its clock. [Three of 100,000 seeds failed](../bugs/resends/resent-packets-fail-three-seeds.md).
- Over 32 waiting control packets of one connection got a single attempt, so one failure timed out the RSTs of [a cancelled download](../bugs/bridge/cancelled-download-loses-frames.md).
- It hashed every packet in the client and passed it through a hash table, which [took most of the client's time](../bugs/client/client-throughput-fell.md).

## Decision

The owner's log of write results decides every re-sent packet, and the client does nothing. These are rules 17 and 18 of [the protocol](../../docs/protocol.md#clients).

| Rule | Why it is needed | Mutation |
|---|---|---|
| Previous record: a result holds the whole record that its packet found. A packet with a next write is decided on that record | Otherwise a read is decided after later packets of its ingress | `previous_record`, `resent_steady_packet` |
| An RST that finds a record is a write | Its verdict depends on acknowledgement numbers, which a later segment advances without a write | `ignored_reset_write` |
| Verdict order | Otherwise a later read can have its verdict, and the earlier packet is decided after it | `*_verdict_order`, `flushed_batch_order`, `batch_in_one_message` |
| Reverse assignment | A read may precede a write of another ingress. Without the search it times out under one failure | `concurrent_writes`, `reverse_assignment` |
| Refusal bit | A packet that never ran has no position, and the search would give it a record from before its submission | `refusal_bit`, `refusal_by_interface_card` |

**Argument.** Without a next write, no later verdict of the ingress has been delivered, so nothing orders the packet before the present. With a next write and without a refusal, the packet ran before
that write and only read. Its verdict then depends only on replicated state, which is one of the logged records. So the true positions of the held packets are one valid assignment. By induction
from the last packet, the search picks a position at or after the true one. It therefore finds one, keeps the order, and never picks a record from before the submission.

## Options

A model of one connection with reduced TCP states and one failure checked linearizability, the order of each ingress and the final record. With all rules it found no wrong verdict and no needless timeout in
117 million exhaustive and 50 million sampled runs. With three packets on each of two ingresses, in 3 million runs:

| Variant | Wrong | Needless timeouts |
|---|---|---|
| No results | 599,761 | 393,148 |
| No previous record | 292,664 | 0 |
| No verdict order | 68,313 | 0 |
| No search behind other ingresses' writes | 0 | 80,730 |
| Each packet searches alone, so nothing is held | 1,030 | 0 |
| No refusal bit | 1,978 | 0 |
| The sequencer, without its clock test | 4,631 | 0 |

Ignored RSTs without a write gave 26 wrong verdicts in 197,442 exhaustive runs of one ingress. A search that skipped only `established` records failed once in 20 million runs.
A cheaper filter in the client would be as inexact as the sequencer.

## What the model omits

| Finding | Resolution |
|---|---|
| A backfill appended older results behind newer ones, and dated them by their arrival | It replaces the copy's results, and carries their ages. So a chain is in the order of the writes |
| Expiry and policy sweeps delete without a result, so the record before them is not logged | The search stops there. A write that finds an expired record logs none as its predecessor |
| Two of 22,000 seeds gave a wrong verdict, because the last reachable card logged results in a second place, without the refusal bit. Two of 6,100 seeds of a prototype had failed similarly | The bit is set only in `make_result()`, from one `RecentRefusals` that sees every counted reply |
| Once the last reachable card made no writes, it logged no RST, but still advanced the numbers. One of 24,000 seeds then dropped a re-sent RST as stale, by a later segment of its ingress | That card logs the verdict or the refusal of an RST on its own copy. Refusing every RST would not help, since the second attempt would still be decided after that segment |
| A packet whose verdict needed a replaced policy counted as one that would change the record, so the search went on to a record from before its submission. One seed got `new` for `established` | It gets `timeout`. A packet that could open a connection also passes no change of the policy, since the old one may have denied it |
| A backfill's results precede its entries. If its sender died between them, the new owner answered a FIN from its result, and merged the record without that FIN | The results of an unfinished backfill are not used, and a merge discards them. Ignoring all results of an incomplete owner was simpler, but four scenarios then lost a verdict that was certain |
| The refusal of a SYN on a dirty record waited for a dead replica. The repair discarded it, and the second attempt timed out behind its next write (seed 86000906) | A refusal does not wait for the replica (`RefusalTest`) |
| The first batch of a link is always late, which would set the bit after every failover | It has no deadline and nothing overtakes it, so it is redirected instead |
| A late packet could be overtaken by a write whose reply a repair then discarded. Its next attempt was not marked as re-sent, and ran after that write. The sequencer had hidden this | The interface card marks it, or refuses it during a transfer (`LatePacketTest`) |
| A client that does not poll can send the next write later than `max_hold_ms` after a refusal | A packet of that age uses only the next write's own record |
| A control packet now has a next write too, so a policy load between its attempts would time it out | A result says whether its policy dropped every invalid packet. Lookups need no rule |
| The second step of an SCTP INIT ACK changes the record, and later packets would overtake it | It is one request, with its second tag in `Descriptor::reserved`. That field is read only for the new kind, and travels only in messages that need it. The second step of an ICMP error is stateless |
| A logged packet was allowed to mark its acknowledgement number as current again, for a merged record | Deleted, since a merge brings no results |

## Structures

- **Index.** Each ignored RST has a result, so a search of the partition's chain for each re-sent one would be quadratic. A partition's recent results are indexed by flow and packet number when it is first searched, and that index is freed after 500 ms. A write pays nothing for it.
- **Ring.** `std::deque` allocated and read its oldest entry on the write path. One ring of the maximum size is as fast as this one, but would in time occupy 14 MB or more in every card, also in 1,000 idle ones. So the ring consists of blocks of 1,024 results, and grows only while its oldest block is within the retention.
- **Waiting verdicts.** Inserting a reader's verdict into the sorted queue moves up to the whole queue, which is long while a replica is silent. Such verdicts go into a separate ordered map.
- **Result groups.** One id out of sequence used to split a batch's results into groups of one. A batch now stores the first id of each run. Joining all ids within a distance of 64 was rejected: the API promises that a group spans `submit` calls only if their ids are consecutive, and the bridge relies on that.

## Tests that changed

| Scenarios | Why |
|---|---|
| Four with two failures, such as `rule_6_resent_miss_overrides_its_first_attempt` | A [merge is a gap](../bugs/resends/resent-packets-fail-three-seeds.md), so they get `timeout` |
| Three that kept a packet in the client behind another, such as `packet_first_sent_after_a_polling_gap_survives_its_owners_crash` | No packet waits there any more. The packet is now rejected as late and queued again. That showed that a rejected attempt counted as the first one, whose result might be gone. It no longer does |

The simulator checks the order of verdicts, and 40% of its seeds send longer bursts on one ingress per client. Two of 40,000 seeds then gave a saved packet `timeout` under a single failure, both through the refusal bit.

- In one, an interface card had failed over 200 ms earlier. It counted the packets of the closed session as refused, although no later packet of theirs can run. It no longer does.
- In the other, as in one seed of the prototype, the table was full. That is the price of the bit. The checker ([since narrowed](permitted-timeouts-in-the-simulator.md)) permitted such a timeout if the ingress had a later packet of the flow that may write, and it saw a refusal on the wire since the submission, or shortly before if another ingress may have written meanwhile.

Under a flood the bit is always set. A failover then times out a read whose record another ingress closed or replaced just before the next write. A bit for each flow would avoid that, but costs a cache miss for each write, and a flood would fill its table.

Small random samples detect neither the omission of the RST's write nor that of the reverse assignment, and the simulator's batches are too small to be coalesced. `ResentReadTest`, `ResentDatagramTest` and `RequestPoolTest` cover them.
The first forms of three of those tests missed their mutations. One had no lease, so no packet took the steady path. One's last packet had the same verdict on a closed record. One's batches happened to fill a message exactly.

## Cost

The machine was shared, with a load average of about 110 on 32 cores. Old and new ran alternately.

| | Before | After |
|---|---|---|
| `packet_path_benchmark`, 48 cards, 2,048 packets: client, ns per packet | 49, 48, 32, 35, 39 | 4.0, 4.8, 4.0, 4.3, 3.8 |
| The same: interface card, requests | 33, 31, 23, 24, 25 | 23, 24, 24, 26, 22 |
| The same: interface card, replies | 6.5, 6.0, 4.0, 4.1, 5.6 | 4.5, 4.8, 4.8, 5.0, 4.5 |
| `service_card_benchmark --profile first-packets`, ns per packet | 747, 755, 703, 690 | 721, 637, 621, 617 |
| The same under callgrind: instructions in requests, stream items and released verdicts, for 1 M packets | 3,074 M | 3,003 to 3,017 M |
| `--profile mobile` under callgrind | 365.9 M | 366.6 M |

`packet_path_benchmark` had aborted, because its tuples had only 32 random bits, so colliding ones probably waited in the sequencer beyond the end of a round. With random addresses it runs in both versions.
The gain of the write path is that of the ring, less the 8 more bytes of each result; the two were not measured apart. A logged result takes 40 bytes, as before. Each ignored RST is a write, which a sender who knows
the tuple could already force by alternating SYN and ACK. Re-sent TCP data leaves the steady path. No cluster rate and no failover delay on real processes was measured.

Packet numbers still take 8 bytes per request. A base for each ingress and message with a 16-bit offset would take about 2, and is not built.

## As built in 0.4.0

### Rules 17 and 18

A client sends each packet at once, whatever else of its connection is in flight. Two rules make a second attempt act once and in order.

17. **Verdict order.** The verdicts of one ingress and flow reach the client in submission order, or in one message. So if a packet is re-sent, all later ones of its flow and ingress are too. An owner releases waiting verdicts in the order of the writes that they await, ahead of the replies to later batches. An interface card sends a session's verdicts in the order of their batches, and those of one batch in one message. `refused` and `timeout` have no order.
18. **Write result.** Every request carries its packet's 64-bit number, which is equal in all attempts and increases on each ingress. A packet's write carries that number, the verdict and the whole record that the packet found, and each copy logs them. An RST that finds a record is a write even if it is ignored, because its verdict depends on numbers that change without one; the last reachable card logs its result locally. A re-sent packet never takes the steady path. Its **next write** is the flow's first logged write by a later packet of its ingress.

| The log has | The re-sent packet |
|---|---|
| Its own result | Gets that verdict and changes nothing, whatever has happened to the record since |
| No result and no next write | Is decided anew. It did not run or only read, and no later verdict of its ingress has arrived |
| A next write | Changes nothing, and gets the verdict of the record that this write found. It gets `timeout` if it would have changed that record, or needs the rules of a replaced policy |
| A next write directly after writes of other ingresses | May have run before those. It is held until the second attempt of the next write. From the last held packet to the first, each then takes the latest logged record that it leaves unchanged, and that is not later than its successor's |
| A gap since its first attempt | Gets `timeout`, unless the missing writes cannot matter: for a lookup, unless it misses a TCP record; for a datagram whose record has not changed since; or for a TCP or SCTP payload that is `established` and changes no state, if its partition has had no order-dependent write since. The record of its next write must give the same verdict |

For example, a datagram reads its record, another client deletes that record, and a second datagram creates it again. Both verdicts are lost. The first datagram would have
changed what the second one found, so it takes the record before the deletion and is `established`. The second has its result, `new`.

That search assumes that the packet did run. So only the next write's own record is used if the log has a gap, if the packet has waited for `max_hold_ms`, or if the owner had
refused, timed out or rejected as late any packet within `max_hold_ms` before that write, or an interface card within twice that time.

A card keeps results for twice `max_hold_ms`, and at most one for twelve records of its limit, or 360,000 if that is more. A backfill brings those of the last `max_hold_ms`.
They count only once it has ended.
A merge brings none, so an incomplete owner has a gap, which lasts until the merge's end.

A payload's change of state is **order-dependent** if another payload directly before it could have been dropped, or have led to another state. Examples are a pickup, and a server's ACK that
precedes its SYN-ACK; the ACKs that end a handshake or follow a FIN are not. Each copy keeps the time of its partition's last one, which backfills and merges bring first. A copy that lacks it assumes a recent one.

An acknowledgement number advances without a write, so that of a re-sent segment can apply twice or early, like a duplicate on the wire. That takes another ingress, a refusal or a gap.
Only an RST reads that number. If one of another ingress has found it since the first attempt, the segment gets `timeout` where it would be dropped or act on the tuple's next connection.

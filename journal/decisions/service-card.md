# The service card's protocol state

Decisions made while turning rules 1-12 into code, and what went wrong.

## Dirty entries without a sequence number in the record

An IPv4 record has no room for the number of its last write. Clearing a dirty bit on each
acknowledgement would cost a second lookup per write. Instead a record has one dirty bit, and its
partition has the number of its last write. A packet that finds the bit waits for that number, and
clears the bit if it is already acknowledged. This can wait for an unrelated write, never too little.

## A backfill is one step, and the receiver asks for it

A cursor would have to survive backward-shift deletion and resizing. A partition of a full chassis
has 3,400-5,300 entries, so it enters the stream whole. The receiver requests partitions within a
window, because a joining card has 47 senders and only it knows whether its pages are resident. The
same request serves rule 10's merges.

## Leases on demand

Renewing every pair's lease every 5 ms is 900,000 messages a second in an idle chassis. The fast path
compares the clock with the renewal time instead of the expiry, so the first packet after that time
takes the slow path and sends the request. An idle card sends nothing; the first packet after a pause
waits one round trip.

## Failures found under load

- **Wrong verdicts on the last reachable card.** "Changes no state" was implemented as "answers, and
  forgets the change". It accepted a SYN-ACK, stayed in SYN_SENT, and dropped the ACK as invalid: 944
  wrong verdicts in one 10 s run. Handshake steps are now refused there. The simulator's oracle had
  allowed it, and was tightened.
- **Unbounded work kept a repair storm going.** With 4 cards, each holds 32,768 partitions. Retrying
  every held request after every merge message, and reporting every recovering partition every 50 ms,
  took longer than the suspicion timeout, so each repair caused the next: 0 packets/s, for good.
  Retries now advance 1,024 requests per cycle, and only partitions whose sources are all dead are
  reported. With an allocator change (aligned blocks; aligning on request was 15% of the profile), the
  same command ran at 50 M packets/s. The three changes were not measured apart.
- **Rule 9 wrote an entry for every packet** until the backfill. A five-bit stamp in the key's unused
  flag bits now limits that to once per entry. Its gain was lost in the noise of single failovers.

## As built in 0.4.0

[The protocol](../../docs/protocol.md) explains these rules with examples. This section has their edge cases.

### Terms

| Term | Meaning |
|---|---|
| partition | One of 65,536 equal segments of the ring. |
| cluster log | The entries that controllers commit to the metadata store. An entry's index is the **ring version**. An entry is published only after it is committed. |
| incarnation | One run of a card's process. A restarted card is a new, empty member. |
| copy | One card's entries (records and tombstones) of one partition, named by partition, incarnation and `created_version`. A card has at most one live copy of a partition, and any number of retired ones. |
| `covers_from` | A copy has every write committed since this ring version. It starts at `created_version`; the copy is **complete** when it is 0. |
| assignment | A partition's owner copy, up to two replica copies, its retired copies, at most one [backup](../../docs/protocol.md#backups), and its **term**: the ring version of its last transfer or repair. (A; B, C) means owner A with replicas B and C. |
| dirty | An entry that a replica has yet to acknowledge. |

### Rules 1 to 10

1. **Log.** Every process applies the log in order. Every message carries the ring version at which it was built. A receiver that is behind holds the message, and those after it on the same channel, until it has the missing entries. A card repeats a report to the controller until the log answers it.
2. **Lease.** An owner answers for a partition only while it holds a lease from each of the partition's replicas. The holder counts the duration from its request, the grantor from its reply. The owner reads the clock after it receives a batch. An owner whose packets keep queueing for longer than `lease_duration_ms`, or whose grants keep arriving too late, extends its leases to half of `max_stall_ms`, but at most to a quarter of `max_hold_ms`, and to half of what `suspicion_timeout_ms` leaves of it.
3. **New term.** When a repair retires the copy of the owner, or of the old owner of an open transfer, a card waits until the last lease that it granted to that card has expired. Until then it neither answers for the partition nor copies it out. Only the confirmed death of the lease holder ends the wait early.
4. **Write.** A create, state change or delete marks the entry dirty and goes, as a whole value, onto an ordered, acknowledged stream to each replica. After a link reset, the stream repeats what is unacknowledged. A delete leaves a tombstone, which only a complete copy drops, once it is clean. A closed record lasts longer than `max_hold_ms`. Expiry is a delete by an owner that may answer, once every replica has the record as [exact](../../docs/protocol.md#state-that-packets-change-without-a-write). A packet of an expired record waits for that. A record has expired once it has been idle for its timeout plus `max_hold_ms` on the owner's clock, for packets, listings and the sweep alike. A card discards writes to a copy that is gone, and writes of an older term, except those of the previous term during a transfer.
5. **Output commit.** The verdict of a packet that wrote or found a dirty entry waits until every replica has acknowledged the entry or has been removed. No timeout releases it. A repair redirects the waiting packets.
6. **Miss.** Only a complete owner may call a connection unknown, or create a record where it has no entry. It refuses instead of dropping a packet without a record, except a SYN or an INIT, if it may be older than `max_hold_ms`. A re-sent packet that finds and creates nothing writes a tombstone, which overrides what an earlier attempt left in a retired copy.
7. **Backfill.** A complete owner sends its entries to an incomplete replica in the same stream as its writes, then an end marker. It reports the acknowledged marker with the copy's name.
8. **Transfer.** The old owner stops taking packets, waits until its streams are acknowledged, releases the waiting verdicts, and sends the new owner the records that packets have changed since its backfill, then a release for the term. The new owner holds packets until then, and reports that it is active. A repair ends both waits.
9. **Repair.** After a repair, every entry counts as dirty until the new replica has it; a packet that finds one sends it ahead of the backfill. The exception is a **steady** record, one of an established connection that the packet leaves unchanged, if no retired copy can contradict the record: this card was already its owner and a replica had acknowledged it, or the owner's copy is complete and the retired copies are the previous owner's alone, or all dead. A re-sent packet other than data never has that exception. A complete owner admits new connections at once. If the owner changed, it allows for [lost packets](../../docs/protocol.md#state-that-packets-change-without-a-write), and again when the wait of rule 3 ends. It answers nothing in the repair's own millisecond, which tells its own packets from those.
10. **Recovery.** An incomplete owner answers the packets whose entry it has, and holds the others. Its **sources** are the unmerged retired copies with `retired_version >= covers_from`. It asks all of them at once. A merge inserts, as dirty, each entry that the owner lacks, and lowers `covers_from` to the source's. A card gives out a retired copy only after it has applied the requester's ring version.

### State that packets change without a write

Most packets only restart the idle timer and advance a TCP acknowledgement number. Every entry in a stream carries both, so a transfer keeps them exactly. The owner also writes a record:

| When | Effect |
|---|---|
| An acknowledgement number enters another 512 MiB range | A replica's number is a lower bound that has not wrapped around |
| The expiry sweep finds a TCP connection idle for 10 s | Its numbers are marked **saved**, as they are by the write that ends a handshake. A record that is not established, or lacks a current number, is marked exact instead |
| A saved number advances | The mark is cleared before the packet's verdict |
| The sweep finds a record idle for 1/8 of its timeout, or with a timer that a failover restarted | The record is marked **exact** |

Unconfirmed, closed and DNS records are marked exact by the write that changes their state. A packet that restarts the timer of an exact record is a write, which clears the mark.

A repair that changes the owner, and a merge, leave exact records as they are. Every other record may have had a packet that only the failed owner saw. Its timer restarts, so it may expire late but never early, and unless they are saved, its acknowledgement numbers count as [lower bounds](../../docs/connections.md#resets), and verify no RST for 120 s. A rollback treats all records that way, and clears both marks.

An owner whose copy is retired also clears the marks that its successor has not acknowledged. Its other unacknowledged writes come from packets without a verdict. Such a packet is re-sent, and its write then overrides the retired copy, or it times out. So a merge contradicts no verdict that the successor gave without a write, although it can bring the effect of a packet that timed out.

An entry also says whether its record is steady, on which [sides](../../docs/policy.md#source-validation) if only on some, and names the policy that permits it, so a new owner answers it at the usual cost. After a repair it first applies rule 9 to each record, at its next packet or in the background. A merged entry is never steady.

### Rules 11 to 16

An [embedded card](../../docs/client.md#embedded-steering) follows the same rules, as one of its client's sessions. Its packets do not age while the application does not poll.

11. An interface card keeps each request until its verdict arrives. Each attempt has its own id and says whether it is re-sent. Replies to earlier attempts are ignored.
12. A service card redirects a request for a partition that it does not own, or with a ring version older than the partition's term. It never forwards a request.
13. After a transfer, the interface card waits for the old owner's outstanding replies, then sends the redirected and the newer packets in arrival order. It keeps waiting after the old owner's copy is removed, because log entries can overtake replies. It re-sends only after a repair, a link reset, or the suspicion, death or removal of an old owner that has no copy left. Rules 17 and 18 make the second attempt harmless.
14. `refused` means that the packet had no effect. A packet that was sent and has no verdict after `max_hold_ms` gets `timeout`, because its effect is indeterminate; so does a re-sent packet that cannot be admitted. Neither is accepted or reported as unknown. A batch that misses its deadline is sent again, or refused if a later batch has overtaken it.
15. **Fence.** A client that abandons a session with packets pending sends a fence for it ahead of all its later packets. Interface cards pass it on ahead of their requests, and service cards ahead of their streams, for four times `max_hold_ms`. They then remember it for a minute, so that a late copy is not passed on again. A service card that has a fence redirects all requests of the fenced interface card, held ones included, and tells it why, until that card confirms that it has discarded the session's packets. A re-sent packet is a write unless every replica has acknowledged one since the last fence, so a later owner has the fence too. Thus no attempt acts after its packet is accepted or dropped, while its partition has two copies ([promise 2](../../docs/guarantees.md#2-a-connection-has-one-record-and-its-verdict-is-stable)).
16. **Short request.** A data packet travels as its [flow id](../../docs/architecture.md#flow-ids). If an IPv6 id has no entry, the owner holds the request and asks its interface card for the key's remainder. Any message that brings the key first runs all held requests of that id, in arrival order. So a connection's packets keep their order, and a silent interface card delays only its own. A request that has no key after `max_hold_ms` is treated as a late batch (rule 14), and so are that card's later requests of the id.

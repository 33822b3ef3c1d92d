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

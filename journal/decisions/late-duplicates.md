# Late duplicates of a handshake

## Problem

One chassis run without any injected fault ended with 1,853 timeouts and 3 lost connections of 150 M. Its log was not
kept. The cards had stalled often while they filled (`failover-stalls.md`).

1. A client abandons a stalled interface card, and sends a SYN again through another.
2. The same happens to the SYN-ACK, at a second card. The ACK establishes the connection.
3. Both cards resume, and forward the first attempts, which they had admitted before they stalled.
4. As in Linux, a SYN and a SYN-ACK on an established connection restart it in `SYN_RECV`. No ACK follows, so an idle
   connection expires after 10 s.

Pausing six interface cards at random, for 12-60 ms each, lost 3 connections in one of two runs. A temporary log line
counted exactly 3 transitions of step 4. That the chassis run had the same cause is likely, but not proven. The soaks inject one
fault at a time, and this needs two.

## Options

| Option | Outcome |
|---|---|
| An interface card discards its packets after a stall | Not built: it can stall between that check and sending |
| Recognize the duplicate by its acknowledgement number | Not built: a new owner does not know the number |
| **An established record stays established, and forgets its sequence numbers** | Built |

A real restart then keeps the long timeout, which the record had anyway.

## Review

That change had two gaps. A connection that was half-closed by then still returned to `SYN_RECV`, and expired after 10 s
instead of 240 s. And `ESTABLISHED` judges a client's SYN-ACK and some RSTs differently: with half-closed connections
included, one verdict of the random flows differed from Linux's. Such a record now has the flag `kRestarted`. It decides
packets as `SYN_RECV` does, but expires, counts and is listed as `ESTABLISHED`. A `SYN_RECV` with a long timeout was not
built, because it would occupy the quota of unconfirmed records for hours.

`test_late_duplicates.py` produces steps 1 to 3 without a race: it cuts a card's links before it pauses the card.

| Other late first attempts | Effect |
|---|---|
| Any two of a half-closed connection's packets | None on its survival, in all 50 ordered pairs |
| A FIN | `LAST_ACK`, then `TIME_WAIT`, with the half-closed timeout |
| A FIN, and a SYN after any further segment | Reopens the record, so the half-closed connection is lost. Not fixed: Linux gives the same verdicts |
| A SYN after the close | A half-open record for 10 s, in which the client's late packets are `invalid` |
| A whole handshake after the close | An established record until its timeout |
| A FIN or RST after the tuple's reuse | Half-closes the new connection. The RST closes it only during its handshake, or if its sequence number fits |

Only the first row was tested; the others follow from reading. An audit then got one wrong verdict that fits the fourth.

## The fence

The simulator had never reported any of this, because its checker allowed an attempt of a packet that the client had re-sent to
act after the verdict. The weakness had been written down as an exception instead of being fixed. The checker no longer allows it.

| Option | Outcome |
|---|---|
| Short deadlines to the service card, and a client that waits them out | Not built: a queue longer than the deadline never delivers, and a longer deadline delays every failover |
| A log entry that fences the card | Not built: a client's failover would need a controller, and a client cannot report to one |
| A session id in each request | Not built: 8 more bytes on 24 or 48, for every packet |
| Remember the keys of re-sent packets | Not built: it cannot tell a first attempt from an old packet of the other direction |
| Discard all leases at a fence, and pass it on with their renewal | Not built: each abandoned session would stop every card for a round trip |
| **Send the fence ahead of all later data, hop by hop** | Built, as rule 15 |

A request does not name its session, so a service card redirects all requests of the fenced card for one round trip. That card
has just been silent for a suspicion timeout, so the cost is small. Without a fence, the packet path pays one comparison per message.

Two details came from asking who could own the partition next:

- The owner passes the fence to its replicas, or the stalled card would deliver its first attempt to the new owner.
- A re-sent packet that changes nothing sends no write, so its verdict could precede the replica's fence. It is now a write
  until the replica has acknowledged one.

Wrong guess: "the fenced card's held requests need no redirect, because they run before any newer request of their partition." The
first version redirected them and passed 20,000 seeds. The simplified one passed 3,000, and later failed 5 of 20,000. In the seed that was
traced, both old cards were isolated together, and still answered the re-sent packet under their old term. The first attempt was held at the
recovering owner, and ran after the merge. The merge's stream brings the fence in time, so the redirect is back.

| Removed mechanism | Failed seeds of 3,000 | Failed scenarios |
|---|---|---|
| None | 0 | 0 |
| The redirect, which is the previous behaviour | 5 | 2 |
| The fence in the stream | 1 | 1 |
| The write of a re-sent packet | 0 | 1 |

`kRestarted` stays. A client that pipelines a handshake can lose the verdicts of its SYN and SYN-ACK but get the ACK's, and then sends
only those two again.

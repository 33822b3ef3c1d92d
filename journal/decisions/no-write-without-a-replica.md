# No write without a replica

## Problem

The last reachable card stored the closes and handshakes of saved connections on its one copy. If it then died, the
suspected card's copy returned with the connection open: `close_on_the_last_card_survives_its_death` was an expected failure.
Telling a saved connection from an unsaved one had also taken [two](../bugs/placement/last-card-admits-unsaved-connection.md)
[fixes](../bugs/placement/last-card-forgets-a-close.md), a classification of handshake steps, and a log of 65,536 openings that every new
connection wrote to.

No rule both accepts a close on one card and survives that card's death. So the card refuses the close.

## Who is affected

`up` requires three service cards, so one card's failure leaves two, and the repair gives every partition a replica. The brief's
promise for a single card is untouched. One card is left only after:

- two failures;
- one failure while one of three cards restarts for longer than half of `max_hold_ms`;
- the failure of a host that has all cards but one, as with 2 + 1.

Rejecting such hosts was considered, and would have stopped running clusters from restarting. Health warns instead
(`single_card_outside_host`). A cluster on one host gets no warning, because no added card would help it.

## Rule

The last card gives a verdict only if the suspected card's copy would confirm it after a rollback:

1. The packet changes no state. `has_state_change` is the same test that makes a packet a write.
2. A second card has stored the entry's state.
3. The record is not closed.

A rollback restarts every timer and takes acknowledgement numbers for lower bounds. So the packets that are writes only to clear
the exact-age mark, to advance a saved number, or to enter another 512 MiB range are answered, and change the one copy. Refusing
them would stall every connection that has been idle for 10 s, and every download at its next range.

The same restart is why an expired record's packet is refused instead of dropped: the record would return.

## Which entries a second card has

| Test | Outcome |
|---|---|
| The dirty flag is clear | Too strict. It is cleared by the next packet, so every connection that is idle since its handshake, or since a write of the sweep, would be refused |
| Also: its last write precedes the first that the lost replica had not acknowledged | A connection whose in-flight write only cleared a mark is refused until a second card returns. So is every merged entry |
| **Also: `kSavedStateFlag`**, which a write sets if it keeps a saved state, and a merge takes from a clean entry | Chosen. It is a spare bit of the record |
| Parse the unacknowledged items of the lost replica's stream | Exact, but not built. It must run in every failover, because the next repair may leave one card |

Write numbers are [kept by hash class](dirty-records.md). So a connection without any packet since its last change of state
is refused if both its class and its partition had a write in flight. With 21,845 partitions, that is 0.01% of them for 200 writes in flight,
and 4% for 4,000 (computed). A merge from a former owner has no write numbers, and refuses all such connections.

## Wrong guess

The first version had no condition 3. A script then sent whole handshakes on the tuples of closed connections. The INIT or SYN
was refused, and the rest was answered from the predecessor's record: 300 `drop invalid` for SCTP, and 200 `accept established` for TCP.
Those are the verdicts of Linux after a lost first packet, but a refusal says what happened.

## What a rollback still changes

It still counts in `lost_partition_count`, since these remain:

- An expired record returns, and so does one that an earlier policy denied and the active one permits. The card marks such a record
  on its own copy. The alternative was to block every further policy load until a second card returns.
- A [packet that timed out](../bugs/resends/timed-out-packet-acts-later.md) can act.
- If the last card passed over 2 GiB of a connection, the older number has wrapped around, and a right RST can be invalid.

## Cost

Instructions of the service cards, by callgrind as in [write-path.md](write-path.md), including table growth, against the parent commit:

| Traffic | Before | After |
|---|---|---|
| 400,000 first packets | 1,189.4 M | 1,184.7 M |
| 20,000 connections of 10 packets, for 0.3 s at 2 M packets/s | 910.0 M | 912.3 M |

A first packet saves 12 instructions and two cache lines, and a card 1.1 MB. A write of an existing record calls `has_state_change` once more.
The steady path is unchanged.

## Tests

`LastCardTest`: 8 of its 18 cases failed before, and the others guard what must stay answered. The simulator's checker no longer lets a
rollback restore an earlier state, and 13,000 new seeds passed, 3,500 of them with embedded clients.

## As built in 0.4.0

### The last reachable card

If no card is left for a new replica, a repair leaves the owner alone, until another repair gives the partition a replica. If the card dies first, recovery waits for the suspected card and merges its copy after a `roll_back`. So the last card gives only the verdicts that this older copy would confirm:

| Packet | Result |
|---|---|
| It leaves its record's state unchanged, as the data of an open or half-closed connection does | Decided. The idle timer and the acknowledgement numbers advance on the one copy, since a rollback restarts the first and takes the others for lower bounds |
| It has no record, and creates none | Decided. A re-sent packet that can write gets [`timeout` instead of a drop](../bugs/resends/dropped-packet-acts-after-a-rollback.md) |
| It would open, advance or close a connection, or give a [flow to port 53](../../docs/connections.md#idle-timeouts) a longer timeout; a `conntrack` change | Refused |
| Its record has expired, or the policy denies it | Refused, because the end cannot be saved |
| Its record is closed | Refused, because it may belong to a new connection on that tuple |
| The last change of its record's state was unacknowledged when the replica was lost | Refused. Writes are [tracked by hash](dirty-records.md), so under heavy load this also hits a few percent of the connections that have had no packet since their last change |

A rollback therefore undoes no packet that got a verdict. It still counts as a loss, once per recovery: a record that had expired or that only an earlier policy denied can return, and a packet that timed out can act.

# SCTP's states in a 16-byte value

## Problem

The first tracker checked SCTP's tags but had no states, on the guess that Linux's states "hardly affect
verdicts". That holds only while nothing expires, and the comparison with the kernel ran without expiry.
Two timed captures showed the error. 15 s after SHUTDOWN COMPLETE, the outside peer opened an association
that the policy denies, through a record with 600 s to live. And the INIT ACK of a delayed duplicate INIT
replaced a tag in use, so valid DATA was dropped.

## Decisions

- **States.** Admission control must tell from the state alone whether a record is unconfirmed. Linux's
  `CLOSED` is both "after the first INIT" and "after the close", and one side alone can reach
  `ESTABLISHED` (HEARTBEAT, INIT, COOKIE ECHO, COOKIE ACK). So each of the 8 states exists twice, assured or
  not, as the values 16 to 31. Keeping the state in the flags instead needed 8 bits, and 5 were free.
- **Kinds.** Linux distinguishes 12 more cases than the published kinds, and 12 values were free. Four
  share the value of a TCP or ICMP kind. Redefining `kSctpData` as "changes no state" would have saved one,
  but a program that sends it for COOKIE ECHO would have stayed in `COOKIE_WAIT`, with a timeout of 3 s. The
  coarse kinds now mean whichever chunk the record expects.
- **INIT ACK** has a tag to verify and a tag to learn, and a descriptor holds one number. Without the first,
  a delayed answer to an earlier INIT corrupts a handshake. It is now two steps, like an ICMP error, which
  costs one round trip per association.
- **Bundles** get the kind of the chunk with the greatest effect. Applying every chunk would take a step
  each.
- **Timeouts** are Linux's. Five of them are 3 s, and every timeout must exceed `max_hold_ms`, which is
  at least 3 s with etcd. Refusing such settings would have broken stored logs and scripts, so an SCTP
  timeout that a command or an old log entry omits rises to twice `max_hold_ms` when necessary.

## Comparison with Linux 7.3

20,000 flows of each kind. Every owner was killed between two random packets of each flow.

| Flows | Packets | Flows that differed at first | After the fix |
|---|---|---|---|
| Any chunks in any order, 30% with random tags | 210,363 | 277 | 0 |
| Two associations on a tuple, with loss, duplication and reordering | 427,057 | 583 | 0 |

All had one cause. The source of an earlier kernel, from which the rules were taken, gives the tag of a
first HEARTBEAT ACK to both directions. The running kernel gives it only to the packet's own.

States select only timeouts, so equal verdicts say little about them. The test therefore also compares
the two final listings, in which all 8 states occur.

As in Linux, any INIT replaces its direction's tag until the next heartbeat exchange. That was kept, because
it is how an association restarts.

Linux also lets a closed record admit a handshake from either side. That was first kept as lasting 10 s, which
was wrong: each packet with the old tag restarts the timer. The peer's INIT and COOKIE ECHO now need the
policy's permission. Reopening the record, as TCP does, would have changed Linux's verdicts where the policy
permits them too. The state `CLOSED` also precedes the INIT ACK, and the pending-INIT flags outlast an ABORT, so one
more flag tells colliding INITs from a new association.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### SCTP

States and verification tags follow Linux. Every change of either is replicated before its verdict.

| Chunk | Tag |
|---|---|
| INIT | Announces the tag of the opposite direction |
| INIT ACK | Must have the announced tag. It replaces a tag in use only after an INIT that announced a new one |
| ABORT, SHUTDOWN COMPLETE | Must have its direction's tag, or with the T bit the opposite one |
| HEARTBEAT | Any, or with data any that contradicts no known one. A different tag is learned only if the HEARTBEAT ACK has a different one too |
| SHUTDOWN ACK | Any |
| Others | Must have their direction's tag |

Each path of a multihomed association has its own record, which a heartbeat exchange establishes. A
closed record admits late packets until it expires. An INIT does not restart its timer, and a HEARTBEAT
with a different tag restarts none.

An INIT or COOKIE ECHO in the reply direction must also pass the policy as `ct state new`, unless the
association is established or the other side is opening one too. So must an INIT with other devices on a closing or closed record.
A policy load then sees that side's direction and devices: from the INIT on if the record was closed, and otherwise from the COOKIE ECHO. States and listings keep the record's first direction, as in Linux.

# One expiry predicate, on the owner's clock

## Problem

A packet judged its record at the time of its [submission](../bugs/connections/record-expires-while-packet-waits.md), a listing at the present time,
and the sweep `max_hold_ms` ago. Three answers to one question left four expected failures:

| Case | Effect |
|---|---|
| [Another client's packet finds the record expired first](../bugs/connections/waiting-packet-is-dropped-as-unknown.md) | A packet that was submitted in time was refused or dropped |
| [Clocks drift on an idle link](../bugs/connections/drift-dates-a-packet-early.md) | A late packet kept an expired record |
| [A listing while a packet waits](../bugs/loads/listing-omits-a-record-that-a-packet-keeps.md) | It omitted a connection that then continued |
| The sweep of a small card | It deleted `max_hold_ms` later than documented |

The submission time had to be right in both directions, across the clocks of a client, an interface card and a service card. Too early
revived a record, and too late ended one. Each of [two](../bugs/connections/packet-is-dated-before-its-submission.md) fixes added a field for one direction.

## Rule

A record expires when it has been idle for its timeout plus `max_hold_ms`, on its owner's clock. Packets, listings, `trace`, events and
the sweep all call `is_expired`. A packet that was submitted within the timeout and has waited for less than `max_hold_ms` therefore
finds its record, whatever ran first.

A packet that may be older and finds no record is refused instead of dropped, except a SYN or an INIT. That is the only use of
its age, so an upper bound suffices. Every conversion between clocks now uses the one lower bound that deadlines use. A request carries
its wait only from 1/32 of `max_hold_ms` on, instead of from 1 ms, which saves 2 bytes on every loaded link. Otherwise the owner assumes that 1/32.

Gone are `ExpiryHistory`, the wait of `decide_packet`, the upper bound of `PeerClock` with its polling gap, two fields of `ClientHeader`, the
expiry time in backfills, and the write that undid it: about 150 lines of source on balance.

## Options

| Option | Outcome |
|---|---|
| Keep the dating, and probe idle links | Bounds the drift, at the cost of steady messages between all cards. Leaves the other three cases |
| A grace period for delayed packets only | A listing, and a prompt packet, would still disagree with the delayed one |
| **A grace period for all** | Chosen. It was rejected earlier as a difference from Linux, but Linux's default for an established connection already differs by days |
| One age for each message instead of each request | Saves 2 bytes for delayed requests, but one stalled client would turn the drops of the others into refusals |

## Listings and loads

A listing shows what remains of the timeout, and 0 during the grace period. Including the grace period would add it again with each
load of the listing. A load counts a line of 0 as 1 s, so that line would still have prolonged its own record with every round; it no
longer prolongs an existing one.

## What cannot be fixed

A client that does not poll for longer than the grace period can lose a connection whose packet it had submitted in time. A client has no
thread, so it sends nothing between two polls. For the owner, that run equals one without the packet, in which the record must expire.
A longer grace period only moves the bound. Linux too judges a packet when it processes it, not when it entered a queue.
The packet is refused, never dropped: `packet_that_awaits_a_poll_beyond_the_grace_period_is_refused`.

If the policy admits such a packet as new, it opens a new connection, as in Linux. Refusing it would keep a rarely polling client from opening any.

## Cost

- Timeouts are minimums: 1 s longer by default, and 3 s with etcd. Memory is unchanged, since the sweep already waited.
- A client whose packets wait for `max_hold_ms` gets `refused` for each that deserves `drop`, except SYNs and INITs. Before, that took an expiry in
  the partition. The age is overestimated by the time that the client's last message was unread, and by up to 100 ms for each idle link.
- By callgrind, as in [write-path.md](write-path.md), 400,000 first packets took 1,184.7 M instructions before and 1,174.7 M after. A few unrelated commits
  lie between the two. The steady path is unchanged: its bound on the idle time excludes the grace period, so packets in that period take the slow path.

## Tests

Six cases of `RecordExpiryTest` fail on 0.3.0 for this rule, and the expected failures of the listing and the sweep pass. The simulator's checker lost its allowance of up to 100 ms
for dating, and its excuse for a refusal after another packet's expiry. It now requires that a record lasts for the grace period and no longer, and that no packet
within the timeout is dropped. 15,000 new seeds passed, 5,000 of them with embedded clients. Another 10,100 ran after
the new handling of fragments and re-sent packets: five had a late fragment, one the timeout of a re-sent packet after a refusal, and none a failure of expiry.

# One health assessment, and events from the log

## Problem

An operator's trial found three false statements. With 69% of packets refused, the dashboard said "Healthy"
and "30% of the record limit". After a card was killed, nothing said whether connections were lost, and its
restart erased the failure. With a hung controller, the page said "Healthy" for 11 s.

`status`, the page's script and the alert rules each had their own list of conditions, and the lists differed:
only the alerts looked at refusals, and only `status` at a full disk. `assess_health()` is now the only list.
The alerts select its kinds; only the latency, lag and leader rules remain in PromQL.

The options below were compared by reasoning. Only the chosen ones were built.

## Recent refusals

A single `status` has no earlier sample from which to derive a rate.

| Option | Drawback |
|---|---|
| The controller subtracts its last poll | The result depends on who polled and when; the first `status` of an incident averages over days. |
| The controller polls every second | 1,000 detailed replies a second without a reader, and a new leader starts blind. |
| **Each interface card keeps 10 s of its totals** | About 20 small maps per card |

The increments are in heartbeats too, but only if one is a failure: an overloaded card is the one that misses a poll.

## Refused addresses

The admission sketch cannot list its keys, and its cache of heavy addresses has no counts. A fixed sampling
period either misses a few refusals a second or grows with a flood. So the sample starts with every refusal, and
at 256 entries drops a random half and doubles its period. A window of n refusals takes about
128 log2(n / 64) samples: 2,300 for 20 million. Every other refusal costs a decrement and a branch, and other
packets run no new code. The gaps are random: the unit test's source is every fourth packet, which a power-of-two
period would always or never hit. Heartbeats end the windows, so the duty cycle has no further check.

## Events

| Option | Drawback |
|---|---|
| The leader's memory | A restart or a change of leader erases the incident that caused it. |
| A file per controller | A controller that was down misses events, and a full disk loses them. |
| An entry per event | "Two copies are back" is known only after the last entry of a repair, so it needs another. Each entry holds messages on every link, and every card would store the texts. |
| **Derive them from the entries** | Each entry grows by at most 18 bytes: the time and the rebalance's progress. |

A restarted controller replays the entries anyway. The events before the last snapshot are appended to the
store's copy of it as a Protocol Buffers field that cards never get. Routine events have their own limit, or a
rolling restart of 100 cards would evict the failure that prompted it.

A starting controller used to ask to join while it read the store. If the leader admitted it first, it fetched a
snapshot from a member, skipped the stored entries, and had no earlier events when it later led. It now sends its
first heartbeat after that read. If the read fails, it still joins, without those events.

The page used to take a rebalance's total from the highest remainder that it had seen. The log now has the
moved count and the total, so the page, `status` and a new leader agree.

## What the screenshots corrected

- During an outage of the store the ring showed no degraded partition beside a sentence that counted 32,768.
  It had its own predicate, which ignored the members. It now calls the controller's.
- "Two copies were back after 0.11 s" would have described a card that had been dead for the 3 s of an outage,
  because an event is dated by its entry. The text now says "after the failover".
- The four events of an automatic restart scrolled the failure out of view. Failures now have their own list.
- The leader changed at the end of that outage, which left the page on a follower. A follower now links to
  the leader. It does not redirect, because behind an SSH tunnel the leader's address is unreachable.

# An overloaded interface card keeps its rate, and spares quiet clients

## Problem

At twice the peak load, an interface card fell to a tenth of its rate for seconds, with `PacketRouter::expire_packet` first in its profile. A second client at 50,000 packets/s lost up to 12% of its saved packets.

## Causes

A counter per link, printed four times a second, showed three:

1. **Replies starved.** Shared memory is read in rounds of one message per link, and each link gets 2 KiB beyond the cycle's budget. A client's message has about 500 packets and a reply at most 340,
   so a saturated card started more packets than it ended. Each link had a million *answered* packets whose replies were unread, and no unsent one, so the link did not count as congested. They expired in that state.
2. **Each expiry scan read every pending packet:** 3 M, in 30 to 70 ms, up to 32 times a second.
3. **Refusals ignored the client,** and were all or nothing. The queue swung between empty and seven eighths of `max_hold_ms`, where any stall makes packets expire.

I first saw only the last two, since the profile pointed there. With them fixed the card still spent 10 to 17% of its time on expiry, and the quiet client lost more than before.

## Design

| Rule | Where |
|---|---|
| Replies may take 24 KiB per link beyond the cycle's budget. Only a link that has run out of budget is asked | `SharedMemoryLink::get_min_read_budget` |
| The scan stops at a link's first unexpired unsent packet. New packets keep the queue ordered, also under congestion | `ServiceLink::take_old_packets` |
| An overload starts as before. It then holds the queue at half of `max_hold_ms`, until `max_hold_ms` after the last refusal | `LinkBacklog::has_room` |
| A session that submits less than the decided packets over the number of active sessions is refused only if its packet would expire, and may use more of the buffer | `FairShare` |

Rejected on paper:

- **A share of the pending packets.** It depends on the queue's length, which changes by half when refusals start, so a client at its share is refused just then.
- **Backpressure instead of refusals.** One slow service card would block a client's packets for all cards.
- **A separate queue for quiet clients.** It would also keep their latency low, but rule 14 orders a link's packets by arrival time.

## Result

One host, 3 service cards on one CPU, 2 interface cards, 10 s at twice the closed loop's peak, in alternating runs on a shared machine:

| | Before | After |
|---|---|---|
| Decided, M packets/s | 23.6, 15.5, 20.9 | 26.1, 29.7, 26.8 |
| Timeouts of the heavy client, M | 0, 7.9, 3.8 | 0, 0, 0 |
| Failed saved packets of the quiet client, of 600,000 | 33,933, 65,998, 7,247 | 0, 0, 0 |
| Its worst delay, ms | 365, 1,865, 1,328 | 132, 456, 327 |

**Cost.** The steady path has one more addition per client batch. A closed loop whose windows hold between half and three quarters of `max_hold_ms` of work keeps being refused once an overload has started.

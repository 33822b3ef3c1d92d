# A delay baseline for each link

## Problem

A service card slows its copies and policy sweeps while packets queue for it. It called a packet delayed if its age exceeded
three times the lowest recent age plus 1 ms, and it kept one lowest age for all interface cards. A review predicted that a local
interface card holds that minimum near zero, so that every batch from another host counts as queueing.

`each_link_has_its_own_network_delay` alternates links of 10 µs and 3 ms without any queue. Packets counted as delayed in
193 of its 200 cycles. The effect on the speed of a repair between machines was not measured.

## Options

| Option | Delayed cycles of 200 | |
|---|---|---|
| One minimum | 193 | |
| The highest of the links' minimums | Not built | It would hide a queue of 10 ms on the local link. |
| **A minimum for each link** | 0 | A queue on either link is still found, in over 190 cycles. |

A link's baseline starts at its first sample. The old one started at zero and rose 0.5 ms a second, which would slow a joining
card's backfill for 19 s behind a path of 30 ms.

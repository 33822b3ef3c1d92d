# An ACK verified an RST, and was then dropped

## Problem

`--embedded` seed 112001471 gave a wrong verdict under a single fault, the pause of a replica.

1. The server's ACK advances its number to 3000. That is no write, so it has no result. Its verdict waits for an earlier write.
2. The repair redirects it. Another ingress is re-sent first: its RST at 3000 is exact and closes, a SYN reuses the tuple, and an RST aborts that.
3. The ACK has neither a result nor a next write, so it is decided anew: `drop unknown`.

So a dropped packet had closed a connection. [The argument for deciding anew](../../decisions/resent-packets.md) assumes that the first attempt only read. An ACK also leaves its number, and an RST reads that.
The model of that design excused this, the protocol mentioned it, and neither the promises nor the simulator's checker did.

## Options

The owner cannot tell two histories apart. In one, this ACK supplied the number, and `established` is its only right verdict. In the other, an earlier segment had the same number,
this one followed the close, and `drop` is its only right verdict.

| Option | Result |
|---|---|
| A result for each advance | Exact, but a write for each ACK, which has caused outages twice |
| Compare the times of the RST and the submission | They are known to a few milliseconds, and an RST usually follows its ACK sooner. It would need `timeout` too |
| `timeout` whenever the second attempt would change the record | Exact. But the first segment after a client's RST does change it: it clears `kLastWasOriginalReset`. Every re-sent segment of [a cancelled download](../bridge/cancelled-download-loses-frames.md) would time out under one failure. Reasoned, not built |
| **`timeout` if the second attempt would be dropped, or act on another connection** | No segment of a connection that still has its record is affected, unless the policy drops it |

## Decision

A result says whether its packet was an RST. `ResultIndex` keeps, for each number that an RST found, the last such RST of each ingress, so a burst of RSTs costs no search.
A re-sent segment without a result gets `timeout` if another ingress's RST found its number since its first attempt, and `contradicts_acknowledgement()` holds for its decision.
That is checked last, so it also covers the record of a next write.

**What remains.** An accepted segment can still act on both sides of such an RST, with its number before and as a segment after it, like a duplicate on the wire. Promise 2 now says so.
The checker does not excuse it.

`ResentAcknowledgementTest` has three schedules that failed the history check before, and two that must not time out. The mutation is `number_that_verified_a_reset`.

## The checker's exception, and the direction of the RST

The checker first excused any re-sent segment beside a concurrent RST and a concurrent SYN, SYN-ACK, deletion or policy load. It now requires an RST that may have been checked against the segment's number,
and an event after it that may have ended the connection, judged by that event's verdict. A policy load counts only if it denies the flow.
It does not require the RST's number to equal the segment's: that an RST is stale or unverified also depends on the number that it finds.

The narrower check failed seed 131000029. The owner indexed both numbers that an RST found, although an RST is checked only against its receiver's. So a client's segment timed out beside the client's own RST,
as 3 of the 5 excused timeouts in 1,500 seeds did. The result now has the RST's direction, in another bit of the policy version. Under callgrind, 199,700 writes of `service_card_benchmark` take 5 instructions more each
with `first-packets` (1,718.1 M against 1,717.2 M, including the setup), and 8 with `short-tcp` (1,635.5 M against 1,633.9 M).

## Cost of the first change

The steady path is unchanged. The bit comes from the result's policy version, which then had 19. Setting it costs about 12 instructions for each write: `service_card_benchmark --profile first-packets` with 200,000 writes
takes 1,135.6 M under callgrind instead of 1,133.2 M, including its setup.

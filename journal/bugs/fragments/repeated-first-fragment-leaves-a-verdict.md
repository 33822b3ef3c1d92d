# A repeated first fragment left its verdict to the next datagram

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent random test of fragments, run again after other fixes.

**Symptom.** One client got a first fragment, its duplicate 20 ms later, and the last fragment. That datagram was complete, yet a denied
datagram with its identifier passed with `accept` where its fragments preceded their first.

**Cause.** The duplicate started another datagram, which was complete within the hold time and read no record. The original's record stayed.

**Fix.** A datagram remembers the write of the one that it supersedes. When its last fragment has a verdict, it deletes that write and its own.
The deletions name the writes' nonces, so they remove no later verdict.

**Test.** `complete_datagram_leaves_no_verdict_after_a_repeated_first`, `no_timing_of_a_repeated_first_fragment_leaves_a_verdict`.

**Cost.** Up to two more requests for a datagram that follows an incomplete one with its identifier.

**Failed attempt.** At first, a datagram also deleted the write of a predecessor that still had pending fragments. An independent test then lost a fifth
of those in a card's stall of 12 ms. See `next_datagram_deletes_no_verdict_that_a_fragment_awaits`.

**Remaining.** A duplicate that arrives after the last fragment, or at another client, is an [incomplete datagram](fragments-are-not-reassembled.md).
With duplicates, reordering and a reused identifier at one client, the random test found another datagram's verdict in 4 to 10 of 5,000 histories, where it had
found 284. Those were not analyzed.

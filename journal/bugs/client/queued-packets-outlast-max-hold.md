# A connection's waiting packets failed one per `max_hold_ms`

Superseded by [Re-sent packets without a sequencer](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** an independent check of client histories.

**Symptom.** While the only interface card was paused for 12 s, 20 echo requests of one ping got their results after 1, 2, 3 and up to 11.6 s. The last nine were accepted.

**Cause.** A queue of `ConnectionSequencer` that advances does not expire, and a packet that timed out counted as an advance.

**Fix.** Only an accept or a drop does.

**Test.** `queue_behind_failed_packets_expires` failed before.

**Cost.** None. A packet that is released just before its own expiry is sent, and can take another `max_hold_ms`.

# Open: a flood that congests the links fails the writes of saved connections

**Found by** an independent test of the changes to TCP state. The previous build has it too.

**Symptom.** Three service hosts on links of 20 Mbit/s got 100,000 SYNs a second with spread addresses. Of the saved packets of connections whose acknowledgement number first advanced
during the flood, 90 to 98% timed out, while flood SYNs were still admitted. In two of five runs without advances, the congestion also got two of three healthy cards suspected.

**Cause,** by the code. Nothing limits an owner's stream to its replica. A deferred request is answered at once, so the interface card sees no queue, and a replica's backlog refuses only heavy addresses.
A write then waits behind the flood's creations for over `max_hold_ms`, and the record's other packets wait for that write.

**Fix.** None was tried. An owner could refuse all new connections while its oldest unacknowledged item is old. [Exact RST validation](bug-reset-validation-is-inexact.md) needs that first.

**Test.** `flood_that_congests_the_links_fails_no_write_of_a_saved_connection` is expected to fail. Its writes are first UDP replies, of which 361 fail without a suspicion, and none with links four times as fast.

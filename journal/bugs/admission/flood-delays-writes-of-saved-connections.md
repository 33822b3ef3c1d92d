# A flood that congested the links failed the writes of saved connections

**Found by** an independent test of the changes to TCP state.

**Symptom.** Three service hosts on links of 20 Mbit/s got 100,000 SYNs a second with spread addresses. Of the saved packets of connections whose acknowledgement number first advanced
during the flood, 90 to 98% timed out, while flood SYNs were still admitted. In two of five runs without advances, the congestion also got two of three healthy cards suspected.

**Cause.** Nothing limited an owner's stream to its replica. A deferred request is answered at once, so the interface card saw no queue, and a replica's backlog refused only heavy addresses.
A write then waited behind the flood's creations for over `max_hold_ms`, and the record's other packets waited for that write.

**Fix.** `StreamBacklog` detects a standing queue: for 50 ms, each acknowledgement leaves an item that is 50 ms old. A stalled or silent replica does not cause that.
While a stream to another host has one, and creations are a third of it, the card refuses heavy addresses, and lowers the share of its requests that may open a connection, down to 1/32 plus twice the share that has lately confirmed one. The share doubles each second afterwards.
The sweeps get an eighth of such a stream.

**Failed attempt.** Refusing new connections only while their own stream's predicted delay exceeded 250 ms, or 60 ms, kept the links saturated. The requests then queued instead: 143 of 361 failures remained in the simulation, and 212,000 on running cards.
Without a response to the requests' delay, the share also rose too early, and 7,900 packets failed.
With a fixed minimum of 1/32, one slow host got thousands of ordinary connections refused, which `test_slow_cards.py` and an independent test showed. That test also had up to 59% refused during a `card add`, whose copies then counted as congestion.

**Result.** In the first case, 0 saved packets failed in each of three runs, against 159,000 to 196,000, and the longest wait was 325 ms. In one of two runs of an earlier version, on a busy machine, the onset got a card failed over as slow, and the other two could not carry the requests.
With the minimum for answered connections, the first case again failed no packet in one run. With ACKs that advance throughout, 5, 1,292 and 44,657 failed on a machine with a load average of 70 on 32 cores, in the first two runs only in the flood's first seconds.

**Tests.** `flood_that_congests_the_links_fails_no_write_of_a_saved_connection`, `StreamBacklogTest`, `congested_network_limits_new_connections_for_seconds`.

**Cost.** For up to 5 s after a congestion, a card refuses some new connections if far more of its packets open one than confirm one. That includes unanswered flows, and a sudden rise of answered ones.

# The bridge lost frames in a failover, with its buffer nearly empty

**Found by.** An independent test of the bridge.

**Symptom.** One failover cost thousands of frames as `socket_overflow`, and about 200 as `transmit_error` on a link that was 40%
used.

**Cause.** A thread sent its whole backlog, or 512 frames with DPDK, for every 64 that it received. Packet sockets discarded a
frame at a full transmit queue. The client visited every datagram with an undecided first fragment every 2 ms.

**Fix.** A cycle transmits at most 80 frames. The first fragment's verdict resumes its datagram.

**Test.** `only_a_backlog_that_does_not_shrink_expires`, `undecided_first_fragment_is_not_polled`. The share of reception shows only
under a timed load, and has no test.

**Cost.** The effect on peak throughput was not measured.

**Failed attempt; this part is open.** Packet sockets were made to wait at ENOBUFS while SIOCOUTQ showed queued frames, as DPDK ports do. An independent
test of that fix then lost 86% of all other connections' frames behind one shaped HTB class, with no fault: ENOBUFS says only that this frame's class is full.
That is worse than 200 frames in a failover, so the wait was removed, and `test_full_traffic_class_delays_no_other` guards against it. A fix needs a
backlog for each flow. `test_burst_waits_for_the_transmit_queue` is expected to fail.

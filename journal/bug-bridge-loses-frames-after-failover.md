# The bridge lost frames in a failover, with its buffer nearly empty

**Found by.** An independent test of the bridge.

**Symptom.** One failover cost thousands of frames as `socket_overflow`, and about 200 as `transmit_error` on a link that was 40%
used.

**Cause.** A thread sent its whole backlog, or 512 frames with DPDK, for every 64 that it received. Packet sockets discarded a
frame at a full transmit queue. The client visited every datagram with an undecided first fragment every 2 ms.

**Fix.** A cycle transmits at most 80 frames. On both back ends, frames wait for the device while their backlog shrinks. A packet
socket waits only if SIOCOUTQ shows queued frames, since ENOBUFS also reports a frame that the device will never take. The first
fragment's verdict resumes its datagram.

**Test.** `only_a_backlog_that_does_not_shrink_expires`, `undecided_first_fragment_is_not_polled`;
`test_burst_waits_for_the_transmit_queue` in `test_bridge_environment.py`. The share of reception shows only under a timed load,
and has no test.

**Cost.** On a congested link, packet sockets now queue for 100 to 200 ms, and poll meanwhile. The effect on peak throughput was
not measured.

**Rejected and remaining.** Limiting the backlog only by `--buffer-size` would queue seconds of frames on a congested link.

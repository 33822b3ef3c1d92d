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

**Failed attempt.** Packet sockets were made to wait at ENOBUFS while SIOCOUTQ showed queued frames, as DPDK ports do. An independent
test of that fix then lost 86% of all other connections' frames behind one shaped HTB class, with no fault: ENOBUFS says only that this frame's class is full.
`test_full_traffic_class_delays_no_other` guards against it.

## The transmit queue of packet sockets

**Fix.** A refused frame waits in a backlog of its own flow, if the device holds a frame of any thread. A flow is congested if neither its backlog nor the
total has shrunk in three checks 100 ms apart. Each of its frames then gets one attempt, as before, until none has been refused for 5 s.

**Test.** `test_burst_waits_for_the_transmit_queue`, `test_backlog_keeps_the_order_of_fragments_and_whole_datagrams` and `FlowBacklogTest`.
The first case lost none of 40,865 datagrams. Beside a class of 20 Mbit/s that was offered 112, the other class lost none of 74,519.

**Cost.** Up to `--buffer-size` more memory for each thread. A flow that starts to exceed its class is delayed by about 300 ms once. A TCP connection
through that class kept its 19.1 Mbit/s, with 75 retransmissions in place of 16, and the bridge used a fifth to a half more CPU time. While a backlog
exists, each frame is parsed again and has its own system call.

**A test of this fix** still lost up to 42 of 6,350 fragmented datagrams of 900 flows: the flows took turns in the middle of datagrams, beyond the
receiver's `ipfrag_max_dist`. A flow whose next frame is a later fragment now comes first, until that datagram ends. See `fragments_of_a_datagram_leave_together`.
Datagrams of 20,000 bytes still lost 3%, because new ones started meanwhile. A first fragment now waits while the backlog holds the rest of another datagram
of its source, which can delay it by one datagram of a slower class. See `new_datagram_does_not_interrupt_one_of_its_source`.

**A full class** thus delayed its source's datagrams in an idle class by 340 ms (`full_class_delays_no_datagram_of_an_idle_class`). Two fixes were tried and undone, because a loss is worse than that delay:

- Waiting only within an address pair. Linux counts the distance by source alone, so a receiver with 32 addresses lost up to 12 of 1,280 datagrams again.
- Giving a flow that was never refused an attempt directly after the partial datagram's refusal, with at most two partial datagrams of a source. The unit tests passed.
  On a busy machine, the real bridge then lost 1 to 4 of 1,100 datagrams in a single class in 4 of 8 runs, against 0 of 7, and the idle class still waited over 300 ms in most runs.

**Fix.** Neither attempt counted what the receiver counts. The backlog now keeps, for each partial datagram, the number of its source's fragments
sent since its last one. At 48, only the most distant datagram proceeds, so no distance exceeds 48 however the classes drain. Below that, a flow that was never refused starts its datagram at once.
A flow that was refused waits as before, since it would only add a partial datagram. An idle class thus has 48 times the fragment rate of the full one;
beyond that, either it waits or the receiver discards the partial datagram.

The first version counted a flow that waits as one of the four refusals of a cycle. With many partial datagrams in one class, a cycle then rarely reached the only flow that could proceed, and a third of the frames left in the test's time.

**Test.** That test, `idle_class_keeps_its_rate_beside_slow_datagrams_of_its_source`, and two that check the distance. **Cost.** None without a backlog.

## Threads interleaved one source's datagrams

**Found by** an independent test of the bridge. With `--threads 2`, a failover cost up to 11 of 2,800 datagrams to 32 addresses of one receiver, with every frame forwarded.

**Cause.** The thread was chosen by both addresses. **Fix.** Packet sockets choose it by the source. **Test.** `test_threads_keep_the_order_of_one_source`.

**Cost.** All connections of one source share a thread. A PCI device that offers `RTE_ETH_RSS_L3_SRC_ONLY` now gets it; only the choice of flags has a test.
The bridge refuses several queues on veth, and the peer of a memif device chooses the queue itself.

Other devices still hash both addresses. A Toeplitz key that ignores the IPv4 destination also ignores all but the first 32 bits of an IPv6 source.
Transmitting fragments on one shared queue would reorder them with their connection's other packets. With ethtool, a driver that accepts the change for only some flow types would do the same.
Refusing such devices would limit them to one core, to protect a source that sends fragments to several addresses of one host.

## DPDK took its own limit for congestion

**Found by** repeating the first case with fragments on a busy machine, which lost up to 7,786 of 130,000 frames in two of four runs.

**Cause,** by the code. The verdicts of a failover can arrive faster than 80 frames a cycle. The backlog then grows, and its frames expired, although the device took all that it was offered.

**Fix.** Only the time in which the device refuses frames counts. **Test.** `backlog_that_waits_for_the_thread_does_not_expire`. **Cost.** None.
Eleven later runs had no `transmit_error`, but the loss is too rare for that to prove the cause.

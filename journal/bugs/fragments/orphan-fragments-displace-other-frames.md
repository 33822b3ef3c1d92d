# A flood of orphans displaced the frames of saved connections

Superseded in part by [Fragments: reassemble the headers at one owner](../../decisions/fragment-reassembly.md): there are no fragment records to read.

**Found by.** An independent test of the clients and connectors.

**Symptom.** With 40,000 orphans a second, a saved connection lost half of its fragmented datagrams. With 125,000 pending orphans,
the bridge discarded every frame.

**Cause.** Orphans kept the quarter of the buffer that all later fragments without a flow share. Each also reserved batches of the
client, with no limit of its own.

**Fix.** The bridge evicts the oldest such fragment, since a valid one needs only milliseconds. Beyond 32,768 pending fragments, a
client's reads no longer wait: they find their record or are refused.

**Test.** `oldest_fragment_without_a_flow_is_evicted`; `orphans_are_limited_and_displace_no_ordered_fragment` in
`fragment_tracker_test.cpp`.

**Cost.** During a flood, a fragment that precedes its predecessor by over 2 ms is `refused overload`, and one that waits for a
failover can be evicted. A reserved `sequence` marks the read.

**Rejected and remaining.** Exempting the fragments that continue a datagram of this client would not help those whose first
fragment reached another client.

## The limit refused the wrong fragments

**Found by.** An independent test of this fix.

**Symptom.** With etcd, an orphan waits 2.5 s, so 16,000 a second at one client filled its 32,768 waits, and a sixth of a saved connection's
early fragments were refused. Version 0.2.0 refused none at that rate.

**Cause.** At the limits of the client and of the service card, the newest read was refused. The client also counted the fragments that only waited for a failover.

**Fix.** Both end the oldest wait. The client sends a second read, with `kCancelFragmentReads`, which refuses those that wait for its record; so a read
that a failover has delayed still finds its verdict. It counts only the fragments of datagrams that have a blocking read.

**Test.** `early_fragment_waits_for_its_first_among_many_orphans`; `test_early_fragment_displaces_the_oldest_orphan` has one case for each limit.

**Cost.** Beyond the client's limit, one more request for each orphan, which the cards count as a refused packet too. In a flood of R orphans a second, an early
fragment can wait 32,768 / R seconds.

# A flood of orphans displaced the frames of saved connections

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

**Open.** An independent test of this fix measured that cost. With etcd, an orphan now waits 2.5 s, so 16,000 a second at one client fill its 32,768 waits, and a sixth of a saved connection's
early fragments were refused. Version 0.2.0 refused none at that rate. The limit stays, because without it orphans displaced whole packets. Ending the oldest read in place of the newest is untried.
`early_fragment_waits_for_its_first_among_many_orphans` is expected to fail.

# Two firewalls in series lost spaced fragments

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the bridge.

**Symptom.** Behind a bridge with the same zone and device groups, a fragment that followed its predecessor by over 2 ms was an orphan.

**Cause.** Both bridges wrote the same record, and the first one's deletion left no verdict for the second.

**Fix.** A read or a deletion says whether its client has written that record for its own datagram. If every deletion in the record's life
was by such a writer, no client has continued another's copy of a datagram. A writer's read then gets back the verdict that it wrote, for up
to twice `max_hold_ms`, which the record outlives. A stored verdict still comes first.

**Test.** `datagram_can_cross_two_firewalls_with_the_same_zone_and_groups`, `firewalls_in_series_keep_the_verdicts_of_a_reused_identifier`;
`writer_does_not_keep_a_verdict_that_another_client_has_taken` guards the next datagram.

**Cost.** One bit of the request and one of the record. A client that sees only a duplicate of a first fragment keeps an incomplete datagram,
as it did after a late duplicate.

**Rejected.** A count of writes would leave a verdict for any client after each lost fragment.

## Open: a series with parallel firewalls

If one firewall of the series also spreads a datagram over clients, its reader looks like the other firewall's. Such a series needs different zones or groups.
`datagram_can_cross_parallel_firewalls_and_then_another` is expected to fail.

**Failed attempt.** The record noted that a second client had written its verdict, and one deletion by a reader then counted for that client's copy. The test passed, but an independent test found
that one lost fragment then let a denied datagram's fragment take the `accept` of a complete earlier one (`incomplete_datagram_is_no_second_firewall`). That is worse, so it was undone.

No rule can be right in both cases without a checksum. Clients 0 and 1 get a first fragment, client 2 a last one, and then client 1 a last one: either one datagram crosses the series, or these are three datagrams
with one identifier. Parallel Linux firewalls lose every datagram that is spread over them, with or without a series.

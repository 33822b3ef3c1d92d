# Two firewalls in series lost spaced fragments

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

## Parallel firewalls before another

**Symptom.** If the first stage spread a datagram over clients, its reader's deletion looked as if it had taken the next firewall's verdict.

**Fix.** The record notes that a second client has written its verdict. One deletion by a reader then belongs to the other writer's copy.

**Test.** `datagram_can_cross_parallel_firewalls_and_then_another`; `repeated_first_fragment_is_no_second_firewall` guards a duplicate at one client.

**Cost.** One bit of the deletion's nonce. A client that has seen only the duplicate of another's first fragment keeps an incomplete datagram, as Linux would.

## Open: a firewall before parallel ones

`datagram_can_cross_a_firewall_and_then_parallel_ones` is expected to fail, and no fix is possible. Clients 0 and 1 get a first fragment, client 0 the last, and then client 2 a last one.
Those are also the packets of a datagram with a duplicate first fragment, and of the next datagram with that identifier, which may be denied. Client 2 has no first fragment, so no checksum tells them apart.
Such a series needs different zones or groups. Parallel Linux firewalls lose every datagram that is spread over them, with or without a series.

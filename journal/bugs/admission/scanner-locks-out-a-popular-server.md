# One scanner made a resolver heavy

**Found by** an independent test of the core.

**Symptom.** One source filled the unconfirmed quota with long-lived records. From 30 s on, 99% of the queries to a resolver were refused,
although it answered 98% of them and the reserved room was unused.

**Cause.** To keep a flood heavy for as long as its records lasted, the sketch stopped the decay of all counters. Every lost query then
counted for ever. The credit of 1/8 for a confirmation was an integer division, and so 0 while room was short. The counters were also a poor
substitute for the records: a scanner that confirmed other connections cleared its count, and took the whole quota.

**Fix.** The sketch always decays, and its credit is fractional. What an address holds is read from the records themselves, by the sample that
already finds the sources of a nearly full table. Within the reserved room, an address is refused if its unconfirmed and reset records,
less an eighth of its others, reach a quarter of the room.

| Attempt | Result |
|---|---|
| Stop the decay only of heavy counters | Not built: a server that became heavy in a short outage would stay so until the scan ended. |
| The sample, without an offset for confirmed records | A resolver with 2,000 queries a second on one card and 2% loss had 9,033 of 120,000 refused; the old code refused 107,696. |
| **The sample with the offset** | None refused. For this row, the test's table also had to hold the answered queries' records, as a real one does. |

**Tests.** In `AdmissionControlTest`: `scan_does_not_make_a_resolver_with_packet_loss_heavy`, `resolver_recovers_from_an_outage_during_a_scan`,
`scanner_gains_no_reserved_room_by_confirming_other_connections` and `scanner_gains_no_reserved_room_over_time`.

**Cost.** While room is short, a card reads 1,000 keys a second and does two more map lookups for each new connection. The sample cannot see an
address with under about 0.1% of the records, so a slow scan from a thousand sources counts as a flood without a heavy address.

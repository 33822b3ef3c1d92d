# A listing can omit a record that a waiting packet then keeps

Superseded by [one expiry predicate](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Open. Found by** reading the code, and reproduced in the simulation.

**Symptom.** A packet is submitted just before its record's expiry, and waits. A listing just after the expiry omits the record. The packet is then accepted, and the connection continues.

**Cause.** The owner judges a packet at [the time of its submission](../connections/record-expires-while-packet-waits.md), and a listing at the present time. It cannot know that a packet waits in a client or an interface card.

**Why it is open.** Listing every record for `max_hold_ms` after its expiry breaks the promise that a listing omits expired records, and a load would revive them. Ending the record at the listing loses the connection.
The reader could ask again for each such record after `max_hold_ms`. That was not built: it needs memory for all records that expire in that time, and delays nearly every listing.

**Test.** `lists_a_record_that_a_waiting_packet_keeps` is expected to fail.

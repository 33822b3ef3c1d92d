# A raised timeout revived expired records

**Found by.** An independent test of the core.

**How it showed.** Over 7,000 of 10,000 connections that a listing had omitted were accepted again after `settings set`. With the largest timeout, a packet revived expired records without any change.

**Cause.** The present timeout applied to every record that the sweep had yet to delete. The idle time was a signed 32-bit number, which turned negative just after the largest timeout.

**Fix.** A card keeps its earlier timeouts for 5 minutes (`TimeoutHistory`), and a record that had expired under them stays expired. A backfill marks such records, since its receiver may be newer than the change. Idle times now range from -2^30 to 3 * 2^30 ms.

**Tests.** `raised_timeout_revives_no_record`, `raised_timeout_revives_no_record_in_a_later_copy`, `record_expires_under_the_largest_timeout`.

**Cost.** For 5 minutes after a change, the sweep decrypts the keys of idle TCP records too.

**Wrong first design.** It applied the history to all of a card's copies. A card that is paused during the change applies it late, and would then have ended live records of the partitions that it gains. A period now applies only to copies that existed in it.

**Second case, found by reading the code.** The backfill did not mark a record that had expired within `max_hold_ms`, because its packet could still wait. That record returned if the new copy took over.
The backfill now sends the time of the expiry as a deadline, and a waiting packet that keeps the record is a write
(`raised_timeout_revives_no_record_that_expired_just_before_a_backfill`, `packet_that_waits_through_a_raise_and_a_backfill_keeps_its_record`).

**On the last reachable card.** An independent test of the core found that 300 of 300 expired records returned five minutes after the raise. That card deletes no connection, but forgot the earlier timeouts like any other.
Its sweep now marks such records as expired (`raised_timeout_revives_no_record_of_the_last_reachable_card`).

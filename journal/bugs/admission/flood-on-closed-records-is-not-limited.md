# A flood on closed records was not limited

**Found by** an independent test of [the limit on a flood's creations](flood-delays-writes-of-saved-connections.md).

**Symptom.** On links of 20 Mbit/s, 100,000 SYNs a second cycled through 100,000 tuples, and an RST answered each. Once all had a record, the limit lapsed, and 5,000 to 20,000 saved packets failed.

**Cause.** Only creations counted as the cause of a stream's queue, and a SYN on a closed record is an ordinary write. Each also counted as 48 bytes, without its result and remainder.

**Fix.** `StreamBacklog` counts the bytes of all writes that create a record or make one unconfirmed.

A stream to a suspected card no longer counts. Its larger items drained for longer, and prolonged the refusals in `failover_ends_the_delays_and_refusals_while_the_path_stays_narrow`.

**Result.** No saved packet failed in two of three runs, against 4,864 and 13,675 without the fix. In the third, at a load average of 45 on 32 cores, the flood's onset got healthy cards suspected, and 3,188 failed.

**Cost.** Openings limit a card from a third of its stream, as documented, instead of 39 to 47%.

**Test.** `flood_on_closed_records_fails_no_write_of_a_saved_connection`.

# A flood of reset handshakes took the room for a failover

**Found by** an independent test of the core.

**Symptom.** 25,000 spoofed SYNs a second to one server, each followed by an RST, held 150% of the capacity. After one card's crash, all
other new connections were refused for 4 s. A plain flood on a table that was 90% full likewise reached 119%.

**Cause.** A reset record is outside the unconfirmed quota, and the room beyond the capacity was protected only against sources.

**Fix.** A nearly full card also refuses a source or destination whose unconfirmed and reset records reach a quarter of the room that a failover would
leave. It uses the sample and the offset of [the scanner's fix](scanner-locks-out-a-popular-server.md). A separate state for reset handshakes, within the quota, was not
built: it would not stop the plain flood, and every rule for closed records would need to know it.

**Tests.** `test_reset_flood_leaves_the_room_for_a_failover` in `tests/cluster/test_reset_flood.py`, and
`AdmissionControlTest.flood_on_a_loaded_table_leaves_the_room_for_a_failover`.

**Cost.** Such a flood still gets the unused part of the capacity. The table is then nearly full, so a source with over about 0.75% of the records is refused too.

# A load lost connections on reused tuples

**Found by** an independent test of the operator's tools.

**Symptom.** A tuple was `CLOSE` in a cutover's first listing and `ESTABLISHED` in the second. The second load exited with 0, and 200 of 200
connections were unknown after 12 idle seconds. In the other direction, a repeated load replaced a live handshake with the listing's closed record: 2,000 of 2,000 were lost.

**Cause.** `store_loaded_record` had one rule: a confirmed record replaces an unconfirmed one. Closed states count as confirmed, and a record did not say
whether a listing or packets had given it its state.

**Fix.** A record has `kListedFlag` from its load until a handshake or closing packet. `supersedes_record` lets a later listing take precedence over an
earlier one, and packets over both. The same rule covers three twins: a listed `SYN_SENT` that the second listing has as `SYN_RECV`, a tuple reused in the opposite direction,
and a live handshake that lost its devices to the listing.

Two simpler rules were rejected. "Open replaces closed" revives every connection that closes through the bridge before the second load, because the old firewall's table is frozen by then.
"Until any packet touches the record" fails because the new connection's data passes through the closed record between the loads.

**Tests.** `later_listing_*`, `listed_predecessor_replaces_no_handshake` and `listing_reopens_no_connection_that_a_packet_has_closed` in `tests/unit/conntrack/tuple_reuse_test.cpp`.

**Cost.** One spare bit of a record.

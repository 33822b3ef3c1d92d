# A chosen identifier and offset took another datagram's verdict

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** An independent test of the clients and connectors; the IPv4 case by reading the fix.

**Symptom.** An IPv6 fragment passed with the verdict of another incomplete datagram between the same addresses. An IPv4 fragment
could do so from another device group, if the policy treated the two devices alike.

**Cause.** The record's key had no room for all of the offset or for the input group, so both were combined with the identifier.

**Fix.** An IPv6 key has the plain identifier, and a 128-bit one-way hash of both interface identifiers, the offset and the group in
place of those identifiers. The prefixes stay, for the limits on each address. A reader or a deletion must also have the input group of the record's
device path, which is exact for IPv4.

**Test.** `chosen_identifier_and_offset_find_no_record` and `chosen_identifier_finds_no_record_of_another_device_group`.

**Cost.** An AES key expansion for each IPv6 request for a fragment record. Those keys changed.

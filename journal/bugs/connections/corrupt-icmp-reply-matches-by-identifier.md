# Rules read the type of a corrupt ICMP reply from its identifier

**Found by** an independent comparison of malformed packets with the kernel.

**Symptom.** `icmp type echo-request accept` passed an unsolicited echo reply with a bad checksum and an identifier of 0x08xx, unless `ct state invalid drop` came first.

**Cause.** A reply's descriptor has the swapped ports of its request, and an invalid one has its type and code in the destination port. Two functions changed only the kind.

**Fix.** Both call `invalidate_descriptor`, which changes the ports too.

The same comparison found that a fragmented datagram was `new` although it was shorter than its UDP length or TCP data offset. That length is now verified with the datagram's checksum, also if UDP omits it.

**Tests.** `corrupt_icmp_reply_is_decided_by_its_type`, `datagram_shorter_than_its_udp_length_creates_no_record`.

**Cost.** With verification, a first fragment without a UDP checksum also waits for its datagram. Without verification the length is not checked.

**Without the fix.** Both tests fail. But the first passed with only the parser's part undone, which is the reported case. `unfragmented_corrupt_icmp_reply_has_its_type_and_code` fails then.

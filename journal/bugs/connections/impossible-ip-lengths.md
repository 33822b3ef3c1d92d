# Packets with impossible IP lengths were forwarded and tracked

**Found by** an independent test of the bridge.

**Symptom.** An IPv4 header longer than the total length was only `ct state invalid`, so a permissive policy forwarded it. A length field of 0 in a small frame created a record from the frame's padding.

**Cause.** The first had no check. A length of 0 always counted as segmentation offload, which a capture on the sender shows.

**Fix.** `has_valid_lengths`. Where checksums are verified strictly, the frame came from a wire, and 0 is valid only in a packet that is too long for the field.
An independent test found that the first version also dropped an IPv6 packet with no next header, whose payload really is empty.

**Tests.** `IpLengthTest`.

**Cost.** One more comparison in the parser's common path.

# The bridge gave SCTP packets an Internet checksum

**Found by** reading the offload code for a lead about combined SCTP frames.

**Symptom.** An SCTP packet whose sender had left the checksum to the device, as the peer of a veth device does, left with the sum of RFC 1071 in place of its CRC32c.

**Cause.** A packet socket's offload header has the checksum's offset, but not its algorithm.

**Fix.** The bridge computes the CRC when it receives such a frame. Only SCTP has its field at offset 8.

**Test.** `test_offloaded_sctp_checksum_is_a_crc`, with a crafted frame, because the test kernel has no SCTP sockets.

**Cost.** One pass over each such packet.

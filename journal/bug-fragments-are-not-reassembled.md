# Open: an incomplete datagram lends its verdict, and fragmented checksums are not verified

**Found by.** A review of the documented exceptions.

**Symptom.** A later fragment that precedes its own first fragment takes the verdict of an incomplete older datagram with its
identifier. A corrupt fragmented packet can create or close a record.

**Cause.** The first fragment is decided alone, and no payload is reassembled.

**Fix.** None. In the first case, the fragment's headers equal those of the older datagram's missing fragment, so no rule can
separate them; Linux joins them too, and then fails the checksum. Both cases thus need the transport checksum before the first
fragment is decided. Every fragment would have to wait for its whole datagram, across clients, and the connection's next packets
for that fragment. One lost or withheld fragment would then stall a saved connection for the fragment timeout, or its order would
have to be given up. Verifying only the datagrams that are complete within 2 ms at one client is possible, and was not built.

**Test.** `reordered_fragment_does_not_join_an_incomplete_older_datagram` and `test_corrupt_fragmented_packet_creates_no_record`
are expected to fail.

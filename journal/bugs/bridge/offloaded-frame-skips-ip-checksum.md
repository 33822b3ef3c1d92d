# Checksum offload skipped the IPv4 header's checksum

**Found by.** An independent test of the clients and connectors.

**Symptom.** 100 of 100 frames with a corrupt header were forwarded and tracked.

**Cause.** The bridge turned all verification off if the device was responsible for the transport checksum.

**Fix.** Such frames use `ChecksumMode::kVerifyIpHeader`, which also rejects a length field of 0 in a small frame.

**Test.** `test_offloaded_frame_needs_a_valid_ip_header` in `test_bridge_environment.py`.

**Cost.** A sum of 20 bytes for each such frame; not measured.

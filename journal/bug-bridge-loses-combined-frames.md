# Open: three device configurations lose or alter accepted frames

**Found by.** An independent test of the bridge.

**Symptom.** Combined VXLAN frames, and UDP frames that `rx-gro-list` has combined, count as `transmit_error`. With DPDK's
`net_af_packet`, an outer 802.1ad tag leaves as an 802.1Q tag.

**Cause.** A packet socket's offload header cannot describe a tunnel. Probably a frame of a GRO list lacks the checksum offsets
that segmentation requires, and the driver restores every tag as 802.1Q.

**Fix.** None was attempted. The bridge would have to segment tunnel frames itself, and fill in the offsets and the
pseudo-header's sum for a GRO list.

**Test.** `test_frames_of_a_gro_list_are_forwarded` is expected to fail. The other two cases have no test.

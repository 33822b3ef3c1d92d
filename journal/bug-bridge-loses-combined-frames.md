# Three device configurations lost or altered accepted frames

**Found by.** An independent test of the bridge.

**Symptom.** Combined VXLAN frames, and UDP frames that `rx-gro-list` had combined, counted as `transmit_error`. With DPDK's
`net_af_packet`, an outer 802.1ad tag left as an 802.1Q tag.

**Cause.** A packet socket's offload header cannot describe a tunnel, and a frame of a GRO list has no checksum offsets. The driver
does not report the tag's type.

**Fix.** The bridge segments both kinds of frame when it receives them. It finds a tunnel's inner IP header backwards from the checksum
offset, so it needs no knowledge of the tunnel's own header. It refuses to start with `net_af_packet`, and names the two other ways
to open a kernel device.

**Test.** `test_frames_of_a_gro_list_are_forwarded`, `test_combined_tunnel_frames_are_forwarded` (VXLAN) and
`test_driver_that_alters_tags_is_refused`. GRE and IP tunnels have only `FrameSegmentation`, since the test kernel lacks them; LRO has no test.

**Cost.** Such a frame is copied again, its checksums are computed in software, and each segment needs a verdict. As with any GRO, the
segments get consecutive IPv4 identifiers.

**Rejected.** Turning the offloads off: a veth or tap peer combines frames whatever this device's features are.

**Remaining.** The kernel discards a combined SCTP frame before a packet socket sees it, and it counts as `unsupported`. Only a virtual
device's peer sends those. The test kernel has no SCTP sockets, so there is no test.

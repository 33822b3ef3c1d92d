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

## Combined SCTP frames

The kernel discarded these at a socket with offload headers, which have no type for SCTP. A veth peer sends them by default.

**Fix.** On a veth device, a filter gives all SCTP frames to a second socket without offload headers, so an association keeps its order. The frame is one SCTP header
and the chunks of all its packets (`sctp_packet_pack()`). If it exceeds either device's MTU, the bridge bundles the chunks again within 1,280 bytes, since it knows no path MTU, and starts a packet at each AUTH chunk.

**Test.** `test_combined_sctp_frame_is_split`. The test kernel has no SCTP sockets, and refuses such a frame if it is marked as TCP segments. The test therefore sends the same bytes over a link with a larger MTU than the output's. The original loss is **read**, not reproduced.

**Cost.** On veth, one more `recvmmsg()` per cycle, and two filters of about ten executed instructions per frame.

**Rejected.** Refusing a peer that can combine, as for UDP before Linux 6.2: that is every veth device, and its SCTP feature cannot be read in another namespace.
Reading only the discarded frame from a second socket: a classic filter cannot see that a frame is combined.

**Remaining.** Combined SCTP inside a tunnel, or behind IPv6 extension headers, still counts as `unsupported`.

# Assumptions about the kernel, AF_XDP and NICs that were wrong

A review compared the bridge and the launcher with the sources of Linux, DPDK 22.11, libxdp and etcd. No physical NIC and no kernel before 6.2 was available, so the last column says what rests on reading alone.

| Problem | Fix | Evidence |
|---|---|---|
| In zero-copy mode, the kernel discards each fill-ring entry that crosses into a page without a contiguous DMA address (`xp_check_unaligned()`). 56% of the buffers cross a page, and the driver never replaces an entry, so a queue would stop receiving | `force_copy=1` for every AF_XDP device | The loss is **read**. A test sees `XDP_COPY` in `bind()` |
| AF_XDP reserves 256 further bytes of each buffer, so an MTU of 1,779 to 2,022, or 2,803 to 3,046, lost its largest frames | The buffer includes them. They are added after the rounding to 1 KiB, which would take MTUs from 2,791 beyond the limit of one page | Reproduced and tested |
| ixgbe, i40e and ice set `L4_CKSUM_GOOD` whenever they saw no error, also for ICMP and fragments | The flag counts only if the packet type is TCP or UDP without a tunnel. Otherwise the bridge verifies the checksum | **Read.** A unit test covers the flags |
| Before Linux 6.2, `virtio_net_hdr_from_skb()` has no type for UDP segmentation, so a packet socket discards such frames | See below | The loss is **read**. The test runs under `setarch --uname-2.6`, and shows that no combined frame arrives |
| libxdp needs a lock directory for a device's second queue, and the unit could create none | `RuntimeDirectory=xdp`, preserved because instances share it | Tested with the unit's mounts imitated, not under systemd |
| etcd's peer transport obeys `https_proxy` | The launcher's processes get no proxy variables | Reproduced and tested |
| i40e offers no `RTE_ETH_RSS_IPV6`, so an X710 was limited to one queue | Eight flow rules make it hash the source address alone. They use `RTE_ETH_RSS_IPV4` and `RTE_ETH_RSS_IPV6`, because the SCTP types would also hash the verification tag. If the device refuses one, the bridge does not start with several queues | **Read** (`i40e_hash.c` of 22.11.11). A unit test covers the list of rules |
| mlx5 keeps its kernel driver and uses `/dev/infiniband` | The unit allows that, and the manual says so | **Read** |

Zero-copy would need page-aligned buffers of 4,096 bytes, or huge pages. It had never run in any test, so copy mode loses nothing that was known to work.

The checksum change adds a mask and two comparisons of a field in the cache line that the bridge already reads. It was not measured, since no available device sets the flag.

## Later distributions

Debian 13 and Ubuntu 24.04 have no `libboost1.81-dev`, and their DPDK packages have other names. The installer now takes `libboost-dev` there, and the package's dependency follows DPDK's version.
In a Debian 13 chroot (GCC 14.2, DPDK 24.11), `scripts/package.sh` gave no compiler warning, the package installed, and `up` and `generate` passed. The tests did not run there. No Ubuntu system was available.

## Combined UDP frames on old kernels

| Option | Outcome |
|---|---|
| Receive without `PACKET_VNET_HDR` | The frame arrives, but not its segment size, so the datagrams cannot be restored |
| Attach an XDP program, which makes a veth peer segment | Needs `CAP_BPF`, and limits the MTU |
| Change the peer | `RTM_SETLINK` and ethtool cannot address a device of another namespace |
| Turn off the device's own two GRO features, and refuse a veth device whose peer can combine | Chosen |

`tx-udp-segmentation off` on the peer would suffice, and would keep TSO. But the bridge cannot read that in another namespace, whereas `RTM_GETLINK` shows `gso_max_segs`. So the peer also stops combining TCP segments on such a kernel. A device stacked on one with those GRO features is not checked; its losses count as `unsupported`.

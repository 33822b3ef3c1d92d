# The bridge reordered connections that have fragments

**Found by.** An independent test of the bridge.

**Symptom.** With `--threads 4`, up to 974 of 5,000 datagrams were reordered. With interleaved datagrams, up to 242 of 1,500 were.

**Cause.** The kernel's hash uses ports only for unfragmented packets. The table that gave fragments their flow had 255 slots.

**Fix.** Packet sockets and PCI devices hash only the addresses. The client names a fragment's predecessor, so the table is gone.

**Test.** `test_threads_keep_fragmented_and_whole_datagrams_in_order` and
`only_a_fragment_that_continues_a_pending_one_has_a_predecessor`.

**Cost.** All connections between two addresses share one thread.

**DPDK with several queues.** Reading the code showed that a PCI device was still told to hash the ports. It now gets only the addresses, if
it offers that for all of IPv4 and IPv6. For AF_XDP, the bridge removes the ports from the kernel device's hash of UDP and TCP.
Neither change is tested: it needs hardware, and DPDK opens only one queue of a veth device.

A device that cannot drop the ports at first only caused a warning. No program can restore an order between two receive queues, so the bridge
now refuses to start with several, and names the remedy (`test_queues_that_would_reorder_fragments_are_refused`, on AF_XDP only). Such a device is limited to one thread.

# The bridge duplicated the segments of a partly refused frame

**Found by** reading the retry of refused frames.

**Symptom.** A combined TCP frame of 400 segments went to a device without TSO, whose ring holds 256. The first 256 arrived, the retry sent them again, and the others never did.

**Cause.** The kernel segments such a frame and reports only the last segment's result. ENOBUFS thus does not mean that nothing has left.

**Fix.** The bridge segments each frame for which the output device has no offload, so every result is that of one frame. It reads the device's features every 50 ms.

**Test.** `test_partly_refused_combined_frame_duplicates_no_segment`.

**Cost.** On such a device each segment needs a verdict and a checksum. A stacked device that offers an offload which its lower device lacks is not detected.

## Frames with an 802.1ad tag or several tags

These were first left to the kernel, because an independent test of the fix lost their full-size segments to the socket's MTU check (`test_combined_frame_with_an_outer_tag_needs_no_larger_mtu`).
So they kept the bug, which the first test reproduces with such tags.

**Fix.** Each segment is sent as a combined frame of one segment. The socket exempts that from its MTU check, and `virtio_net_hdr_to_skb()` makes it an ordinary frame, whose result is its own.
Its transport checksum is left to the kernel, which accepts no combined UDP frame otherwise. `test_segments_with_an_outer_tag_equal_those_of_the_kernel` compares every byte, with TCP options too.

**Cost.** As above. Only Linux 7.3 was tested. A kernel without that conversion would discard these segments.

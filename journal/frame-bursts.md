# Bursts of raw frames

## Problem

`submit(frame)` decided 6 M frames/s on a core of an Intel guest, against 16 M for commit 09ed483. Each frame read the
clock (28 to 39 ns), built a `ParsedPacket`, and was appended to its batch alone. In mixed traffic, each change of address
family also started a new run of packet ids, so verdicts returned in groups of two.

## Design

`parse_burst()` takes 64 frames. One pass finds their link headers and makes a mask for each address family. Each family
then goes through `parse_plain_packet()` into an array of descriptors. Any other frame ends the array and takes the general
parser, so each family keeps its order; no connection has both. The client and the bridge share this function.

A run of a batch now has an id mask, and one `pdep` turns a verdict's mask into that of the caller's ids.

A single frame reads `CLOCK_MONOTONIC_COARSE` (5.6 ns), and the real clock only when that has changed or after a poll.
`rdtsc` took 11 ns. Reading the clock for every 64th frame was rejected: after a pause of the caller, frames would be dated
before it, and be refused where they should be dropped.

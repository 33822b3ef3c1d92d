# Bursts of raw frames

## Problem

`submit(frame)` decided 6 M frames/s on a core of an Intel guest, against 16 M for commit 09ed483. Each frame read the
clock (28 to 39 ns), built a `ParsedPacket`, and was appended to its batch alone. In mixed traffic, each change of address
family also started a new run of packet ids, so verdicts returned in groups of two.

## Design

`parse_burst()` takes 64 frames. One pass finds their link headers and makes a mask for each address family. Each family
then goes through `parse_plain_packet()` into an array of descriptors. Any other frame ends the array and takes the general
parser, so each family keeps its order; no connection has both. The client and the bridge share this function.

Since a burst is not taken in order, back-pressure is decided once, before it. The first version still tested each general frame and asserted that there was room,
at two batches a frame. An independent review made that fail: a fragment that completes a shared datagram takes up to five. The limit on batches only bounds memory,
so an admitted burst now may exceed it (`fragments_that_take_several_batches_get_back_pressure`).

A run of a batch now has an id mask, and one `pdep` turns a verdict's mask into that of the caller's ids.

A single frame reads `CLOCK_MONOTONIC_COARSE` (5.6 ns), and the real clock only when that has changed or after a poll.
`rdtsc` took 11 ns. Reading the clock for every 64th frame was rejected: after a pause of the caller, frames would be dated
before it, and be refused where they should be dropped.

## Measurements

`bench/client_frames`: UDP, half IPv6 in random order, every verdict checked. The machine, a Zen 3 guest, was shared and had a load of 70 on 32 CPUs.
The client had a CPU of its own but the cards did not, so the elapsed time varied eightfold. The rates therefore count only the loop iterations that
submitted or returned a frame. They are in M frames/s: the median and range of 9 or 15 alternating runs.

| Build and call | Standalone | Embedded |
|---|---|---|
| 09ed483, single frames | 21.9 (18.6–23.3) | 15.4 (12.0–16.3) |
| 0620d2c9, single frames | 13.6 (12.6–14.3) | 10.2 (8.3–10.7) |
| Now, single frames | 18.4 (15.2–19.9) | |
| Now, bursts | 38.0 (27.9–44.8) | 20.8 (16.0–22.4) |

That is 1.7 times 09ed483, and 1.9 times in the best runs; an earlier series of seven had 2.1. The target of 2 is **not shown**. Single frames remain slower than in 09ed483.

| Change, in this order | Its own gain |
|---|---|
| The coarse clock for single frames | 12.9 to 14.7 M/s in one series, and 13.9 to 17.2 in another, both with the parser's two changes below. In `replay`, reading the clock fell from 8.5% of the samples to 1.3% |
| Bursts, id masks and one family at a time | Parsing and submitting: 355 instructions and 1.7 mispredicted branches per frame (callgrind) to about 220 and 0.5 |
| Inlining the search for the link header, which `flatten` had not done | 196 instructions to 164, for the parser |
| One copy of the parser's tail for each protocol, no loop over extension headers, constant offsets for Ethernet and raw IP, masks by vector comparison | 164 to 105. A spilled byte had been reloaded as a word, which was 23% of the parser's time |
| A batch's first three runs inline | 35.7 to 38.0 M/s, and 17.0 to 18.4 for single frames; within the noise, but 6 instructions fewer |
| Updating the segment end cache 16 segments after its prefetch | TCP only. In `replay`, `parse_packet()` fell from 4,924 samples to 2,375 |
| Embedded: full batches from the client's storage, in place of half-full ones hashed in place | None (19.7 against 20.8), so not kept |

## Roofline

| ns per frame | Limit | Profile |
|---|---|---|
| Parse: about 45 instructions if no length could be wrong in two ways, at 3 a cycle | 5 | 12 |
| Copy 36 bytes into the batch and into the link | 4 | 6 |
| Batches, verdicts and results | 2 | 6 |
| The benchmark's own loop | 2 | 3 |
| Total | 13, or 77 M/s | 27 |

The parser's profile is flat. It keeps a captured length and a wire length for each frame, and stores both between its passes. A parser
for complete frames only, or a vector one, would be a second copy of the logic.

## The bridge and replay

The bridge calls `parse_burst()` itself and submits descriptors, since it hashes them to keep each flow's order. It already did so in batches.
Clearing its array of frames for each burst had 20% of the samples of `submit_burst()`, and a stalled copy 5%; both are gone, which was not timed.
Its target, 80% of `testpmd`, was **not measured** and is probably missed: the memif driver, which is all that `testpmd` runs, had 46 to 47% of a bridge thread's samples.
Those runs, at 1.4 and 2.2 M frames/s on shared CPUs, include idle polling.

`replay` decides by a packet's descriptor when to submit it, and has discarded the frame by then. It keeps the single call, which is 8% of its samples with the clock.
5 M TCP packets took 1.06 to 1.18 s, against 1.38 to 1.64 s before and 1.21 to 1.62 s for 09ed483 (three runs each, not alternated).

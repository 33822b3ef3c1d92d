# Steering: from a descriptor to its request, and from a reply to its result

## Problem

With 16 service cards and 14 embedded workers on 32 vCPUs (Zen 3, no AVX-512), a packet cost a worker 110 ns without its polling, and an interface card 35 to 60 ns. The roofline is about 15.
A request had grown to 25 or 29 bytes, and a cache line between two busy cores costs 25 ns.

## Method

`packet_path_benchmark` answered every request within its own cycle, so a batch always had one or two verdict groups. Its cards now reply after a random number of cycles, defer some packets,
and one may be slow. It runs on one thread, so it has no transfer between cores. Other jobs loaded the machine, and with it the other hardware thread of each core. Figures are ns per packet, medians of alternating runs.

## Result

A real cluster on four vCPUs, with 300,000 connections in a closed loop. Three alternating runs, in M packets/s; none had a wrong verdict or a refusal.

| | Before (761ac9a7) | After |
|---|---|---|
| One embedded worker, 16 service cards on three vCPUs | 28.1, 28.1, 28.9 | 35.6, 34.3, 35.8 |
| One interface card, 8 service cards on two vCPUs | 21.6, 25.4, 23.9 | 25.0, 26.9, 26.0 |

The benchmark, from descriptors to request messages and from replies to verdict groups. Replies take 1 to 3 cycles, and 4 or 5% are deferred.

| Links, packets per cycle | Requests, before | After | Replies, before | After | Bytes, before | After |
|---|---|---|---|---|---|---|
| 16, 2,048 | 21.6 | 14.3 | 6.4 | 6.1 | 27.6 | 21.7 |
| The same, 10% deferred | 22.0 | 14.2 | 8.6 | 8.2 | 27.6 | 21.7 |
| The same, 5%, one card 200 cycles late | 24.5 | 16.5 | 9.1 | 8.9 | 27.6 | 21.8 |
| 48, 2,048 | 22.7 | 15.9 | 7.8 | 7.7 | 28.0 | 22.4 |
| 48, 256 | 33.8 | 29.8 | 16.6 | **17.7** | 32.5 | 29.2 |
| 1,000, 2,048 | 54.7 | 54.0 | 29.7 | 30.2 | 39.9 | 38.3 |
| 16, 64 | 37.7 | 37.9 | 18.6 | **20.7** | 34.3 | 31.8 |
| 16, 1 | 179 | **209** | 110 | **125** | 56 | 56 |

Messages of a few packets gained nothing, and a single packet lost 45 ns.

## Changes

| Change, by itself | Before | After |
|---|---|---|
| Two descriptors per AVX2 vector, with VAES: an IPv6 key; an IPv4 key | 11.7; 3.1 | 5.3; 2.3 |
| The same without VAES | 11.7; 3.1 | 8.5; 3.1 |
| Shared origins and 16-bit numbers, 16 links (6.8 together with the hash, whose 4.7 are subtracted) | | About 2 less |
| Queue slots are taken before the handles are written: requests with 16; 48 links | 14.9; 15.9 | 13.9; 15.8 |
| Common verdicts are applied without a branch, and the others undone: replies with 5; 10% deferred | 6.4; 8.6 | 6.1; 7.8 |

These have no figure of their own. A poll without replies no longer scans the batches that keep their verdicts, which was probably most of the 10 to 18% of `flush_verdicts()` in an underloaded worker.
A held partition slows only the link that it awaits. The client reserves and compacts no storage for an embedded card's batches, and compaction copies without a call.

**The hash.** The endpoints are now always ordered in AVX2, and only the AES rounds have two forms, so one implementation serves 128 and 256 bits. Eight pairs at a time beat four (7.1 against 8.1 ns, in a slower period).
The AVX-512 kernel could not run on this machine. It is unchanged, except that its CPU test moved to `get_max_aes_width()` and the new code converts its last one to three descriptors. The unit test compares all widths that a CPU has.

**Numbers.** Consecutive batches with one base number, device path and time share a `BatchOrigin`, and a handle carries the low bits of its number. So a message has one comparison per packet, and work only where the origin changes.

- *A run of 16 bytes with all fields* was the first format. Where each request has an ingress of its own, it took 18 bytes in place of 8, and a simulated cluster on saturated links delayed packets by 92 ms in place of 5.
- *8 bytes, and 8 more in a delayed message,* still failed one saved packet in 4 of 41 simulated floods, against none. Now each field is an optional column, and a message with short runs has whole numbers, so no message is longer than before.
- Not built: one byte per request and a base for each batch, which takes 3 bytes per request with 16 links and 5.4 with 48.

The simulated peak on saturated links rose from 385,000 to 632,000 packets a second.
The rate at low delay rose less, probably because only the long messages of the peak have 16-bit numbers. At 70% of the new peak, saved packets wait over 25 ms without any event: in 4 of 8 seeds, and in 6 of 9 later ones, for 26 to 61 ms.
`loaded_links_delay_saved_packets_by_at_most_25_ms_without_an_event` is its expected failure. The two scenarios of a removal on such links therefore run at 60%, which is still 41% more packets than before.

## The redesign

`experiments/steering_layouts.cpp` has the steady path of four layouts, with the product's hash. It omits failures, verdict groups and links, so it bounds their gains. Median (range) of nine alternating runs:

| Layout | 16 links | 48 | 1,000 |
|---|---|---|---|
| A handle per packet; the message is gathered from batch storage | 12.2 (12.0-18.4) | 12.5 (12.4-12.7) | 23.5 (23.3-23.8) |
| No handle: a mask per batch and link | 13.5 (13.4-14.3) | 16.1 (16.0-19.7) | 27.9 (27.6-28.5) |
| Each request goes straight into its link's message | 11.4 (11.3-11.6) | 12.0 (12.0-12.1) | 42.5 (40.3-43.9) |
| The same, and the message is the only copy | 11.7 (11.6-11.9) | 12.4 (12.3-12.6) | 35.0 (34.8-38.8) |

The handles stay. A mask has four packets with 16 links and two with 48, so the loop over it is mispredicted. Writing straight into the message saves at most 0.8 ns of a worker's 28, costs 12 to 19 with 1,000 links,
and would need a second encoder for re-sent packets. So neither was built in the product.

## Failures and wrong guesses

- Positions in place of pointers to the queue slots need no special case for a full queue, but took 15.4 ns against 14.9.
- Without a branch per verdict, messages whose verdicts are all deferred took 16.5 ns in place of 13.0. They keep the branch. Recognizing them by the first verdict alone misjudged the generator, whose batches start with their writes, so the last counts too.
- No gain: a binary search of fixed length for deferred replies, no prefetch in the gather loop, an unrolled column writer, and a steering table of 4,096 partitions (11.9 against 12.2 in the experiment).
- `Workload::fill_batch()` seemed to cost four times as much as in 09ed483, but its steady path is unchanged. After a refused connection it filters every packet, and the profiled run had refusals.
- The clock has 2% of a saturated worker. Its larger share in profiles is polling, so it was left alone.
- The single-seed scenarios of slow and starved cards depend on message sizes. `card_with_a_slow_cpu_loses_its_load` failed for three of six seeds before this change and for two after it, including the default one until the detector changed.
  At most 256 requests per message seemed to cure a similar scenario (16 of 16 seeds against 6 of 9), but not this one, and was dropped.

## What separates the path from its roofline

One embedded worker with 16 links takes 28 ns per packet on a shared machine. Shares of one profile:

| Stage | ns | Roofline | The difference |
|---|---|---|---|
| Generator | 5 | 6 | |
| Hash | 5 | 3 | AES is 33 of about 100 instructions per IPv6 pair. The others order the endpoints and make the format |
| Steering table and queues | 3.5 | 1 | A cycle evicts the table from the first-level cache, and a queue's end depends on its last store |
| Encoding | 3.5 | 1 | Each request is read again from the second-level cache, by two loops |
| Replies | 3 | 0.5 | One update of a batch per packet, and a search per deferred reply |
| Verdict groups and batches | 3 | 0.5 | A deferred packet is usually a group of its own, which the router, the client and the generator each match |
| Links, clock, polling and sleep | 5 | 3 | |

No stage has more than 2.5 ns to give. The larger lever is the size of messages: a message and its reply cost about 850 instructions, so with two packets in each the router takes 84 ns per packet in place of 20.
While a link is congested, every packet still takes the slower admission path; that was not measured.

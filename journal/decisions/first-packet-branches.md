# First packets against 09ed483

## Problem

With [the short path](short-write-path.md), saturated cards still took first packets at only 0.77 times the rate of 09ed483, and limits, the flow log and SYN cookies had since added tests to it.

## Where the time goes

`bench/run.py compare --only T4-first` on an idle Zen 3 guest with 32 vCPUs. Cells are percentages of the samples of the nine service cards, from one profile each.
The interface cards and the generator mostly polled. The last column is at 16.5 M first packets/s, or 545 ns of a card for each.

| Part | 09ed483 | a6862fa0 | ns |
|---|---|---|---|
| Owner: decode, probe and collect. One page walk | 11.5 | 11.5 | 63 |
| Owner: sort, and prefetch the header and the remainder. 0.7 walks | 7.8 | 8.0 | 44 |
| Owner: decrypt, decide, admit, insert, log, append | 18.5 | **24.0** | 131 |
| Owner: classifier | 4.3 | 4.4 | 24 |
| Owner: the overload sketch, which samples one connection in 16 | 1.8, and parts under 0.7 | 5.1 | 28 |
| Owner: release the verdict | 1.6 | 1.8 | 10 |
| Replica: prefetch. 1.7 walks | 16.3 | 14.3 | 78 |
| Replica: apply and log | 6.8 | **8.6** | 47 |
| Links, sweeps and the rest | 31 | 22 | 120 |

The three loops that wait for page walks take about 150 ns, which alone is 2.5 times the roofline of 60. The target of 1.6 times allows 270 ns, so it needs the other 395 to fall to 120.
The difference from 09ed483 is in the two bold rows: results, packet numbers and change times.

## Changes

Instructions and mispredicted branches per first packet, on both cards and without the copying of growing tables, from
`valgrind --tool=callgrind --branch-sim=yes --toggle-collect='*run_service_cards*' service_card_benchmark --no-arena --profile first-packets --connections 0 --duration 0.05 --packet-rate 8e6 --partitions 64 --record-limit 1000000`.
Equal code differs by about 20 instructions, in `memcpy` and in table growth, so the brackets have the owner's loops over first packets and the replica's `apply_items()`.

| After each change | Instructions | Mispredictions |
|---|---|---|
| 09ed483 | 1,347 (557, 178) | 2.59 |
| Before limits, 8ba53fc8 | 1,560 (625, 245) | 3.44 |
| With limits, unused | 1,610 (668, 245) | 3.94 |
| No branch on the change time in a stream item, or on the family in an insertion. A new record is built in a register | 1,624 (656, 272) | 2.91 |
| With the flow log and SYN cookies, unused | 1,627 (656, 272) | 2.91 |
| A policy without statements has its own instance of the loops, and the origin is computed where it is used | 1,577 (606, 272) | 2.79 |
| `is_stream_payload()` has one branch. The compiler had split it, into a first that tells datagrams from SYNs | 1,583 (611, 272) | 2.42 |

So unused limits had cost 43 instructions, which are gone, and the flow log and the cookies cost nothing measurable. `short-tcp` rose from 1,338 to 1,379 instructions per packet, against 1,706 of 09ed483:
its branches were predictable, so it only pays for their removal. It was not timed again.

`AddressSketch::hash_key()` stored its two words and loaded them as one vector, which waits for all earlier stores. That load had 30% of the function's samples.
Without the SLP vectorizer the words stay in registers, and the function fell from 2.3% of a card to under 1.4%.

| M first packets/s, alternating | Its runs | 09ed483 beside them | Ratio |
|---|---|---|---|
| a6862fa0 | 17.9, 15.9, 16.5 | 20.9, 17.2, 21.7* | 0.87 |
| With the fourth row above and the sketch's change | 19.2*, 18.4, 18.3 | The same | 0.96 |
| With all changes, on another guest | 19.4, 18.1, 20.5, 20.8, 19.1 | 20.6, 21.0, 19.6, 21.8, 20.8 | **0.93** |

A run with * refused about 2,000 connections and does not count. The second run of the first two rows was profiled. **1.0 times is not reached.**
The runs differ by more than the changes do, so the gain is uncertain: with all cards in one thread, sharing a CPU with the other builds, the fourth row gained nothing
(423, 370, 417 ns against 421, 363, 414), and the sketch's change 2% (416, 360, 405; 09ed483 took 404, 332, 397). The last two changes were not timed alone.

## What failed

A temporary build drew a variant for each chunk of lookups, or for each group of 32 items. Cells are cycles per first packet, in three processes on a shared machine. Equal code differed by up to 4%.

| Owner | Unchanged | Changed |
|---|---|---|
| Prefetch the slot, the header and the remainder again, one request ahead; two ahead | 470, 509, 602 | 459, 489, 588; 470, 500, 599 |
| No second prefetch of the slot | The same | 467, 507, 635 |
| The remainders' second lines in a loop of their own | The same | 462, 507, 586 |
| The remainders of a whole chunk in one loop | The same | 483, 527, 648 |
| No result log, which is incorrect | 475, 479, 490 | 453, 453, 461 |
| Streaming stores for the log; `prefetchw` 32 entries ahead | The same | 470, 482, 483; 471, 467, 478 |
| Two prefetches for each stream item, not three | The same | 456, 460, 460. Within the noise, and it gained when it was added |
| No table of write numbers, which is incorrect | The same | 458, 458, 469 |

| Replica | Unchanged | Changed |
|---|---|---|
| One prefetch for each page in a short loop, then the other lines | 203, 208, 246 | 305, 312, 357 |
| Prefetch the next item's header again; also its slot and remainder | The same | 202, 206, 245; 197, 203, 249 |
| No result log, which is incorrect | 205, 208, 209 | 192, 195, 196 |
| Streaming stores for the log; the prefetch loop twice | The same | 207, 209, 211; 202, 206, 208 |

- A path of its own for the replica's creations took 268 instructions in place of 272. `-O3` changed no count by 1%.
- **One append for the stream, the result and the waiting verdict is still not built.** Removing the result log altogether gains 5 to 6% on each card, which bounds what merging it could.
- Wrong guess: that the loads of prefetched headers and slots, which have a third of the samples of `apply_items()`, wait for lines that a second prefetch could bring closer.

## On Zen 5

Three real service cards with 16,384 partitions changed their variant every 2 ms, during `T4 --connections 8M --capacity 56M`. Cells are the time in `handle_messages()` for each first packet,
relative to the unchanged code's 200 to 250 ns, in one or two runs. Equal code differed by up to 0.005.

| Variant | Time | Kept |
|---|---|---|
| Replica: each item prefetches the one 3 KiB later | 0.986 to 0.995, in nine runs | No: 1.005 and 1.006 with 16 cards on Zen 3 |
| Replica: addresses and prefetches in one loop; groups of 64; one loop for each page; first lines first | 1.000 to 1.007 | |
| Replica: no second bucket, and a probe with branches | 1.018, 1.000 | |
| Replica: prefetch again two or four items ahead | 1.000 | |
| Replica: 65 bytes of remainders in place of 48; 96 bytes; a third bucket too | 0.988, 0.995; 0.994, 1.000; 1.002, 0.999 | No: hardly above the noise |
| Replica: a second pass that prefetches the exact remainder | 1.016, 1.019 | |
| Owner: groups of 16 or 64; chunks of 64 | 0.990 to 1.010 | |
| Owner: remainders in the sorting loop | 1.063, 1.046 | |
| Owner: prefetch again one request ahead | 1.010, 1.005 | |
| No prefetch of the sketch; two for each stream item; none of the write number | 0.993 to 1.009 | |
| No prefetch of a remainder's second line, on the owner; on the replica | 1.065, 1.074; 1.036, 1.043 | |
| The result log prefetched 32 entries ahead, or as non-temporal | 1.000 to 1.004 | |

The sweep takes 5 to 6 ns for each first packet. Prefetching a whole step cost it 2 to 3% more, and skipping records younger than 1.25 s saved 11% of it, or 0.6 ns.

**Page walks on a mispredicted path.** A prefetch that misses the TLB blocks retirement here too. In a loop with 56 ns of computation for each random line of 2 GiB, prefetches in batches of 32 took 80 to 83 ns
for each line, and a rolling prefetch 160. A prefetch that never retires blocks nothing: with four of them after a `call` whose return address is then replaced, as in a retpoline, and an ordinary prefetch later, the loop took 57 ns.
In the cards that gained nothing (0.985 to 1.021). The owner's wait for remainders mostly disappeared from the profile, but the mispredictions cost as much. A replica's 1.7 walks take longer than its 35 ns of computation,
so it still waited. Spreading all 3.4 walks over the computation of both roles might gain 20% (an estimate). It would interleave requests with stream items, and it fails with a shadow stack, so it was not built.

On an idle Zen 3 guest, ef799535 with those probes took 17.5*, 17.1 and 20.5* M first packets/s in `compare`, alternating with 21.2, 16.9* and 22.0 of 09ed483. The full `T4` gave 0.95 and 0.99 M per card core against 1.07 and 1.15,
with one more clock reading in each cycle. **That is 0.86 to 0.89 times, so the miss remains.** No choice of prefetches closes it on either host: what is left is the page walks, which both builds have, and the instructions for results and packet numbers.

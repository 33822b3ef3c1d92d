# Flow ids

## Problem

The chassis's profile was flat, and both of its limits were bytes: cache lines and page walks on one machine, bandwidth
between machines. An IPv6 packet moved a 48-byte request and touched a 64-byte slot, only so that its owner could compare
a 40-byte key.

## Roofline

The costs are those of [packet-path-speed.md](packet-path-speed.md): 8.6 ns for a line from another core, 17.7 ns for a
random updated line. A `mobile` request now averages 20 bytes, not 41.

| Stage | Lines per packet | Before, ns | With ids, ns | Measured at 297 M packets/s, ns |
|---|---|---|---|---|
| Generator and client | 0.64 out, 0.1 in; 6 ns to generate | 12 | 12 | 16 |
| Interface card | 0.64 in, 0.32 out; 5 ns for the id | 15 | 13 | 28 |
| Owner, lookup | 0.32 in; 1.15 of table | 27 | 23 | 27 |
| Writes, polling, switches between cards | 0.03 x (2 messages, 1 slot) | 2 | 2 | 33 |
| Total | | 56 | 50 | 104 |

So bytes alone promise 12% on one machine. The lookup is near its roofline; the rest is not.

## Decisions

**The id** is CBC-MAC over three blocks. The first two hold the remainder, so the last can be recovered by one decryption
and two encryptions. A 128-bit universal hash in place of the first two blocks needs seven carry-less multiplications, which
by instruction counts cost more than their 20 AES rounds. It was not built.

**Two tables per partition, of one type.** The proposal had one table for both families. Its slots would need a family bit and
an index into a dense array of remainders, and a slot has no spare bit: 16 bytes of id, 8 of acknowledgement numbers, 4 of
time, 4 of flags. These are computed, at a load factor of 0.75 and without fragmentation.

| Option | Bytes per IPv4, IPv6 record | Lines per IPv6 creation | Outcome |
|---|---|---|---|
| 64-byte IPv6 slots | 43, 85 | 1 | The release's layout. **Not built with ids**, so the gain of the small slot is not isolated |
| One table, a column of indexes, dense remainders | 48, 72 | 3 | Not built: two of the misses depend on each other, and the array must grow under load |
| One table, the index in the id's 16 partition bits | 43, 69 | 2 | Not built: it limits a partition to 65,536 IPv6 records |
| One table, remainders parallel to the slots | 75, 75 | 2 | No smaller than before for the 70% mix |
| **A table per family, remainders parallel to the IPv6 slots** | 43, 75 | 2 | Kept |

The family is one bit of the view's index, so there is one lookup loop, and the table, the sweeps and the replica's code
are no longer templates. Remainders lie before the slots in reverse order, so a 16-byte view locates both.

**A short request that misses.** Returning it to the interface card breaks the order: a later packet that is already on the
link can find the record that the repeated one creates, before a packet between them is repeated. Suspending the link
restores the order, but costs a round trip per miss. So the owner holds the request, by id, and any message with the key
releases all that are held.

The alternative sends every remainder in a column that the owner neither prefetches nor reads without a miss
(`experiments/remainder_column.patch`). Chassis, 12 M connections, M packets/s, alternating:

| Ask on a miss | Always send |
|---|---|
| 238, 251, 256 | 231, 245, 255 |

Asking is no slower even on shared memory, so it is the only mechanism. A link on which 1/16 of the requests miss sends all
remainders for its next 4,096 requests. That threshold is an estimate of the break-even point, and was not measured.
It [proved far too high](write-path.md#misses).

## Changes after the first version

The first version was **slower than the release**: 191 against 253 M packets/s with 150 M connections, and 253 against 299
with 20 M. Profiles of the chassis found three causes. Each figure is a share of a profile, not a throughput.

| Cause | Before | After |
|---|---|---|
| Encoding computed each request's format in a loop of 48 instructions, whose loads of the requests then did not overlap. The vector code that computes the id now sets the format, and the loads have a loop of their own | 26% of an interface card | 15% |
| A dirty record read a 128 KB table of write numbers, although its partition had no write in flight. The remainder was compared through a copy that defeated store forwarding | The executor had 14% of a service card | 6%, with a longer warm-up too |
| A verdict group passed by value through a virtual call stalled twice | 6% of an interface card | Not profiled again |

## What did not help

Chassis, 12 M connections, 1.5 s, M packets/s. Each row's runs alternated with its baseline. Ten runs of one build, with
settings that made no difference, gave 278 to 327.

| Change | Baseline | Changed |
|---|---|---|
| A backlogged card keeps its core for 400 us | 266, 256, 268 | 243, 250, 254 |
| That, and one small stream message per round trip instead of four | 266, 256, 268 | 238, 251, 256 |
| Run the stages after every 256 lookups, so that lines and translations stay cached | 260, 257, 252 | 252, 252, 265 |
| Coalesce verdicts for up to 1 ms, not 250 us | 252, 252, 265 | 246, 232, 231 |

Wrong guess: single runs had shown the first two rows as gains of 15% and 9%. A run whose tables are still being faulted in
gives about half the rate.

The rate seemed very sensitive to an interface card's input budget per cycle: single runs with 48, 96, 192, 384 and 768 KB gave 156,
208, 252, 283 and 296 M packets/s, the last two with the faster encoding. But in alternating runs 576 KB gave 246, 251 and 247, against 248, 263 and 255
with the present 192 KB.

## What limits the chassis now

- **Page walks.** One prefetch instruction has 21% of the service cores, 12 ns per packet. Smaller slots did not shorten it:
  a card's owned slots still span 78,000 small pages of the host. Tables are sized for their limit, so at 150 M connections
  they are a third full.
- **The generator.** A worker needs 13 to 15 ns per packet, so five cannot exceed about 350 M packets/s, nor the dedicated
  layout's four about 300 M. A quarter of that copies descriptors twice.
- **Instructions.** These virtual CPUs behave like hyperthreads, and retire about 5 instructions per ns. Decoding a request,
  with its miss on the view, takes 5.5 ns, and the steady check 5 ns.
- **Writes** are prefetched and decrypted in stages, but policy, admission and replication still run one request at a time.

## Result

Alternating runs against 1f1bd9e. The new build also has all other changes since then, among them longer stream items, one more check
on the steady path, and replicas that evaluate the policy. **Ids were not measured alone.**

| | 1f1bd9e | With ids |
|---|---|---|
| Chassis, 150 M connections, 2 M new a second, M packets/s | 235, 225, 228 | 213, 234, 213 |
| Chassis, 12 M connections | 281, 265, 272 | 248, 263, 255 |
| Service cards of the chassis, GiB | 61.0 | 55.4 |
| First packets per card core, M/s, one run | 1.26 | 0.93 |
| UDP on loopback, M verdicts/s per core, one run | 3.8 | 4.2 |
| [Eight hosts](host-path.md), M packets/s each | 5.5-6.1 | 9.2-9.5 |

**On one machine the new build is about 6% slower, and between machines 1.6 times as fast.** The proposal expected 1.2 to 1.3 times on one machine.
Side by side, the two profiles have the same shape: what the smaller messages save, two more AES blocks and the encoding spend. The skeleton behind
the proposal did little but move bytes, so bytes were its limit; the product is limited by instructions and page walks.

The loss on first packets has no profile yet. An IPv6 creation now touches a second line on both cards, and decrypts its key.

Over 120 s after a warm-up of 130 s, with 231 M records at the end, the chassis gave 200 to 223 M packets/s in each 10 s, with no trend. A fresh
cluster gave 321 M a minute later, and three more gave 213 to 234 M after ten minutes. So a cost of the steady state is neither shown nor ruled out.

With staged writes (46ff5ab), on a slow guest without AVX-512, the fresh chassis had 1.16, 1.07 and 1.11 times the release's rate, and first packets
0.89, 0.84 and 0.94 times. The sustained rate rose during its run, as the host became less busy, so the steady state's cost is still not isolated.
Twelve embedded workers had 0.65, 0.60 and 1.01 times the standalone rate, although eleven had reached 451 M packets/s with 3 M connections on a faster guest. That is
not traced. For comparison, 659782b had sustained 213 M packets/s in 57.6 GiB on a family 26 guest, at 145 ns of CPU per packet.

## Where the chassis's time goes, standalone and embedded

One run each of e0db799, with 150 M connections and 2 M new a second, on a family 26 guest in a slow hour: 137 M packets/s standalone, and 127 M with 11 embedded workers.
Cells are ns of all 32 vCPUs per packet, from 2 s of `perf record -a`, grouped by function.

| Stage | Roofline | Standalone | Embedded |
|---|---|---|---|
| Generating and checking | 6 | 13 | 19 |
| The client library and its links | 6 | 25 | 26 |
| Steering; for a standalone card with its links | 13 | 54 | 44 |
| The owner's lookup | 23 | 49 | 53 |
| Writes and sweeps, on both cards | 2 | 39 | 48 |
| The service cards' links, kernel time and the rest | | 43 | 39 |
| Idle | | 10 | 25 |
| Total | 50 | 233 | 253 |

**Embedding saves only the link to the interface card, about 10 ns.** Generating and steering take 11 cores either way. In a worker, generating, steering and links share one core's caches,
which probably explains why each costs more. The workers then limit the rate, and the service cards idle. So twice the release's rate was never in reach: the proposal's skeleton had freed four generator cores for cards.

A slow hour hurts twice. Every stage takes about twice its time at 297 M packets/s, and the 2 M new connections a second stay, so there is a new one per 69 packets and not per 150.

## On another vendor's CPU

All tuning above was done on AMD guests. An Intel Ice Lake guest, with one shared cache of 48 MiB, has the same flat profile. With 150 M connections the chassis carried 80 M packets/s,
and `run_probes` had 19% of all samples, four fifths of them on the eight prefetches of home buckets. No other function had 5%.

Chassis, 20 M connections, M packets/s. Each row's runs alternated with its baseline.

| Change | Baseline | Changed |
|---|---|---|
| 1f1bd9e | 137, 125, 124 | 141, 125, 117 |
| GCC's profile-guided optimization, trained on the same workload | 137, 125, 124 | 129, 121, 131 |
| Ordinary stores for large messages, not streaming ones | 146, 158, 154 | 134, 138, 139 |
| `prefetcht1` for home buckets | 146, 158, 154 | 149, 154, 148 |

None was kept. Wrong guesses: that a flat profile is the case for profile-guided optimization, and that streaming stores pay only between core complexes.
That better code gains nothing suggests that this guest's limit is the latency of page walks and of lines from other cores, not instructions.

Not built: a small second table for the 1% of records that get 60% of the packets, whose translations would stay cached. It could save at most a tenth of the chassis's
time (computed), and every writer, sweep and copy would have to look in two tables.

## As built in 0.4.0

### Requests

A flow id is the 128-bit AES CBC-MAC of the key under the cluster's secret. An IPv4 key is one block, so
decrypting its id returns it. An IPv6 key follows from its id and 24 further bytes, the **remainder**.

| Packet | Request |
|---|---|
| TCP data | 23 bytes: id, packet number, direction, acknowledgement number |
| Other data | 19 bytes |
| Any other kind, a re-sent packet, IPv6 DNS | One more byte, and for IPv6 the remainder |

A packet's number is a 16-bit offset. Its base takes 8 bytes for each run of requests that share it,
usually those of one ingress. A message whose runs are too short for that has whole numbers of 8 bytes.

An owner that has no entry for an IPv6 id asks for the remainder, so the first packet of an IPv6 UDP
flow takes one more round trip. If more than one in 256 of a link's requests miss, it sends
the remainders of all its TCP requests, or of all the others, for a while.

With 2^30 records, a lookup finds another flow's record with a probability of 2^-98. A packet that could
change the record and carries its remainder is compared in full. On a mismatch it is refused as
`table_full`, and counted in `flow_id_collision_count`.

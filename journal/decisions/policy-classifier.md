# Policy classifier

## Problem

A first packet should cost about the same under 10,000 rules as under 10. Each of 48 cards holds a
copy of the classifier, and the simulator compiles a small policy many times per seed. Linear
evaluation (the tests' unoptimized reference) takes 127 ns for 10 rules and 102,000 ns for 10,000.

All times are from `bench/policy_lookup` on a loaded, shared AMD EPYC (1 MiB L2), with new seeds in
each run. They vary by a factor of two between runs and are only indications. Queries are spread
evenly over all rules, which is harder on the cache than real traffic.

## Options

Not built: tuple space search needs ranges and negated sets expanded into prefixes, and one probe per
combination of prefix lengths. Decision trees replicate wildcard rules, so their memory has no useful
bound.

1. **Bit vectors.** Each field maps a value to the rules that match it, through a SIMD B+ tree. The
   vectors are split into blocks of 512 rules, each distinct block is stored once, and a 64-bit
   summary skips blocks that are empty in any field. Rules are grouped by their selective field. Sets
   and negation need no special case, and the worst case is bounded.
2. **Option 1, plus box indexes.** Rules that overlap at most four deep in one field are sorted by
   that field. One search gives four candidates, which are compared without branches. Up to six such
   indexes are built greedily, and the remaining rules go into the bit vectors.
3. **Option 2, with the box indexes searched level by level** instead of one after another.

Nanoseconds per lookup at 10,000 rules, three alternating runs. Ten rules took 28–74 ns.

| Rules | 1 | 2 | 3 | Memory, 1 | Memory, 2 and 3 |
|---|---|---|---|---|---|
| Realistic, IPv4 | 225, 159, 277 | 158, 282, 141 | 185, 239, 211 | 2.1 MB | 0.5 MB |
| Realistic, IPv6 | 155, 253, 381 | 293, 455, 270 | 317, 395, 186 | 2.4 MB | 1.3 MB |
| Overlapping, IPv4 | 724, 545, 832 | 178, 324, 160 | 225, 154, 135 | 5.5 MB | 0.5 MB |
| Overlapping, IPv6 | 684, 801, 786 | 330, 379, 314 | 246, 234, 227 | 5.8 MB | 1.2 MB |
| Worst case, IPv4 | 722, 865, 653 | 1163, 759, 755 | 671, 489, 542 | 4.6 MB | 4.6 MB |

The last row uses only bit vectors in every option, so it shows the noise. An earlier comparison of
options 2 and 3 on realistic IPv4 rules gave 148, 308, 274 against 112, 210, 212.

## Decision

Option 3. Box indexes make overlapping rules 2 to 4 times as fast and the memory 2 to 10 times
smaller. On realistic rules their effect on time is within the noise. Interleaving gains about a
quarter on overlapping IPv6 rules and is within the noise elsewhere. Grouping rules by selective
field was not measured alone. The 7-rule default policy compiles in 33–53 µs.

## Wrong guesses and what is left

- Option 1 was expected to take 50–70 ns. A tree, an offset, a row and a bitmap are four dependent
  loads per field, and the structure exceeds L2.
- The first realistic generator gave every rule its own server address, which would have flattered
  box indexes. Servers now repeat, and some rules have port sets.
- **The goal is missed: 10,000 rules cost about 3 to 5 times as much as 10.** At one first packet
  per 150, the difference is 1–2 ns per packet. The next steps would be a batched `evaluate`, which
  overlaps the searches of several packets, and 64-bit tree keys for IPv6.

## One word per field for small policies

The default policy has 7 rules, yet its evaluation was 8% of a service card's time in T4. With at
most 64 rules in the bit vectors, each interval now stores its 64-bit word directly, which removes two
dependent loads and a 64-byte bitmap per field. Nanoseconds for 10 realistic rules, three alternating runs:

| | Before | After |
|---|---|---|
| IPv4 | 58, 42, 37 | 24, 25, 24 |
| IPv6 | 56, 38, 37 | 40, 30, 30 |

10,000 rules are unchanged: 101-185 ns for IPv4 and 208-288 ns for IPv6 over seven runs, so they now
cost 4 to 9 times as much as 10. That is still about 1 ns per packet of the `mobile` workload, and the
two next steps above were not built.

## Boxes with address ranks

Under load the classifier is [not cached](policy-reload.md#profile-and-roofline), so the lines that a lookup reads count
most. One search per address now gives a 16-bit rank. A box then has 32 bytes in both families and is one SSE comparison,
and an array replaces each index's tree. An index became cheap enough to allow eight, from 32 boxes on.

| The benchmark's 10,000 rules; alternating runs on a loaded machine | Before | After |
|---|---|---|
| Memory | 776 KB | 480 KB |
| Cached IPv4 lookup, ns | 101, 74, 110 | 98, 64, 102 |
| Cached IPv6 lookup, ns | 163, 147, 132 | 135, 97, 141 |
| 10 lookups in each of 128 copies in turn, ns, median of each run | 2,692, 2,672, 3,079 | 1,832, 1,999, 1,273 |

I expected cached lookups to become three times as fast; their gain is within the noise. So is that of prefetching
all windows before comparing any: without it the last row was 1,189, 3,050 and 2,778 ns. An index on a port takes up to 128 KB, so the
synthetic IPv4 policies grew from 0.5 MB to 0.6-0.9 MB.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Cost

`build/release/bench/policy_lookup`, which `scripts/test.sh` builds, measures lookups spread evenly
over all rules. These are the ranges of three runs, each with new random rules, on an AMD EPYC virtual
machine with 32 cores.

| Rules | IPv4 lookup | IPv6 lookup | Memory per card, IPv4 / IPv6 | Compilation |
|---|---|---|---|---|
| 10 | 21–26 ns | 25–34 ns | 2 KB / 2 KB | |
| 10,000, servers, customers and block lists | 87–103 ns | 115–129 ns | 0.7 MB / 0.9 MB | 34–39 ms |
| The same, after another chain with a jump | 100–101 ns | | 0.6 MB | |
| 10,000, nested prefixes and port ranges | 126–138 ns | 164–196 ns | 0.9 MB / 1.3 MB | 49–55 ms |
| 10,000, each wide in every field | 346–368 ns | | 4.1 MB | |
| A set of 1,000,000 addresses | 164–207 ns | 298–397 ns | 9 MB / 35 MB, computed | |

Traffic evicts a large classifier from the cache, so a first packet then costs about 1 µs.

During a load, the service cards of a host compile one after another, about 50 ms each for 10,000 rules.
Each record is then evaluated once more:

| Change | When a record is evaluated | `policy load` takes |
|---|---|---|
| The policy is small: at most 64 rules and 64 KB of classifier | After the activation, by its next packet or a sweep | The compilation |
| The new dropping rules and the removed accepting ones are that small, and no rule ahead of `ct state established accept` matches established packets | The same, against those rules first | The compilation |
| Any other | Before the activation, at a pace that yields to packets. **The old policy applies until then.** | Per million records of a card, about 0.7 s more without traffic, 5 s with it, and up to 14 s under overload |

A load also waits for the sweep of the previous one, which takes up to 3 s per million records of a card.
Performance has the delay of packets.

`bench/run.py block-list --service-cards 12 --interface-cards 4 --connections 2M --capacity 6M --rate 5M --events 3 --warm-up 2`
gave these figures in three runs on the same machine, with SQLite. Nothing was refused.

| Event | Longest command | Worst delay of a packet |
|---|---|---|
| None | | 0.4–2.4 ms |
| Loading 1,000,000 IPv4 prefixes | 3.0–3.2 s | 2.2–3.0 ms |
| Adding one address to them | 0.09 s | 1.7–6.8 ms |
| A card crashes during such a load | | 3.7–5.7 ms |

Parsing a million prefixes briefly takes up to 420 MB. Both the command and the leading controller do it.

# The keyed flow hash

## Problem

The interface card orders the endpoints of every packet and hashes them. The hash picks the card and
the table slot, so it must be a pseudorandom function of the whole key under the cluster secret, and
equal on every CPU. The budget for the whole packet path is about 100 ns; the goal here was 2 to 3 ns.

## Options

`experiments/hash_variants.cpp`: random directions, batches of 256, best of 50 passes, GCC 12, AMD
EPYC with AVX-512. The machine was shared with other work, so the figures are indications.

| Hash | Endpoint ordering | IPv4 | IPv6 |
|---|---|---|---|
| SipHash-1-3 | none | 10.6 ns | 19.5 ns |
| SipHash-1-3 | scalar compare and swap | 27.9 ns | 39.6 ns |
| AES-128 CBC-MAC, AES-NI | scalar compare and swap | 29.0 ns | 46.2 ns |
| AES-128 CBC-MAC, AES-NI | vector, branch-free | 2.6 ns | 13.1 ns |
| AES-128 CBC-MAC, VAES, 4 per vector | vector, branch-free | 1.1 ns | 4.7 ns |

Each change by itself:

- Vector ordering saves 26 ns (IPv4) and 33 ns (IPv6). It is the largest gain.
- AES in place of SipHash saves at least 8 ns and 6 ns, but only once ordering is branch-free.
- VAES saves 1.5 ns and 8.4 ns.

Wrong guess: that the hash function would dominate. With scalar ordering AES is slower than SipHash.
The probable cause is that the mispredicted direction and the 16-byte load of freshly swapped fields
keep consecutive packets from overlapping, which exposes the latency of 10 or 30 dependent rounds.

## Decision

Full 10-round AES-128 in CBC-MAC mode, with one derived key for each address family, because CBC-MAC
is pseudorandom only at a fixed length. VAES is selected at run time. A unit test pins the values to
OpenSSL's, and another compares the wide and the narrow code on every batch length.

The canonical order compares addresses as little-endian integers. Any total order serves, and this
one needs no byte reversal.

IPv6 misses the goal. Not built: four-round AES as a universal hash for its first two blocks. It would
cut 30 rounds to 18, about 2 ns by extrapolation, but replaces a standard construction with one that
needs its own argument.

## Adversarial tuples on a running cluster

`replay` of 3.2 M packets of 40,000 IPv4 UDP connections on 4 + 2 cards, three alternating runs on a busy
machine. The differences are within the noise.

| Tuples | Seconds | Fullest card above the mean |
|---|---|---|
| Random | 0.59, 0.59, 0.91 | 1.6% |
| Only the source port differs | 0.82, 0.76, 0.60 | 1.2% |
| All in one quarter of another cluster's ring, in hash order | 0.74, 0.75, 0.66 | 0.8% |

## IPv6 through a universal hash

The hash was 8% of an interface card, and service cards compute it one key at a time, where the latency of 30
rounds counts in full. An IPv6 key is now compressed to one block by carry-less NH, and that block is encrypted:

    block = (a0 ^ k0) * (a1 ^ k1) ^ (b0 ^ k2) * (b1 ^ k3) ^ tail

a and b are the addresses in 64-bit halves, k is secret, and * multiplies polynomials over GF(2). Keys that
differ only in the tail never collide. If they differ in a0, their blocks differ by (a0 ^ a0') * k1 plus terms
without k1; polynomials have no zero divisors, so at most one of the 2^64 values of k1 makes that zero. The
other halves are symmetric. A pseudorandom function of a universal hash is pseudorandom up to its collisions,
here 2^-64 per pair, far below the 2^-32 of the output itself.

Best of 2,000 passes over 256 cached keys, ns per key, three alternating runs:

| | CBC-MAC | NH and one block |
|---|---|---|
| A batch with VAES, ordering included | 3.14, 2.88, 3.06 | 1.75, 1.87, 1.73 |
| One key at a time, AES-NI | 9.13, 8.73, 9.18 | 2.09, 2.14, 2.07 |

The pinned IPv6 value comes from OpenSSL's AES and a multiplication by shifts.

## Structured tuples on a running cluster

`bench/key_patterns` opens 1 M connections of each kind on 3 + 4 cards, and times them in a closed loop from one client.
M packets/s, three alternating rounds:

| Tuples | IPv4 | IPv6 |
|---|---|---|
| Random | 113, 139, 138 | 77, 96, 98 |
| One pair of addresses, a counter in the ports | 121, 128, 153 | 76, 83, 93 |
| Equal in 8 bits of the hash under another key | 133, 127, 151 | 79, 90, 98 |

The fullest card was 0.04% above the mean.

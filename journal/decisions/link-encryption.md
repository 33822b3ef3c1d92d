# Link encryption

## Problem

The UDP links carry subscribers' addresses, and had only a GMAC tag. Encryption was to become the
default if it cost under 5% of T5.

## Measurement

Unconditional AES-128-GCM was measured alone on an idle 32-core guest, in six alternating runs of
`bench/run.py T5 --duration 6`.

| M verdicts/s per core | Runs | Median | Mean |
|---|---|---|---|
| GMAC | 2.15, 2.70, 2.86, 2.75, 2.77, 2.36 | 2.73 | 2.60 |
| GCM | 2.37, 2.37, 2.60, 2.57, 2.37, 2.60 | 2.47 (-9%) | 2.48 (-4.5%) |

One 1,472-byte datagram went from 521 to 708 ns, on a loaded machine. The runs differ by more than
the effect, so they do not show a cost under 5%. Encryption is therefore off by default.

## Where the setting is

- A cluster setting arrives over the links that it would configure, and relays and plain clients
  read no settings.
- A flag of each process lets one host send plaintext unnoticed, and needs a restart.
- **A property of the key** was chosen. Every party reads the key file, a frame's key id selects the
  mode, and a [rotation](key-rotation.md) changes it under load. Each mode derives its frame keys
  with its own label, so a file with an edited mode fails authentication and repeats no nonce.

A `key rotate` without a flag keeps the mode. The first version turned encryption off there, because
CLI11 treats a flag bound to `std::optional<bool>` as a counter and assigns it 0.

Both modes are one GCM call: without encryption, the body is additional authenticated data. The
switchable form has not been measured again.

# When a dirty record becomes clean

## Problem

A packet that found a dirty record waited for its partition's last write, and cleared the flag only if that was already
acknowledged. The chance of that is about exp(-partition's write rate x round trip): 96% at 140 writes a second and 0.3 ms,
25% at 10 ms, and 0.4% at ten times the rate and 4 ms (computed). Established connections then stay off the steady path
and wait for unrelated writes. `verdict_waits_only_for_the_writes_of_its_own_record` reproduced it.

## Options

| Option | Outcome |
|---|---|
| Queue each write, and clear the flag on its acknowledgement | A second table lookup per write, and the record has no room for a number that tells a later write apart |
| Queue a pointer to the slot | Inserts, deletions and resizing move entries |
| Compare `last_seen_ms` with the time of the last acknowledged write | A connection with a packet in every round trip never becomes clean |
| **One array per card: the last write number for each of 16,384 hash values** | One store per write and one load per dirty packet, in 128 KiB |

A collision only makes a verdict wait longer, and never longer than before, because the partition's last write still
bounds the number. With 1,365 partitions on a card, the three chances above become at least 99.6%, 89% and 63%
(computed). Throughput was not measured separately.

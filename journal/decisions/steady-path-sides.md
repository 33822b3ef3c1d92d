# Established packets under source validation

## Problem

The steady path sees neither a packet's addresses nor its devices. A record was steady only if no rule ahead of the established rule could match it on any device. Every connection has a direction that
`iifname "inside" ip saddr != @own drop` would match on the wrong device, so under such a rule none was steady.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Check the sources on the interface cards | They have no policy, and it is a lookup for each packet. |
| Compare each packet's path with its record's | That is in a second array, so it costs a cache miss. It also fails for a reply through another bridge. |
| Expect the original direction on the inside | Needs no bit, but leaves out the connections to public servers. |
| **Two sides of paths, and a generation for each orientation** | A record has no spare bit, but the steady path already compares its policy generation. |

The first device match ahead of the established rule divides all paths in two. The policy alone defines the sides, so they are equal on all cards and do not change when a path is registered.
A policy with sides takes two more generations, which mean "steady if the direction from the low endpoint arrives on side 0", or 1, "and the other on the opposite side". A record that passes on
every path keeps the plain generation. Otherwise it would never be steady for a client whose two directions are on one side.

An entry on the wire has the steady flag and the policy's version, and the receiver gave it the plain generation. A new owner would thus have accepted forged packets. The side now travels in the version's top bits.

## Cost

Instructions of the service cards per packet of the `mobile` profile, with callgrind, on a shared machine: the difference between `--duration 0.3` and `0.1` of
`service_card_benchmark --no-arena --connections 30000 --record-limit 200000 --partitions 256 --service-cards 2 --interface-cards 2 --packet-rate 8e6`. The operator's policy ran with `--devices`.

| Policy | Instructions | In the probe loop |
|---|---|---|
| The default, before | 184.2 | 68.9 |
| The default, with the side check in the common probe loop | 186.9 | 70.9 |
| The default, with a probe loop of its own for sides | 185.4, with unrelated changes of first packets | 68.9 |
| An operator's, without its limits and its prerouting rules | 191.6 | 69.0 |
| With its prerouting rules, and sides that a decoy rule has made useless, as before this change | 1,492 | |
| With its prerouting rules | 222.3 | 78.7 |
| The whole file | 228.2 | |

A data packet thus costs about 13 instructions more under source validation, and **not nothing**. The other 18 per packet are from handshakes and closes, which evaluate the policy and so cannot use the
`TransitionCache`. A policy with sides also uses the portable probe kernel on a CPU with AVX-512; this machine has none, so that cost is not measured.

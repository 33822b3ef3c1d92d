# Limits, logs and `reject` in the compiled policy

## Problem

A mobile operator's ruleset had 9 rules with a limit, 3 with `log`, 4 with `reject` and a prerouting chain, and did not load. A policy was a pure
function of a packet: the first matching rule decided. A limit makes a rule conditional on state, and both it and a log have effects whose order nftables defines.

## Evaluation

Only the last option was built.

| Option | Assessment |
|---|---|
| Return the limits of the deciding rule, and evaluate again without that rule | Misses a limit or log in a rule that then does not match or has no verdict, and a limit before a jump. |
| Return a bit mask of the reached statements | At most 64 statements, and stored policies have `log` in any number of rules. |
| **Statements in the [list with forward skips](policy-chains.md), and a handler** | A rule is split after each run of statements. Each part has a second skip, for a false condition. Statements at a rule's end share its entry, so `log drop` stays one rule. A policy without statements or skips runs no loop, as before. |

Elements of a concatenation can overlap, so a part that has run its statements skips its other entries.

## Saved connections

A policy load evaluates each record again, and must not let a limit end it. Assuming that every limit is met fails for `limit rate over 10/second accept`, and for a
connection that was admitted by a later rule while an earlier limit was exceeded. So an evaluation without a handler accepts if any outcome does. All skips go forward, so following the
lowest pending index visits each rule at most once. A test compares that with all outcomes of up to 8 limits.

## Limits on established packets

They would need work on every packet, so they are an error. On the flattened list, `iifname x jump c` makes the `ct state established accept` in `c` look conditional, and the
limits after it would be wrong errors. The check therefore follows the written chains. `limit rate 10/second log` at the head of a chain has always loaded, so it only gets a warning.

## What the kernel comparison found

Random policies use limits of `1/week burst N`, whose outcome depends only on the order of the statements. nft puts the protocol match of `reject with` at the start of the
rule, and the first version did so always. Seed 58 differed: nft adds none if another match implies it, so a limit before that match sees both families. 600 seeds then agreed.

## Replies

A verdict is one byte. Seven spare values of the action's four bits would not hold the eight named replies for IPv4, so a rejection is 0x80 to 0xD0: two bits of reason, since
`ct state invalid reject` keeps `invalid` or `unknown`, and five of code. Programs compare verdicts with `==`, so only a client that asks for replies sees these values.

The bridge has no address. As Linux's bridge family does, it answers from the packet's destination. The replies equal those of a Linux router in 7 kinds of `reject` for 120 packets of each family,
apart from the IP header and an error's source. Linux answers a reassembled datagram; the bridge reassembles nothing, and answers no fragment.

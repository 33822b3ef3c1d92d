# Chains, maps and concatenations

## Problem

Of eleven rulesets modelled on public router configurations, two nearly empty ones loaded. The others used
jumps, verdict maps, device names, `reject`, `log` or an input chain. The lookup of a single chain is on
every first packet's path, and could not become slower.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One classifier per chain, and a call stack | One lookup per visited chain. The established rule and the retention filter would need an analysis of the call graph. |
| A first-match list only | A conditional `return` negates its condition in all later rules, which multiplies them by up to the number of fields each time. |
| **One list with forward skips** | A jump copies its target's rules under its own condition. `return`, the end of a `goto`, `accept` in a chain that is not the last, and a negated concatenation continue the search at a later index. |

The fields are searched once per packet; a skip only reads further bits of their result. The same loop tests
[large sets](policy-large-sets.md). The price is that a chain counts toward the rule limit at each jump.

A map or concatenation becomes one rule for each verdict and combination of its later fields, so
`ip daddr . tcp dport` with many addresses and three ports is three rules.

## Devices

The first design resolved each device path to small ranks once per policy. The active policy, the staged one and
the retention filter would each have needed a table, kept current as paths appear. But a Linux device name has 16
bytes, like an IPv6 address, and a trailing wildcard is a prefix. So a query points to the names themselves, and
they use the existing field index.

A steady packet does not consult the policy, and may arrive on any device. `reaches_established_rule()`
therefore fails if an earlier rule could match on some path.

## Errors

Each statement is parsed under a handler that records its error and skips to its end. A rule's error belongs to
its chain, and a set's to the set. They are reported only if a forwarded packet can reach them, so an input
chain may use anything. Two cases must not be hidden that way: a `chain` inside a chain, which is a misplaced
brace, and `add @set` in an input chain, which changes a set that the forward chain may read.

## Checks

- `nft --debug=netlink` showed that `reject with tcp reset` adds a match of TCP, and `with icmp` one of IPv4.
  Treating every `reject` as `drop` would have dropped too much.
- 3,000 random policies with up to two tables, four forward chains, jumps, maps, concatenations and large sets
  gave the kernel's verdict for all 3,000,000 TCP and UDP packets, in the states new, invalid and untracked.
- The generator leaves out concatenations that combine a range with a device name, group or state.

## Instructions per lookup

Counted by callgrind over 10,000 queries of `SyntheticPolicy` with seed 1.

| Policy | 1f1bd9e, IPv4 / IPv6 | With chains and devices |
|---|---|---|
| Default; the new one has two more rules, which match `iifgroup` | 162 / 187 | 159 / 183 |
| 10,000 realistic | 707 / 833 | 671 / 800 |
| 10,000 overlapping | 1,022 / 1,190 | 1,001 / 1,172 |
| 10,000 wide | 1,969 / 2,041 | 1,966 / 2,041 |

Each classifier selects one of eight instances of its search, so it pays for neither skips nor devices unless it has
them. A small policy also omits the source port and the zone if no rule tests them, which pays for the default
policy's device match. These two changes were not measured apart.

## Named counters

nftables counts at the statement, also for a packet that a later rule decides. The classifier finds only the deciding
rule, and a steady packet runs no classifier, so exact counters would slow both. A named counter is therefore the sum
of its rules' hits, which the controller already has, and a use that nftables counts differently gets a warning.

## Overlapping keys of a verdict map

The check swept along the last field, so it compared all pairs if every key had the same port. `policy check` of 20,000 keys
of `ip saddr . ip daddr . tcp dport` took 6.8 s of CPU time. Along the field with the most distinct values, it takes 0.2 s.

## Times

`bench/policy_lookup`, three alternating runs. Each run draws new rules, which matters most with ten of them.

| | 1f1bd9e | With chains and devices |
|---|---|---|
| 10 realistic, IPv4, ns | 21, 17, 17 | 21, 26, 21 |
| 10 overlapping, IPv4, ns | 19, 21, 21 | 18, 16, 20 |
| 10,000 realistic, IPv4, ns | 86, 85, 87 | 87, 87, 103 |
| 10,000 realistic, IPv6, ns | 114, 113, 115 | 116, 115, 129 |
| 10,000 overlapping, IPv4, ns | 130, 129, 128 | 126, 126, 138 |
| 10,000 overlapping, IPv6, ns | 160, 166, 166 | 164, 185, 196 |
| Compiling 10,000 realistic, ms | 25, 26, 31 | 34, 35, 39 |

The fewer instructions gain no time. Two rows have a median that is 11 and 20% higher, which these runs cannot
tell from the effect of their rules. Compilation is about a third slower: a rule has twelve fields instead of eight, and is
copied once more.

# Policy language

## Problem

A policy must mean what it means to Linux, or be refused with its line. Every card compiles the text
itself, so the result may depend on nothing but the text.

## Decisions

- **PEGTL actions build the declarations directly.** The grammar takes any two words as a match and
  looks them up in a table, so an error can name `tcp flags` and not only a column.
- **Variables share their expression and carry its expanded size**, so an exponential chain of
  `define` is refused at the line that exceeds the limit, before anything is expanded.
- **Service names are built in.** `getservbyname` could differ between hosts.
- **A file without a forward chain is an error**, although nftables would accept everything. An
  empty or truncated file must not open the firewall.

## What `nft --debug=netlink` (1.0.6) showed

| Rule | Compiles to | Flowring |
|---|---|---|
| `icmp type 8` in `inet` | IPv4 and protocol 1, but without IPv4 after `meta l4proto icmp` | The same |
| `ct state != established,related` | `state != 6`, true for every packet | Error |
| `tcp dport 010`, `tcp dport 08` | Port 8, both | The same |
| `ip saddr 010.1.1.1` | `8.1.1.1` | Error |
| `ip6 nexthdr tcp` | The fixed header's field, which a descriptor lacks | Error; `meta l4proto` differs with extension headers |
| `tcp sport != 1 tcp dport != 2` | One 32-bit comparison, true if either port differs | Both must differ, as written |
| A comment line after `\` | The rule continues | The same; otherwise the next line's `accept` would be unconditional |

## Checks

- 150 random 10-rule policies with 1,000 random packets each were run through the kernel's forward
  chain. Both refused 57 for conflicting protocols. Flowring alone refused one, whose rule could
  match nothing (`meta nfproto != ipv6 icmpv6 code ...`). The other 92 gave the kernel's verdict for
  all 92,000 packets. So did their `nft list ruleset` output, apart from six listings that `nft`
  cannot read either.
- Of the 21 example rulesets in Debian's package, the three filter skeletons compile, as does
  `/etc/nftables.conf`. The others give an error that names the construct or the missing chain.
- 338,000 fuzz inputs found no crash and no difference from linear evaluation.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Rules

A rule is any number of matches, limits and logs, which run from left to right, then a verdict, then an optional `comment "text"`.

| Verdict | Effect |
|---|---|
| `accept`, `drop` | |
| `reject`, `reject with ...` | Drops. The bridge sends the reply, and other clients may. As in nftables, `with tcp reset` matches only TCP, `with icmp` only IPv4 and `with icmpv6` only IPv6. |
| `jump CHAIN` | Runs a regular chain, and continues here if that decides nothing. |
| `goto CHAIN` | The same, but does not continue here. |
| `return` | Continues after the last `jump`. In the forward chain, its `policy` decides. |
| `continue` | The next rule |
| `MATCH vmap { KEY : VERDICT, ... }`, `MATCH vmap @map` | The verdict of the packet's key, or the next rule. Keys with different verdicts must not overlap. |

With several base chains, each must accept a packet. Their priorities order their limits, logs and rejects.

`counter` and `counter name NAME` may appear before the verdict. With or without them, each packet
counts for the one rule that decides it. The metrics have each named counter as the sum
of its rules' packets. Bytes are not counted, because cards see no packet lengths. `packets N bytes N` in a file
has no effect, and `policy show` repeats it with a warning. With several forward chains, an accepted packet counts only in one.

| Match | Values | Implies |
|---|---|---|
| `ip saddr`, `ip daddr` | `192.0.2.1` | IPv4 |
| `ip6 saddr`, `ip6 daddr` | `2001:db8::1` | IPv6 |
| `sport` or `dport` after `tcp`, `udp` or `sctp` | `443`, `https` | That protocol |
| `th sport`, `th dport` | `53`, `domain` | TCP, UDP or SCTP |
| `@th,0,32`, as nft lists both of those | `0x350035` | The same |
| `ip protocol` | `47`, `gre` | IPv4 |
| `meta l4proto` | `47`, `gre` | |
| `meta nfproto` | `ipv4`, `ipv6` | |
| `icmp type`, `icmp code` | `8`, `echo-request`, `frag-needed` | ICMP |
| `icmpv6 type`, `icmpv6 code` | `128`, `echo-request`, `no-route` | ICMPv6 |
| `iifname`, `oifname`, with or without `meta` | `eth0`, `"vlan*"` | |
| `iif`, `oif` | `eth0`, but no index | |
| `iifgroup`, `oifgroup` | `default`, 0 to 2147483647 | |
| `ct zone` | 0 to 65535 | Neither `invalid` nor `untracked` |
| `ct state` | `new`, `established`, `related`, `invalid`, `untracked` | |

| Form | Example |
|---|---|
| Prefix, range | `ip saddr 10.0.0.0/8`, `tcp dport 6000-6063` |
| Anonymous set, named set, variable | `tcp dport { 80, 443 }`, `ip saddr @blocked`, `tcp dport $web_ports` |
| `==` `!=` `<` `<=` `>` `>=`, or `eq` `ne` `lt` `le` `gt` `ge` | `tcp sport >= 1024`, `ip daddr != @servers` |
| Concatenation, also with `!=` or `vmap` | `ip daddr . tcp dport { 192.0.2.0/28 . 443 }` |
| Any or none of several states | `ct state new,related`, `ct state ! new,related` |

A negated match keeps what it implies: `tcp dport != 22` matches no UDP packet, and
`ip saddr != 10.0.0.0/8` matches no IPv6 packet. A packet whose client names no device
equals no name and no group, so only `!=` matches it. Numbers are decimal, hexadecimal (`0x50`) or, with
a leading zero, octal. Common service and protocol names are
built in, so that every host compiles a policy identically. Host
names are not resolved.

### Files

Files are UTF-8, with or without a byte order mark, with LF or CRLF line endings. `#` starts a
comment, `;` separates statements, and `\` continues a line. The output of `nft list ruleset` is
accepted.

A file in which `nft` finds a syntax error does not load, even if no forwarded packet reaches that text. These are easy to miss:

| Error | Write |
|---|---|
| `chain c { accept } }`: a statement must end before a block's `}` | `chain c { accept; }; }` |
| `iifname bridge`, `define list = ...`: a keyword as a value or a name | `iifname "bridge"`, another name |
| `chain "web"`: a quoted name | `chain web` |
| `elements = { }`, or an empty line between elements | No `elements`, and a comment line |

The syntax is that of nftables 1.0.6 to 1.1.7 together. Unlike `nft`, Flowring also takes a byte order mark, CRLF, and a last line without a line feed.
A policy that an earlier release has stored starts in any case.

| Statement | Notes |
|---|---|
| `table inet\|ip\|ip6 NAME { ... }` | |
| `chain NAME { type filter hook forward priority P; policy accept\|drop; ... }` | A filter chain on the `prerouting` hook may drop too. One on `postrouting` must drop nothing. |
| `chain NAME { ... }` | A regular chain |
| `set NAME { type T; elements = { ... } }` | `T` is `ipv4_addr`, `ipv6_addr`, `inet_service`, `inet_proto`, `nf_proto`, `icmp_type`, `icmp_code`, `icmpv6_type`, `icmpv6_code`, `ct_state`, `ifname`, `iface_index`, `devgroup` or a concatenation; or use `typeof MATCH`. `flags interval`, `constant` and `dynamic`, `auto-merge`, `size`, `policy`, `gc-interval` and `counter` are optional and have no effect. |
| `map NAME { type T : verdict; elements = { ... } }`, `counter NAME { }` | |
| `define NAME = VALUE` | Visible until the end of the enclosing block. |
| `include "PATH"` | May have wildcards. A relative path is looked up beside the including file, then in `/etc`; `./PATH` first in the working directory. The `flowring` command reads the files, so the HTTP API and a controller's `policy_file` take no `include`. |
| `add table\|chain\|rule\|set\|map\|element\|counter ...`, `insert rule ...` | |
| `flush ruleset\|table\|chain\|set\|map`, `delete table`, `destroy table` | These affect only earlier lines: a load always replaces the whole policy. |

Unsupported constructs include NAT, marks, `flow add` with a verdict, maps of other values than verdicts,
limits on bytes, lookups in a set that a rule changes, anonymous chains, `tcp flags`, `ct status` and
`ip6 nexthdr` (use `meta l4proto`).

### Source validation

```nft
chain sources {
	type filter hook prerouting priority raw;
	iifname "inside" ip saddr != @own drop
	iifname "outside" ip saddr @own drop
}
```

Below priority -200, as with `raw`, a chain runs before connection tracking. A packet that it drops, such as a forged reset, leaves its
record unchanged, and `ct` matches are errors. Above -200 the packet changes its record first, as on the forward hook. In a prerouting chain that drops, these are errors too:
matches of the output device, priority -200, and priorities up to -400, where Linux has yet to reassemble fragments.

The first device match ahead of `ct state established accept`, here `iifname "inside"`, divides all devices into two sides. A connection keeps the fast
path if no such rule can match either direction on the side where that direction arrives.

### Limits

| Quantity | Limit |
|---|---|
| Text with included files; without large sets | 128 MiB; 1 MiB |
| Values in the text | 4,000,000 |
| Large sets together, at 8 bytes per IPv4 and 32 per IPv6 prefix; their values, counting a variable at each use | 64 MiB; 8,388,608 |
| Rules. A chain counts at each jump to it. A map or concatenation counts once for each combination of a verdict and the values after the first field. | 32,768 |
| Matches in a rule; chains in a table | 32; 4,096 |
| Values outside large sets, counting a variable, set or chain at each use, and an ICMP code as 256 | 1,000,000 |
| Nesting of sets and variables, of jumps, and of included files | 16 |
| Included files; reported errors | 10,000; 1,000 |
| Bit vectors of one field and address family | 16 MiB, and 65,536 distinct vectors per 512 rules |

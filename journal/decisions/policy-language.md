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

# `ct zone` and six rarer constructs differed from nftables

**Found by** an independent comparison of policy rules with the kernel.

**Symptom.** `ct zone 0 tcp dport 22 accept` accepted stray ACKs: 16 of 21 verdicts differed.

| Construct | Cause | Fix |
|---|---|---|
| `ct zone` | A packet without a conntrack entry has no zone | The match implies `new`, `established` or `related` |
| Two `elements` in one block | nft keeps the last | Error |
| A variable with a list of states, in a set or as a key | nft compares with the union | Error |
| `reject with tcp reset` or `ip saddr` after a set of protocols or families | `nft --debug=netlink` shows no test of the protocol: the set's last element counts as one | Error |
| `meta l4proto icmp icmp type ...` on protocol 1 in IPv6 | The parser passed on no ICMP type for the other family's ICMP | It passes the type and the code |

**Tests.** `zone_matches_only_tracked_packets`, `construct_that_nftables_decides_differently_is_an_error`, `icmp_of_the_other_family_has_its_type_and_code`.

**Cost.** Files with the four refused constructs no longer load. A stored policy keeps its meaning for them.

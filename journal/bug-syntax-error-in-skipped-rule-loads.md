# A syntax error in a skipped rule loaded

**Found by** an independent test of the policy rules.

**Symptom.** `tcp dprot 22 accept` in an input chain loaded, although `nft` rejects the file. So did mistakes in unused sets and objects, and `log flags al` anywhere.

A `redefine` in a skipped chain was ignored, so later rules used the old value. It is now an error.

**Cause.** Flowring's grammar has only the statements that it decides. Other text was checked for its brackets alone.

**Fix.** `skipped_grammar.h` recognizes the other statements, and new text must match it. Stored policies are exempt.

libnftables was rejected. It needs a netlink socket, accepts only its own release's syntax, and aborted or crashed on bad input in 8 of 21 short runs of the comparison below.

**Check.** Random mutations of 90 statements, and random walks through the parser of nft 1.0.6, with that parser as the reference:

| nft 1.0.6 | Statements | Flowring differs |
|---|---|---|
| Syntax error | 21,922 | 562 load |
| Parses | 31,600 | It rejects 10,081, of which `nft -c` accepts 3. All three use `ip` as an address, as in `dnat ip & tcp dport map ...` |

An independent test of this fix with 535 further statements found four valid spellings that it refused, such as `insert rule ... index 0` (`rare_spellings_load`).
The syntax of later releases, such as `last` and `vxlan`, could not be checked against a program.

**Still open.** Most of the 562 have a keyword, or a literal of the wrong kind, for a value. Which words are reserved depends on the release of nftables and on the statement, so a
stricter grammar would refuse valid files. `keyword_in_place_of_a_value_is_an_error` is expected to fail.

**Tests.** `SkippedSyntaxTest`, `misspelled_word_in_a_skipped_rule_is_an_error`.

**Cost.** A file with such a mistake no longer loads, nor does one with a statement that nftables adds later.

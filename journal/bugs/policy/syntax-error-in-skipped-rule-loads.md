# A syntax error in a skipped rule loaded

Superseded by [policy-syntax-check.md](../../decisions/policy-syntax-check.md).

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

## A keyword or a wrong literal for a value

Most of the 562 had one. The grammar had a single kind of expression and reserved 30 words. Nor did it see a skipped rule that the main grammar could parse, such as `tcp dport iiftype accept`.

It now has nft's three kinds: constants, matched expressions and arguments. It reserves the 153 words that nft 1.0.6 refuses as a chain's name, which the scanner of a recent release reserves too.
Every rule of a skipped chain must match it. Of the same 21,922 statements, 56 still load. It rejects four that `nft -c` accepts, which name a chain or a meter `10s` or `1.2.3.4`.
The 535 statements of the independent test load as before. A further one, with 14,319, found that a quoted log level no longer loaded (`rare_spellings_load`).

**Still open.** The 56 have a word that only their own statement reserves, or a wrong separator or priority in an unused object. `keyword_of_the_same_statement_is_no_value` is expected to fail.
nft's scanner keeps a statement's words for one token after its end, and each release moves words between those scopes, so a list would refuse valid files. No verdict depends on such text.

**Tests.** `SkippedSyntaxTest`, `misspelled_word_in_a_skipped_rule_is_an_error`.

**Cost.** A file with such a mistake no longer loads, nor does one with a statement that nftables adds later.

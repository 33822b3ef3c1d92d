# One syntax check for the whole policy file

## Problem

Files loaded that `nft` rejects: `chain c { accept } }`, `ct zone set protocol`, `ct helper h { type "ftp"; protocol tcp; }`. Four call sites checked single statements that
Flowring skips ([history](../bugs/policy/syntax-error-in-skipped-rule-loads.md)). Nothing checked the text between statements, or the statements that Flowring decides.

`tests/fuzz/compare_policy_syntax.py` measured it. It changes a token of a valid ruleset, and runs `policy check` and `nft -c` 1.0.6:

| Of the same 10,000 files | 0.3.0 | Now |
|---|---|---|
| Loads a syntax error | 215 | 0, after the fix of the 1 that this run found |
| Reports a syntax error in a valid file | 10 | 0 |
| Valid, and reported as unsupported | 28 | 19 |
| Loads, and `nft` finds another error, such as an unknown name in a skipped chain | 231 | 229 |

A file with 150,000 times `jhash` also overflowed the stack of 0.3.0, whose controller runs the same check: that recursion passes no bracket.

## Decision

New text must be nftables syntax as a whole. `find_syntax_errors` checks that in a pass of its own, and the four call sites are gone. Stored policies never get that pass.

| Option | Verdict |
|---|---|
| Make the deciding grammar strict | It also parses stored policies, so each rule would need a lenient twin. |
| libnftables | Still needs netlink, knows one release, and crashed on 34 of 39,000 files. |
| Keep matching characters | `2accept`, `0xff.` and `1mbytes` depend on the longest match. Most of the 10 wrong rejections were such. |
| **A scanner with nft's kinds of token, and a grammar over tokens** | Chosen. |

The earlier entry feared that a list of each statement's keywords would refuse valid files, since releases move words between scopes. That was a wrong guess: every such word of the scanner of 1.0.6 is
reserved in the same scope, or everywhere, in 1.1.7. nft reads one token beyond some fields before it leaves their scope, so `ct helper status` is an error and `tcp dport echo` is none.

Random changes rarely put a keyword in a value's position. So 56 words were also tried in each of 87 positions: 34 of 4,872 files differed at first, and none does now.
Against wrong rejections, the 1,977 valid rules and 392 rulesets of the tests of nftables 1.0.6 and 1.1.7 were checked. One rule failed and was fixed. One file fails, for the `tunnel` objects that Flowring has never read.

## What differs on purpose

- A byte order mark, CRLF and a last line without a line feed load. They come from editors, and change no meaning.
- What only a release after 1.0.6 accepts loads. That could be checked only against its grammar and tests, not its program.
- `1 kbytesdrop` and `timeout s1` do not load. 1.0.6 ignores the trailing text by accident.

`policy show` printed an empty list for an emptied set, which is no nftables syntax. It now prints no list.

## Cost

Files with such a mistake no longer load. CPU time of `policy check`, in three alternating runs on a shared machine:

| File | 0.3.0 | Now |
|---|---|---|
| 10,000 rules | 0.09 to 0.13 s | 0.14 to 0.16 s |
| 1 M IPv4 prefixes | 0.44 to 0.51 s | 0.62 to 0.64 s |
| 1 M IPv6 prefixes | 0.72 to 0.76 s | 1.01 to 1.06 s |

The command and the leading controller each pay it once per load. Cards do not.

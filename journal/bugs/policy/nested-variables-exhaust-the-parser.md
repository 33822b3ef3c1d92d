# A policy of 2 KB took 23 s or 2.8 GB to parse

**Found by** an independent test of the policy rules.

**Cause.** Each expression was limited to 4 M values after the expansion of its variables, but `SetExtractor` expanded every use with no total. `group_elements` did the same for maps and concatenations.

**Fix.** Both add up the values, and check the sum before they expand anything. The limit for stored sets is the number of IPv4 prefixes that fit in their 64 MiB.

**Test.** `expansion_of_variables_has_a_total_limit`.

**Cost.** None for a file within the limit.

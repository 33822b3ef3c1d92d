# The output of `policy show` did not load, nor did a medium set before a jump

**Found by** independent tests of the policy and of the operator's tools.

**Symptom.** A set of 4,200 addresses in 260 rules loaded, but its backup exceeded the limit of values. A set before a jump loaded with 9,000 or 20,000 addresses, but not with 12,000.
`policy add` could grow a set beyond what a file may hold.

**Cause.** Two thresholds choose a representation: which sets are stored apart from the text, and which stored sets are inlined in the classifier. Each was final even if its choice exceeded a limit.
`policy show` merges elements, which moves a set below the first.

**Fix.** A policy that exceeds a limit is compiled once more with the other choice: nothing inlined, and every set of 16 values stored. Both depend only on the text, so all cards agree.
An element change is refused if the shown policy would have too many values or, as an independent test of this fix found with IPv6 ranges, too many bytes. A marker in the shown text was rejected, because it would not repair existing backups.

**Tests.** `SetSizeTest`.

**Cost.** A file that is beyond a limit is parsed twice before its error.

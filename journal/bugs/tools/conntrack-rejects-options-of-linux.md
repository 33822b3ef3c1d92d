# `conntrack` rejected options that conntrack(8) takes

**Found by** an independent test of the operator's tools.

**Symptom.** `-p esp`, GRE keys with `-L`, `-G` and `-D`, `-o id`, `-u EXPECTED` and `--state LISTEN` exited with 2, although the manual lists no such difference.
`-G` could not find a GRE record with keys.

**Cause.** The option tables had only what Flowring prints itself.

**Fix.** Protocol names come from `/etc/protocols`, as in conntrack(8). GRE keys are filters, and a flag that no record has matches nothing.
A record has no id, so `-o id` prints a hash of the tuple, which a later connection on that tuple shares.

A further test found that `-p UDPLITE` and `-p mptcp` still failed. A name is now also tried in lower case. conntrack(8) cuts MPTCP's number 262 to a byte, so it selects TCP, as Flowring now does.

**Test.** `test_rare_options_of_linux_select_the_same_records`.

**Cost.** The package depends on `netbase`, which `-p udplite` and `-p dccp` now need too.

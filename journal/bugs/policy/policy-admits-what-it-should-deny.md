# A policy loaded and admitted what it should deny

**Found by** an independent test of the policy rules.

**Symptom.** A missing `}` in an input rule discarded the rest of the file, with its final `drop`, and the load succeeded. `flow add @f accept` admitted every new connection.
A forward chain with a mistyped `type` line was skipped if the file had another.

**Cause.** Text that no forwarded packet reaches was skipped up to the next balanced brace, and its errors were never reported. A wrong `type` line was such an error, of a chain that then had no hook.
`flow add` was an annotation, but Linux leaves the rule there for a packet that it does not offload.

**Fix.** `find_structure_error` checks each skipped statement for what could hide another: an open bracket or string, or a reserved word of a declaration.
A `policy` without a hook is an error, and so is `flow add` with a verdict.

These are errors of new text only (`ErrorList::add_load_error`). Cards compile the stored text at every start, so an error there would have kept an upgraded cluster from starting. In a stored policy, `flow add` with a verdict matches only established packets.

Other [syntax errors in skipped text](syntax-error-in-skipped-rule-loads.md) change no verdict.

**Tests.** `FailClosedTest`: `skipped_statement_*`, `forward_chain_with_a_wrong_type_line_is_not_skipped`, `flow_add_takes_no_verdict`.

**Cost.** Files with these mistakes no longer load.

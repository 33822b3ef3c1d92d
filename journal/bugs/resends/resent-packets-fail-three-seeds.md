# Re-sent packets fail three of 100,000 seeds

Superseded in part by [Re-sent packets without a sequencer](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** `simulator --seed 52000000 --count 100000` at 7d5ab2c.

| Seed | Violation |
|---|---|
| 52043808 | Two of three cards are suspected within 20 ms. A client's datagram and the reply behind it on one ingress are re-sent, and both get `established` |
| 52049986 | A re-sent lookup of a TCP flow gets `established`, which no permitted order gives it |
| 52053979 | A re-sent datagram gets `timeout` after 19 ms, in a run that allows none |

The checker was right in all three.

## Seeds 52043808 and 52049986

**Cause.** A write of rule 9 gives an incomplete replica an entry without the results of its earlier writes. That replica became the owner, and the
merge of an *older* retired copy completed it. Its log lacked the results, but reported no gap. A datagram that had been `new` was decided anew as
`established`. In the second seed a SYN acted twice, and the checker blamed a lookup.

**Fix.** A merge is a gap in the result log, and brings no results. That replaces the results of retired copies, their indeterminate form, the results of
writes that changed nothing, and the hold of re-sent control packets at an incomplete owner.

**Rejected.** Marking only the entries that arrived without results would be a further special case of the kind that had caused this one.

**Cost.** A control packet that is re-sent across a merge gets `timeout`. A merge takes a second failure, so no promise changes. Four scenarios that
expected a verdict there now expect `timeout`, or send their packet after the recovery.

**Tests.** `packet_that_is_resent_after_a_merge_times_out_without_an_effect`.
The mutation `merge_gap` removes the rule.

## Seed 52053979

**Cause.** It has one failure. A datagram only read. 1 ms later another ingress deleted the record, and a later datagram of the first ingress created it again. The
owner looked behind a write of another ingress only if its clock proved, with a margin of 4 ms, that this write had followed the submission.

**Fix.** [The reverse assignment](../../decisions/resent-packets.md), which uses no clock.

**Test.** `it_keeps_its_verdict_before_the_deletion_of_another_ingress`.

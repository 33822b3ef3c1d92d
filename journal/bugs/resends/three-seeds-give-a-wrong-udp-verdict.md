# Three seeds gave a wrong UDP verdict

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** `simulator --seed 31000000 --count 20000` at f54785a. The checker was right in all three.

## Seeds 31008992 and 31010957

**Symptom.** A flow's first datagram was re-sent after two failures, and got `established`. No packet had been `new`.

**Cause.** A write of rule 9 gives a new replica an entry before the backfill gives it the results. If that replica becomes the owner, it lacks the datagram's result, or has it from a merge as indeterminate.
A payload that changed no state was then decided anew, as it was [after its result had been discarded](resent-packet-changes-its-result.md).

**Fix.** A datagram flow's record keeps the time of its creation or first reply, in the bytes that TCP uses for acknowledgement numbers. If results may be missing, a re-sent datagram is decided anew only if
that time precedes its submission, because no attempt can then have changed the record. Otherwise it gets `timeout`. So does a TCP or SCTP payload unless it is `established` and changes no state: a handshake's last ACK was
dropped as unknown if its record had been deleted since.

**Rejected.** A `timeout` for every such datagram fails saved flows when a flood overflows the log during one failover. Sending a partition's results before its first write of rule 9 puts up to 12 MB ahead of a failover's verdicts.

**Cost.** After a second failure, a long pause or an overflow, the re-sent payloads of flows that have just been opened, answered or closed time out.

**Tests.** `incomplete_owner_does_not_call_the_first_datagram_established`, `first_datagram_is_not_established_after_a_merge_that_omits_its_entry`, `final_ack_whose_result_is_gone_is_not_dropped_after_a_deletion`.

## Seed 41010108

**Symptom.** A single failure gave a saved flow's datagram `timeout`. The seed also failed before the other fixes.

**Cause.** The datagram wrote nothing, another client deleted the record, and a later datagram of the first ingress created it again. On the state that this one found, the first would have been a write, so it counted as refused.

**Fix.** The owner also tries the states before the writes of other ingresses, as far as those are known to follow the submission. A deletion within 4 ms of it, or one whose result was copied, still leaves `timeout`.

**Test.** `datagram_keeps_its_verdict_if_a_later_one_follows_a_deletion`.

## Seed 31006397

**Symptom.** A datagram and its reply were in flight on one ingress. The datagram was dropped by a new policy, and the later reply was accepted under the old one.

**Cause.** The datagram had written nothing, so it was decided on the state that the reply had found, but under the present policy.

**Fix.** A result names its policy and its record's devices. Under another policy, the earlier packet keeps a verdict that needs no rule: `established`, or `new` in the direction and on the devices that the record was admitted for. Otherwise it gets `timeout`.

**Cost.** 4 bytes for each result.

**Test.** `datagram_is_not_denied_by_a_newer_policy_than_its_successor`. The three seeds are in no test, because their schedules have changed with the code and no longer reach these cases.

# A re-sent SCTP payload was verified by later tags

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** an independent check of concurrent clients under cuts.

**Symptom.** A payload between an INIT and its INIT ACK is invalid. Re-sent after a failure, it got `accept new`, which no state gives it.

**Cause.** It had written nothing, so it was decided on the state that a later payload of its ingress had found. A result has that state's flags but not its tags, so the record's present ones were used.

**Fix.** Only a write changes a tag. If another ingress has written the record since that later payload, the earlier one gets `timeout`.

**Cost.** That `timeout` also occurs if the write changed no tag.

**Test.** `resent_payload_is_not_verified_by_a_tag_of_a_later_write`. The first case has no script, and was not run again.

# A card that the member list lacked counted as removed

**Found by.** Independent tests of the operator's tools, the control plane, the core and resources.

**Symptom.** After `dead_member_retention_ms`, neither `restart --crashed` nor the supervisor started a
crashed card. A removed card started again once another card had its id. After a power loss during `card
remove`, `restart --crashed` hung.

**Cause.** `is_card_removed` took absence from the list for a removal, and any member with the id and host for
the card itself. A leaving card was not restarted, so nothing confirmed its death, and the recovery of its
partitions waited for it.

**Fix.** The cluster state records the ids that an operator removed, and `GET /v1/membership` returns them
with the members. A card stays stopped only if it is leaving, recorded as removed, or its id names a card of
another host or role. `restart --crashed` confirms the death of local leaving cards that are not running.

**Tests.** `RemovedCardTest`, `test_crashed_card_restarts_after_the_retention`,
`test_removed_card_stays_stopped_after_a_controller_restart` and
`test_power_loss_during_a_removal_blocks_no_partition`.

**Cost.** A snapshot has one more optional field, of a few bytes per removed id.

**Rejected.** A marker file that the card writes when it learns of its removal misses a card that is removed
while its host is off.

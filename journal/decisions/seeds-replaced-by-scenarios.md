# Two seeds replaced by directed scenarios

A seed replays only until a change alters its schedule, and then passes whether or not its fix exists. So each of these has a scenario that fails if the fix is reverted.

| Seed | Fix | Scenario | With the fix reverted |
|---|---|---|---|
| 86000906 | A refusal does not wait for the replica (7cb7bafc) | `refusal_on_a_dirty_record_does_not_wait_for_a_dead_replica` | The SYN gets `timeout`. The mutation is `immediate_refusal` |
| 84003006 | The checker lets a merge lose the saved numbers of a handshake (088ad003). The product did not change | `merge_can_revoke_the_saved_numbers_of_a_handshake` | The checker reports a wrong verdict for a result that [the manual](../../docs/connections.md#resets) allows |

The second scenario was derived from that commit and the code, not from a replay of the seed. Two earlier forms showed nothing. An unacknowledged exact age alone revokes no saved number: that takes
another connection of the partition whose numbers the sweep is saving. And a lookup after the closed timeout cannot tell the checker whether the RST closed, because an unfinished repair may restart the timer. A stale RST can.

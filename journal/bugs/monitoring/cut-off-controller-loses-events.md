# A controller that was cut off lost the failure events

**Found by** an independent test of the control plane.

**How it showed.** A controller missed over 4,096 entries, later became the leader, and listed none of three card crashes.

**Cause.** Events are derived from entries, and only the store's snapshots have them. The controller caught up by a peer's snapshot, and then read only later entries from the store.

**Fix.** `EventHistory` notes that the state skipped entries. The next periodic read then covers the whole stored log, and derives the events from it in a separate state.

**Test.** `tests/unit/controller/event_gap_test.cpp`.

**Cost.** One read and replay of the log after each such snapshot, as at a controller's start. The events are incomplete until then, normally for `heartbeat_timeout_ms`.

**Rejected.** Sending the events with a snapshot fails when its source is a card. Refusing peers' snapshots would prevent the recovery of a store that lost data.

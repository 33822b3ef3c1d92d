# A joining card waited for the chunks of a replaced set

**Found by** the simulator: seed 630323521 on 3edab2cd had a needless timeout.

**Cause.** One of three service cards restarted as planned, during a policy load. Its new process learned the sets from a heartbeat reply, 1 ms before the activation made the leader drop the old ones.
It then asked for a dropped chunk until its next heartbeat, over 70 ms later. Another card was paused meanwhile, and the leader stopped waiting for the restart, so the last reachable card refused a change.

**Fix.** A card that has not joined sends a heartbeat at once when its source lacks a chunk. It does so once for each chunk, so lost sets cause no stream of heartbeats.

**Test.** `joining_card_does_not_wait_for_the_chunks_of_a_replaced_set` failed before the change, and the seed passes after it.

# A corrupt set chunk stayed in the store

**Found by** an independent test of the control plane's fixes.

**How it showed.** One bit of a chunk flipped while the controller restarted. The cluster stayed healthy, but the next `up` timed out.

**Cause.** The controller read a chunk only if its cache lacked it, and a card often supplied it first.

**Fix.** The leader reads each chunk once that it has not written itself, and rewrites it if it differs.

**Test.** `tests/cluster/test_corrupt_set_chunk.py`.

**Cost.** One background read of the large sets per leading process. Later damage is found only by the next one.

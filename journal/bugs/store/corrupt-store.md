# A corrupt metadata store changed the policy, or stopped all failovers

**Found by** an independent test of the control plane.

**How it showed.** One flipped bit in `metadata.db` turned blocked port 445 into 444. After a controller restart and `card add`, a fifth of the SYNs to that port were accepted, under `healthy`. With one zeroed page no controller led, although a deleted file is restored from the cards.

**Cause.** The author of an entry computed its CRC-64, but readers only compared it with the next entry's copy. Snapshots had none. And `StoreSession` repeated a read that failed with `SQLITE_CORRUPT` for ever.

**Fix.** The store's thread verifies every read: checksums, indexes and gaps (`verify_log_suffix`). Set chunks were already named by their hashes. A corrupt store reads as an empty one, so the existing recovery fetches the log from the cards and saves a snapshot. That compacts the corrupt value in etcd. For SQLite it first renames the file.

**Tests.** `tests/cluster/test_corrupt_store.py`, and `tests/unit/controller/store_integrity_test.cpp`, which flips every bit of an entry and of a snapshot.

**Cost.** A stored snapshot has 10 more bytes, in an optional field. One from an earlier release is checked only for its encoding and version. A stopped cluster with a corrupt store no longer starts.

**Rejected.** Renaming the file as soon as it is found corrupt is simpler. But if no card has the log, the next start would find no store, and silently use the example policy.

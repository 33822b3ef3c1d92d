# The store grew with every policy load until the 1,024th entry

**Found by** a reading of the code, then reproduced.

**How it showed.** 50 loads of a policy of 0.9 MB left an etcd database of 54 MB, and 100 one of 79 MB. Larger policies would reach its quota of 2 GiB, after which nothing fails over.

**Cause.** Only a snapshot compacts the log and etcd's history, and snapshots followed only the entry count, and each 128 MiB of deleted chunks.

**Fix.** The leader also saves one after 16 MiB of entries and chunks.

**Test.** `large_entries_are_compacted_before_the_entry_count_is_reached`.

**Cost.** One snapshot per 16 MiB.

**Without the fix.** The test fails. It passed if only the chunks were not counted, so `chunks_count_toward_the_next_snapshot` was added, which fails then.

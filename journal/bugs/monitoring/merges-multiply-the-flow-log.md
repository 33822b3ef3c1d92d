# Merges multiplied a flow log until it overflowed

**Found by** `simulator --flow-log --seed 720404485` on 1fb01039, 1 of about 30,000 such seeds. The buffers did not empty within 10 s. With a longer wait, one end record was missing.

**Cause.** A recovering owner appended every record of every copy that it merged. Those copies held mostly the same records, so repeated recoveries behind a slow exporter multiplied them: 37,000 exported records where about 1,000 were distinct.
That is the size of a partition's limit of 2 MiB, so by inference the end record was discarded for lack of room.

**Fix.** A merge skips a record that this owner has added in its term. A record at an earlier term's position must still be added again, because the exporter may have acknowledged later positions of another copy. So a recovery adds each distinct record at most once. The seed now exports 690 records, but the change also alters its later events.

**Test.** `merges_add_a_record_once_per_term` failed before the fix.

**Cost.** Each merged item of 4 KiB scans the log once, which was not timed. Only a recovery from several failures merges.

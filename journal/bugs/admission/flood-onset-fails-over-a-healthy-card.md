# The start of a flood gets a healthy card failed over

Open.

**Found by** an independent test of the fix for [floods on closed records](flood-on-closed-records-is-not-limited.md), on links of 20 Mbit/s and a busy machine.

**Symptom.** A card was failed over as slow in 2 of 11 runs, and in 2 of 9 before that fix. Up to 3,374 saved packets failed.

The cause was not traced. There is no fix and no test.

# Orphans in a capture make `replay` drop other fragments

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the clients.

**Symptom.** In a capture of which four fifths are orphan fragments, 32 to 36 of 8,000 fragments of complete, permitted datagrams got `drop unknown`.

**Cause.** An orphan keeps one of the replay's 4,096 outstanding packets for `fragment_timeout_ms`. While orphans fill that window, a fragment that was submitted before its first times out too.

**Failed attempt.** A window of 16,000 only moved the limit: 9,000 orphans between two fragments passed, and 40,000 did not.
A fix must hold a datagram's fragments until all are read, and submit them together. That was not built.

**Test.** `test_orphans_between_the_fragments_of_a_datagram_change_no_verdict` is expected to fail.

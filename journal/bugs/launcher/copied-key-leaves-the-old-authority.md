# A copied key left a running host's etcd member with the old authority

**Found by** an independent test. A controller's host was paused or cut off during `key rotate`, and then got the new key file.

**Symptom.** Its cards rejoined, but its etcd member still accepted the old certificate and stayed outside the store. Another host's crash then ended the quorum, and about 20,000 of 43,000 packets failed. A host that had crashed was not affected, because a start writes the TLS files.

**Cause.** On a controller's host, the supervisor synchronized keys only during a rotation, and a copied final key shows none.

**Fix.** It also synchronizes whenever the key file differs from the one that it last synchronized.

**Test.** `test_running_host_rewrites_its_authority_for_a_copied_key`. A test that paused one of four hosts passed without the fix, probably because requests that were queued during the pause rewrote the files. The independent script, with a cut, passes with the fix.

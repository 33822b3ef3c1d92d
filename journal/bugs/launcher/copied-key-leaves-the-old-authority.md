# A copied key left a running host's etcd member with the old authority

**Found by** an independent test. A controller's host was paused or cut off during `key rotate`, and then got the new key file.

**Symptom.** Its cards rejoined, but its etcd member still accepted the old certificate and stayed outside the store. Another host's crash then ended the quorum, and about 20,000 of 43,000 packets failed. A host that had crashed was not affected, because a start writes the TLS files.

**Cause.** On a controller's host, the supervisor synchronized keys only during a rotation, and a copied final key shows none.

**Fix.** It also synchronizes whenever the key file differs from the one that it last synchronized.

**Test.** `test_hosts_with_relays_rotate_and_a_down_host_rejoins[pause]`. Its first version passed without the fix: it copied the key right after the pause, and requests that had been queued then rewrote the files.

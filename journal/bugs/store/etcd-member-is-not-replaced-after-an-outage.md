# An etcd member without usable data failed `up` or `join`

**Found by** independent tests of the operator's tools.

**How it showed.** After an outage of all hosts, `join` on an empty disk failed with "already been bootstrapped". With three members on one host, a damaged one failed every `up`.

**Cause.** A member was replaced only if a peer on another host had a quorum before it started. A peer rejects it without a quorum too.

**Fix.** `start_etcd_members` waits until the members answer their peers. If exactly one exits, it waits for the others' quorum and replaces it. Its data is deleted only then.

**Tests.** `test_host_with_an_empty_disk_waits_for_the_etcd_quorum` and `test_up_replaces_a_damaged_local_etcd_member`.

**Cost.** The controllers start after etcd has opened its data.

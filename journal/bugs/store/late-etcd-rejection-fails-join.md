# A late rejection of its etcd member failed `join`

**Found by** an independent test of the operator's tools.

**How it showed.** A peer whose etcd member had been replaced once joined a full start with an empty disk. `join` exited with "etcd-2 exited", and a repetition worked.

**Cause.** The other members reject it only once they have a quorum. `join` replaced only a member that exited during its own start.

**Fix.** `up` and `join` start once more if an etcd member exits and they have stopped their processes. The quorum then exists, and the member is replaced.

**Test.** `test_replaced_etcd_member_starts_with_an_empty_disk_before_the_quorum`.

**Cost.** A member that cannot start at all is tried twice.

# A controller host with an empty disk could not return

**Found by.** Independent tests of the control plane and of the operator's tools.

**Symptom.** `join` failed with etcd's "member has already been bootstrapped". On the first host it started no controller or etcd member, so the next host crash was not failed over.

**Cause.** etcd members were always bootstrapped, and `find_local_controller` skipped the first controller.

**Fix.** `join` starts whichever controller has its address. If another member has a quorum and the local one exits, `start_etcd_members` removes it, adds it again without data, and waits until it is healthy.

**Tests.** The `empty_disk` cases of `test_host_rejoins_with_all_its_roles`, `test_first_host_rejoins_with_an_old_disk` and `test_replacement_of_the_first_host_joins_with_its_controller`.

**Cost.** A returning host waits for its etcd member before it starts cards.

**Rejected and failed.** Replacing the member at every return is simpler, but changes etcd's membership in each routine reboot.

# A controller needed a policy file that it no longer used

**Found by.** An independent test of the operator's tools.

**Symptom.** After `policy_file` had moved, a restarted controller exited, and nothing failed over.

**Cause.** It always read the file, to pass it to joining hosts.

**Fix.** It reads the file only until the cluster has started.

**Tests.** `test_controller_restarts_without_the_policy_file_of_its_start`.

**Cost.** None.

# A key file that its group could read was accepted

**Found by** a comparison of the manual's promises.

**Symptom.** A key file of mode 0640 or 0660 loaded, although the manual says that only its owner may have access. Whoever reads it
can act as any node and has the admin token.

**Cause.** `load_cluster_key` checked only the permissions for others.

**Fix.** It also refuses any permission for the group. That includes access control lists, whose mask is in the group's bits.

**Test.** `ClusterKeyTest.errors_name_the_cause`.

**Cost.** Users who shared one key file through a group each need a copy of mode 0600.

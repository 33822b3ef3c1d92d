# A priority tag put any VLAN's frame in zone 0

**Found by.** An independent test of the clients and connectors.

**Symptom.** With `--vlan-zones`, 100 of 100 frames with the tags 0 and 20 passed as replies to untagged connections.

**Cause.** Only the first tag was read.

**Fix.** The zone is the first VLAN id other than 0.

**Test.** `test_priority_tag_does_not_hide_the_vlan_zone` in `test_bridge_environment.py`.

**Cost.** None.

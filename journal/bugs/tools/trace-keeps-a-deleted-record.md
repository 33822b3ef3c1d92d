# `trace` predicted a record that the packet deletes

**Found by** an independent test of the clients.

**Symptom.** A loaded record had no devices, and the policy admitted it only from one device. `trace` without device options showed it in `record_after`, but the packet deleted it. The verdict was right.

**Cause.** The trace gave its device path a new id, even if the cluster had that path. The tracker deletes such a record only for the id 0.

**Fix.** A registered path keeps its id. This costs nothing.

**Test.** `test_trace_without_devices_predicts_the_deletion_of_a_loaded_record` failed without the fix.

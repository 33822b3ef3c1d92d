# A device path whose registration had failed could be selected

**Found by** an independent test of the client library.

**Symptom.** After `register_device_path` had thrown, `select_device_path` took the next index, and every later packet was refused.

**Cause.** The client keeps a failed path, so that a late reply or a second registration finds its index. Selection checked only that the index existed.

**Fix.** Only an index that `register_device_path` has returned can be selected.

**Test.** `test_path_of_a_failed_registration_cannot_be_selected`.

**Cost.** None.

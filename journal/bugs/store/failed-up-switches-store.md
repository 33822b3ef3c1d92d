# A failed `up` switched the metadata store

**Found by.** An independent test of the operator's tools.

**Symptom.** After an interrupted `up --metadata-store etcd`, a plain `up` ran the example policy without a warning.

**Cause.** `host.json` names the store before the start succeeds, because the started processes need it.

**Fix.** It also names the previous store, which counts until a controller has recorded the start in `started-generation`.

**Tests.** `test_failed_up_keeps_the_previous_store`.

**Cost.** One more field in `host.json`.

**Rejected and failed.** Restoring the file on failure would miss SIGKILL and a power loss.

# `restart --crashed` fails on a controller peer that missed a start with SQLite

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the launcher's fixes.

**Symptom.** After a reboot, the command exits with 1 and "etcd-3 exited". The host recovers, and a second run succeeds. With `--no-restart` and a cut, it hangs and keeps the old controller.

**Cause.** The supervisor removes the etcd member for which the command waits. The hang was not traced. There is no fix and no test.

# Commands from another PID namespace

**Problem.** A review of the assumptions about the platform ran `down` in a second PID namespace with the same directory, as a second container with a shared volume does. It printed `stopped 0 processes`, deleted the pid files, and left the controller and the cards running with no way to reach them. `up` did the same. A pid that is absent from `/proc` counted as an exit, but a pid is valid only in its own namespace.

| Option | Outcome |
|---|---|
| Record the namespace in the pid file, and refuse if it differs | A restarted container has a new namespace and must start |
| The same, but refuse only while the recorded ports are bound | Wrong for a container with its own network, and for an unrelated user of the port |
| Each process locks its pid file | The file would have to exist, empty, before the process. Each command would test every file |
| Each process inherits a read lock on one byte of `processes/`, at the offset of its namespace's inode number | Chosen |

The kernel releases an open file description lock when its last descriptor closes, so the lock is exactly the proof that a process of that namespace lives. An inode number is not reused while its namespace exists. The check is two `F_OFD_GETLK` calls for any number of processes. It writes nothing, so it works on a full disk, no file format changes, and etcd and forked cards hold the lock without knowing it.

The check is part of taking the directory's lock, which every start and stop does. It also refuses a `/proc` of another namespace, whose pids `kill()` would apply to other processes.

**Limit.** Processes that 0.3.0 or an earlier release started hold no such lock.

**Tests.** `test_pid_namespaces.py`. All but `test_restarted_container_starts` fail without the lock.

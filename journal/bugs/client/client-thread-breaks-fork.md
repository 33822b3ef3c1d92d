# A client started a thread, and did not survive a fork

**Found by** two independent tests, of the clients and of resource limits.

**Symptom.** An application opened a client and then daemonized. It got 12,460 to 20,874 wrong verdicts of 60,000, at a quarter of the
rate. The manual says that a client starts no thread, but it started one.

**Cause.** `LivenessLock` holds a robust mutex in a thread of its own. The parent's exit released it, so the cards took the client
for exited on each new link, and it kept sending its packets again. There was a second fault: a process that closed its copy of the
client after a fork told the UDP peers that the client had exited.

**Fix.** A client lives as long as any process has its descriptors.

- Only daemons hold a `LivenessLock`. A node marks a link's memory before it removes the link, so a socket that closes without that
  mark proves an exit.
- Only the last process that closes a transport sends exit frames. `ProcessReference` lets the kernel count them, with a pipe.

**Rejected.** The absence of the peer's listening socket cannot distinguish an exit from a reset: the kernel closes a killed process's
sockets one after another. A comparison of process ids cannot tell whether the parent or the child continues.

**Tests.** `test_client_keeps_its_sessions_across_a_fork` fails without the fix. `PeerProcessTest` now also runs without the lock.

**Cost.** Cards see a client's crash only when the kernel has freed its memory, which can take tens of milliseconds. A child that
neither exits nor calls `exec` keeps a closed client's sessions until their idle timeout. A transport has two more descriptors.
`status` shows the process id with which an embedded client was opened.

# Restarting processes

## Problem

Nothing restarted what `up` started. With the default single controller down, one card's crash left 25 to
50% of the saved connections without verdicts until an operator acted.

## Who restarts

| Option | Verdict |
|---|---|
| A parent of all processes, which commands ask over a socket | It gets exit statuses. But every command needs a second path for `--no-restart`, and a new supervisor is not the parent of the old one's children |
| Require systemd | `up` must work without root and in containers |
| A process that watches the pid files with pidfds, and restarts under the directory's lock | Chosen. Commands already start and stop processes under that lock, so they hardly changed, and the supervisor has no state to lose |

Without exit statuses, a card that another host removed looks like a crashed one. The card could delete its own pid
file, but not if it was removed by force after a crash. So the supervisor asks a controller for the members first.
No card could join without a controller anyway.

A second process, the guard, runs the same loop for the supervisor alone, and each restarts the other. A warning in
`status` was the alternative, and no alert would have seen it.

Three things broke a restart, all found by reading:

- The pid file was replaced by a rename and synced, which fails on a full disk and takes 0.5 s at 20 IOPS. It is now overwritten in place.
- A controller rewrote its certificates at each start. It now keeps those that match the key.
- After a package upgrade, the executable's path names a release that the running processes may refuse. Processes now start from `/proc/self/exe`.

## A hung controller or relay

| Probe | Verdict |
|---|---|
| `GET /v1/leader` | HTTP load could then get a healthy controller killed |
| Progress of the log | A slow disk would too |
| The UDP discovery query | Used at first: the polling thread answers it, and waits for neither. But every packet capture on the host saw it, which failed a comparison with Linux in 7 of 37 runs |
| A message on a shared memory link | It needs the controller's random node id, and the UDP transport has no such link |
| A connection to an abstract Unix socket, which the polling thread closes | Chosen: 20 of 20 runs pass. The name follows from the key and the address. A relay already listens on such a name |

Silence counts while the thread is stopped or asleep, and as far as it uses CPU time. The CPU limit doubles each time
that it is reached, because a start that needs 3 s of computation would otherwise be killed forever. Hung cards are not
killed: they are failed over, and their retired copies can still save a partition. Nor are etcd members: they cannot answer
this probe, and their health check also fails with a slow disk or without a quorum.

## Back-off

The first version had one rule: double up to 30 s, and reset after 10 s of uptime. A test that killed or paused the only controller
during each of 36 commands then failed 15 of them, because the controller stayed down for longer than a command waits.
Processes other than cards now reset after 2 s and wait at most 5 s, and none of the 36 fails. None failed with etcd either.

## Figures

On a loaded 32-core guest, so only indications.

| Event | Result |
|---|---|
| From SIGKILL of the only controller until `status` shows its successor as the leader, 3 runs | 0.14 to 0.18 s |
| The same from SIGSTOP | 2.18 to 2.23 s |
| All 23 daemons killed together, until all are active | 1.3 s |
| Watching 1,023 processes, 1,000 of them `sleep` | 0.7% of a core, 2.6 MiB of private memory |

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Automatic restarts

`up` and `join` start a supervisor on their host, unless given `--no-restart`. It writes `logs/supervisor.log`.

| Event | Reaction |
|---|---|
| A controller, relay or etcd member exits | It restarts at once. If it keeps exiting, the delay doubles up to 5 s. |
| A card exits | It is failed over, restarts empty after 1 s, and gets its partitions back. If it keeps exiting, a further delay doubles up to 30 s. A drained card stays drained. |
| A controller or relay is paused, deadlocked or spinning | It is replaced within 3 s. Time in which it waits for a disk or a CPU does not count, and after each spinning one the next may compute twice as long. |
| A card or etcd member hangs | It is not killed. The cluster treats it as unreachable. |
| The supervisor or its guard exits | The other one restarts it. If both are gone, `status` warns: run `restart --crashed`. |

Only a removed card stays stopped, so stop one with `card remove`, not with `kill`. The supervisor starts the release
that it runs itself, also after a new one is installed, until `restart --rolling`.

# Key rotation

## Problem

One secret gave the flow hash, the link keys, the admin token and the certificate authority, so a new
key needed a full stop. The flow hash cannot change under load, since it places every record.

## Design

The key file holds a `KeyRing`: the first secret as a fixed identity, the current key, and during a
rotation one more. A rotation has three steps (accept, use, retire), and processes one step apart
interoperate. Rings are totally ordered, and every file and process only moves forward.

- **The files are the state, not the cluster log.** The first plan recorded the step in the log. But
  a process needs the key before it can read the log, relays and plain clients never read it, and a
  secret in the log would reach every snapshot and cross unencrypted links. With an order on rings,
  merging is a maximum, and an interrupted command leaves nothing to repair. Two concurrent commands
  create two keys of one generation; the greater secret wins before either is used, because a step
  ends only when every member reports the same fingerprint.
- **Hosts fetch the ring over TLS.** Sending it over the links would give it to anyone who records
  them and has the old key. The command gives it to the controllers, and the supervisor of a host
  without one asks them every 3 s. That costs one TLS handshake at each, and has not been measured
  with many hosts. At first every supervisor asked, which put traffic on an idle host's loopback
  device and failed `test_idle_cluster_sends_nothing_on_loopback`.
- **Members confirm through a gauge**, so it does not matter how their file changed. Relays and plain
  clients report nothing. They check the file before they use a key that is 250 ms old, also after a
  pause, so a delay of 1 s after each step covers those that share a member's file.
- **The polling thread checks the file**, with one `stat()` in 250 ms. A watcher thread was rejected
  because a client must start no thread, to survive `fork()`.
- **A frame names its key and the sender's newest key**, in a byte taken from the frame type. The
  second id lets a card answer a client that has only the previous key, so the command can wait for
  that client instead of cutting it off. The steady path gains one comparison per datagram, and one
  per socket poll. Neither has been measured.
- **etcd restarts twice.** It rereads its certificate for each connection, but its authorities only
  at its start. The launcher records what each member loaded, so a restart is due exactly while that
  differs from `ca.pem`. With one of three members down, a restart briefly ends the quorum. The
  first version waited instead, but then a stolen controller host could never be locked out. No
  packet needs etcd unless a card fails at that time. A permanent authority would need no restart, but the old key would open etcd
  forever.
- libcurl 7.87 and later cache the CA file for 24 hours, so the etcd client turns that cache off.

## The command died of SIGPIPE

One test run ended `key rotate` with that signal while it retired the old key, which restarts etcd members. Requests to controllers blocked the signal. Those to etcd relied on the launcher, which ignores it, but a rotation
also makes them from threads and processes without a launcher. They now block it too. This cause is read from the code. `request_protects_its_thread_from_sigpipe` writes to a closed socket after a request, and dies without the fix.

## An independent tester's finds

| Find | Fix |
|---|---|
| Running hosts without cards missed the new key, in 3 of 6 cases. They ask every 3 s, and both keys were accepted for 2.5 s | The first step lasts that interval longer. Such a host that is down is still not named, because no member reports it |
| The silent embedded card of a crashed host blocked the command for the member's retention time | A silent card counts as unreachable |
| A rotation without a flag undid a simultaneous `--encrypt-links`, in 2 of 3 runs | It follows the newest key's mode. Only the tester's script covers this |

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Changing the key

Run this on any host. Traffic continues.

```console
$ flowring key rotate
distributing key generation 1
switching to key generation 1
retiring the key before generation 1
the cluster accepts only key generation 1, and its links are not encrypted
host edge4 (192.0.2.4) is down: copy /var/lib/flowring/cluster.key to it before it starts
```

Each step begins when every running member has finished the one before. The supervisors fetch the key over TLS and
replace their `cluster.key`, which every process rereads. The etcd members restart twice, one at a time. If a
controller host is down, each restart delays commands and failovers until etcd has a quorum again. If the command is interrupted, both keys work until you repeat it.

The command says what it waits for, and gives up after `--timeout` seconds in one step:

| It waits for | Do this |
|---|---|
| A host started with `--no-restart` | Run `flowring key follow` there until the rotation ends |
| Daemons that cannot write their key file | Copy the command's `cluster.key` over theirs, in each of the three steps |
| A client with its own copy of the key | Copy the file to it. It needs no restart |

Afterwards, copy the file to the hosts that were down, to clients that were idle, and to your backup. Give scripts the
new `flowring key token` and `tls/ca.pem`. Named tokens stay valid. An older `--key-file` does not undo a rotation.

The old key then opens no link, no HTTP route and no etcd member. A rotation has limits:

- The flow hash keeps its key, which is the file's `identity` line. The old key's holder can still aim connections
  at one card, and compute the answers to SYN challenges.
- Until the last step, the old key can fetch the new one, and it can create named tokens. If an attacker may be
  connected, block it first, and check `key token list`.
- Recorded traffic stays readable with the old key, and open shared memory links stay open.

### Shared memory links

Processes of one host, user and network namespace exchange messages through memory files that have
no path (`memfd_create`). The kernel frees them with their last process, also after `SIGKILL`.

The files are passed over an abstract Unix socket whose name is derived from the cluster key. Each
side checks that the other has the same user ID and proves that it has the key. A failure increments
`shared_memory_rejected_handshakes`. Processes that cannot share memory use UDP.

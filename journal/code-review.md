# Code review

## Problem

Each part had been tested only by its author. A reviewer who wrote none of it read the code for wrong
assumptions about its libraries and formats, for style, and for fault tests that had been weakened.

Read: the admin server and client, certificates, both stores, link authentication, the relay, the UDP
and packet sockets, most of the launcher, admin operations, failure detection, the policy parser, the
capture and packet parsers, the tracker, the service card's request path and the `conntrack` command.
Not read: the interface card, the client, the generator, the ring planner, the classifier, the TCP state
table, the record table, the shared memory queue and the UDP retransmission code.

Library behaviour was judged from the reviewer's knowledge of each interface, not from a new reading of
its manual. Suspected faults in cpp-httplib were tried on a running controller.

## Faults fixed

| # | Fault | Evidence | Fix |
|---|---|---|---|
| 1 | The read-only monitoring token could read the heap of the controller, which holds the cluster key. cpp-httplib 0.11.4 passes a `Range` to a content provider without a bounds check | `Range: bytes=0-20000` returned 20,001 bytes of a 6,461-byte document | Ranges are ignored on every route, and the provider checks its bounds |
| 2 | Without any token, a peer could exhaust the host's memory, and so stop cards. The library buffers headers of any size before the token check | A 32 MiB line raised the peak resident size by 64 MiB | A TLS connection is closed after 64 KiB without complete headers. Plain HTTP exists only on loopback, and has no such limit |
| 3 | `up --metadata-store sqlite` hung in a directory that had used etcd. The store was chosen from the saved member list, which is kept for a later return to etcd | Reproduced | The store follows `uses_etcd` |
| 4 | `card remove` failed with "not a member" if the leader changed after the removal, and left the cards' files and the old `client.toml` | A mock controller | The command continues with the cards that remain |
| 5 | `host.json`, which names the store and etcd's addresses, was never synced | Reading | It and its directory are synced. No test cuts the power |
| 6 | Refusing `max_hold_ms=4000` is right by rule 4, but the error named one idle timeout at a time and no remedy | Reading | It names all of them. Raising them silently would change verdicts |
| 7 | The package had no changelog or copyright file | Reading | Added. The project has no licence, and the file says so |

The regression tests of 1, 2 and 4 fail on the earlier executable.

## Suspicions that were wrong

- **A joining card's first compilation does not get it suspected.** It does run on the polling thread,
  but a card gets no planned copy until it reports a ring version, which is after the compilation. So
  the limit is `heartbeat_timeout_ms`, not the suspicion timeout. A test now stalls a joiner for 600 ms.
- **`card remove` does wait for an interface card's drain.** The drain is a timer of twice the sum of the
  heartbeat interval and the suspicion timeout. Clients send again whatever is pending after it.
- **The margin of `record_limit` has one definition**, `kRecordLimitHeadroom`.
- A fragment record cannot share a key with an ICMP flow, and a policy generation never crosses cards.

## Left as it is

- On loopback, a command sends the token to whoever listens on the controller's port. `docs/security.md`
  now says so.
- A repair may choose a joining card as a replica during its first compilation. That can cost a second
  suspicion, but no record. At a cluster's start all cards compile at once, so on shared cores a large
  policy can exceed `heartbeat_timeout_ms`.
- Staging a policy while the previous one still compiles blocks the polling thread until that ends,
  because the `std::async` future is replaced. Loads are serialized, so only a slow suspected card or an
  interrupted load can cause it.
- The commands and configuration files accept weights from 0.01 to 100, and the API from 0.001 to 1,000.

## Style

The modules' includes have no cycle, and the protocol modules include nothing from `transport/`. Of the
60 longest textual duplicates, each identical pair involves a benchmark, test or experiment; pairs within
`src/` match only in shape. `kMinServiceCardCount` had two definitions, and three members or constants
had no user. `controller/peer_table.*` is now named after its class, and journal names use hyphens.

## Changes that had been made to fault tests

| Change | As strict as the promise? |
|---|---|
| Simulator: the last reachable card may forget only a change after the handshake | Yes, and stricter than before. It also excuses an unrecorded deletion by policy, which `simulation.md` omits |
| Simulator: a profile of racing failovers | Yes. It only adds runs |
| Simulator: later fragments in any order | Yes. Their verdicts are still checked |
| Simulator: balance within 15% or 6 partitions | Yes from 40 partitions per card. It is looser below that, so small simulations do not prove promise 5 |
| Simulator: the single-fault profile drains a card instead of restarting it | Yes for saved connections. But it hides a real gap in promise 4: during a planned restart of one of three cards, one fault leaves no replica, and new connections are refused |
| Simulator: a card that joined after its crash is removed by force | Yes. No check changed |
| Cluster tests: `max_hold_ms` of 120 s | For verdicts, yes. They check neither the 50 ms of promise 3 nor the defaults |
| Cluster tests: closes may be lost on the last reachable card | **No.** Any rollback of such a connection passed, a lost handshake too, and so did the refusal of a saved connection's packet. `LOST_CLOSE` is now a separate anomaly, and a refusal after the handshake fails |
| Cluster tests: unanswered flows go to different addresses | Yes. Promise 4 permits refusing a flood |
| Cluster tests: waiting packets are counted at the interface cards | Yes. Only a precondition changed |
| Soak: a crash waits for the exit, and convergence includes etcd | Yes, and stricter |
| `conntrack` tests: refused flows are sent again | **No.** Any refusal passed, `unavailable` too, which promise 4 forbids after one crash. Only `overload` is sent again now |

The product passes the tightened tests.

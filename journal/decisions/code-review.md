# Code review

## Problem

Each part had only the tests that were written with it. An independent review read the code for wrong
assumptions about its libraries and formats, for style, and for fault tests that had been weakened.

Read: the admin server and client, certificates, both stores, link authentication, the relay, the UDP
and packet sockets, most of the launcher, admin operations, failure detection, the policy parser, the
capture and packet parsers, the tracker, the service card's request path and the `conntrack` command.
Not read: the interface card, the client, the generator, the ring planner, the classifier, the TCP state
table, the record table, the shared memory queue and the UDP retransmission code.

Library behaviour was judged from prior knowledge of each interface, not from a new reading of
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

## Second review

Read in full: `table`, `interface`, `client`, `ring`, `service` without inspection, the relay, the shared
memory queue, the hasher and the tracker. Of the other modules, everything that changed since 0.1.0. The
benchmark drivers were not read. Libraries were again judged without a new reading of their manuals.

### Faults fixed

| # | Fault | Evidence | Fix |
|---|---|---|---|
| 8 | `restart --rolling` on a cluster of 0.1.0 replaced the controller with one that no card accepted, and hung. The cluster then had no failover | Both executables | `host.json` records the wire version. Each command that would start a process in such a cluster refuses first. The changelog has the upgrade step |
| 9 | The rename of `started-generation` was never synced, so a power loss could undo it | Reading | Its directory is synced. No test cuts the power |
| 10 | `cpu_load_file` was sparse, so a full `/dev/shm` killed each card with a signal at its first access | A full tmpfs | It is allocated before it is mapped, and the error names the file |
| 11 | No caller gave the planner partition costs; load shifts use weights | Reading | Removed, with their two tests. So were two duplicated helpers and three unused members |
| 12 | `docs/overload.md` had a wrong threshold and buffer size | Reading | Corrected |

Directories that 0.1.0 wrote, with SQLite and with etcd, open with their policy and settings. The SQLite one
is now a fixture. The etcd one is too large, so that check was by hand.

### Counterexamples that failed

| Attempt | Why it is safe |
|---|---|
| Rule 9: the old owner of a transfer takes the partition back, and answers from stale steady flags | Before its release the new owner wrote nothing, and the release clears the flags |
| Rule 9: `may_lack_writes` is cleared by a second repair while a suspected owner's copy is still retired | That needs an acknowledged backfill, whose complete copy ends any recovery before the older one is a source |
| A rollback restores a record whose deletion two cards held | The old copy becomes a source only for a copy that covers every later write, tombstones included |
| Rollbacks repeat without end | Each one leaves no interval without a replica after any retired copy |
| A reused lookup slot is stale | Between lookup and use only a write moves entries, and every write raises `last_write_number` |
| A relay's restart repeats a nonce | Its UDP node id is random for each incarnation. Only the shared memory id is derived |
| A control message arrives between two control polls, and the reader sleeps | `begin_sleep()` checks both channels and forces the next poll |

### Left as it is

- A partition that is rolled back and then declared lost counts twice in `lost_partition_count`.
- A cluster that ends without `down` leaves its 128 KiB `cpu_load_file` until the next boot. Since fixed.
- `RelayedEndpoint` and `UdpEndpoint` keep one number for each peer incarnation that they have ever had.
- `failure_detector.cpp` has 453 lines, and both probes members and decides on rejoins. Since split.

### Changes to tests since 0.1.0

| Change | As strict as before? |
|---|---|
| `test_overload.py`: `overload_queue_length=100000` | **No.** It disabled overload refusals in the commit that made them more eager. Removed; the tests pass with the default, the flood tests also on two cores |
| History check: a rollback may restore an earlier state | **No.** The state could be from any earlier time without a replica. It is now limited to the current one |
| `sizing_test`: only the suspicion timeout was compared | **No.** All settings are compared again |
| Loss check: the last reachable card's death no longer excuses a loss | Stricter |
| Single faults: three cards, and real restarts with downtime | Stricter. A seed now gives another schedule |
| Soak: convergence needs healthy etcd members | Yes for single faults. A fault no longer overlaps a member's catch-up |
| `test_hosts.py`: `down --no-wait` | Yes. It is the earlier `down` |
| `backlog_monitor_test`: no immediate second refusal, and the state passes between all cards | The behaviour was replaced, and new tests cover its hysteresis and its end |
| `record_table_test`: updates the plan and waits for resident pages | Yes. The card does both, and the bounds are unchanged |
| `relay_test`: ten envelopes per datagram. `transport_test`: also relayed links, with one more sleep for them alone | Stricter |
| `deferred_packets_test`, `classifier_test`, `request_pool_test`, client tests, the IPv6 hash value | Yes. They add cases or follow a changed interface |
| The simulator waits for delayed appends, and for balance again before its last check | Yes. An append in transit is still a fault, and no bound changed |
| The relayed case of `control_message_overtakes_a_full_data_channel` | It raced with the relay thread, and failed 4 of 100 runs under ASan. It now steps the relays itself, with the same bound |

## Second reading of the relay tests and the simulator's harness

A reader who wrote none of them checked these edits between 2a43fa6 and bfbc8eb.

| Change | As strict as before? |
|---|---|
| A rollback replaces some declared losses | **No.** A loss needed a dead holder, but a rollback needed none, and it excuses undone writes. It now needs one |
| The second wait for recovery before the balance check | **No.** It excused a suspicion at any time after the faults. One that comes over `heartbeat_timeout_ms` after the recovery now fails |
| The 60 ms wait for appends with an unknown outcome | Yes. Traffic and its checks continue meanwhile |
| Single faults restart a card in place of draining it, from three cards on | Stricter. Drains still occur as their own command |
| Rollback states in the history check | Yes. They replace the excuse of any missing record |
| A restarted controller remembers the cluster's start | Yes for the product's behaviour. A controller that loses its data directory is not simulated |
| `messages_for_different_nodes_share_a_datagram` sends 100 messages to each node | **No.** One datagram for each node would pass. A further test sends one message to each of 20 nodes |
| The relay's malformed input is sent over a link, not as raw datagrams | Yes. Raw datagrams now reach the `UdpEndpoint` that `udp_security_test` covers |
| `rejects_malformed_bodies` accepts 64 more bytes | It follows the format, which has room for the relay's headers |
| `transport_test` for relayed links; `down --no-wait` | Yes. The bounds of the older kinds of link are unchanged |

The product passes both restored checks of the simulator in 5,000 seeds. A mutation that rolls back
without a death fails 6 of 261, and one that suspects an idle card 6 of 39.

## One reader for all links

UDP and relayed links had their own copy of the cycle budget, in which small messages waited behind a
backlog. All links now use `DataReader`. The figures are M packets/s of 6 + 4 cards on UDP at MTU 9,000, in
closed loops of 2 s on 16 noisy cores, alternating.

| Version | Old reader | New reader |
|---|---|---|
| One message of each link at a time, as on shared memory | 50.5, 48.6, 52.7 | 41.9, 43.4, 41.6 |
| One link after another, two full messages each | 48.0, 47.8, 49.5 | 45.6, 44.1, 44.5 |
| Three full messages each (kept) | 51.2, 49.3, 49.5 | 38.3, 47.0, 51.7 |

On shared memory, 20 + 6 cards gave 225, 236 and 237 before, and 232, 242 and 236 after.

## Third review

A reader who wrote none of it read every change to `src/`, `tests/` and the benchmark drivers from bfbc8eb to 43435e8,
except for some new unit tests. Libraries were judged without a new reading of their manuals. Each regression test failed before its fix.

| # | Fault | Evidence | Fix |
|---|---|---|---|
| 13 | An interface card refused SYNs only behind a queue that had grown by half. One that started long reached the limit for all packets first, so a flood displaced saved connections' packets for as long as it lasted | 1,180 of 6,000 data packets refused, at half of the card's capacity | SYNs are also refused from a delay of 1/4 of `max_hold_ms`: none refused |
| 14 | A card exited if it could not start the thread of the heap reserve or of the policy compiler. All cards of a host start those together | A default stack size that cannot be mapped | It does without the reserve, and compiles on the polling thread. The first fix crashed: libstdc++ moves from the function twice |
| 15 | [Late duplicates](late-duplicates.md#review) still ended a half-closed connection | Two paused interface cards | See there |

**The retention filter is sound.** Let rule A accept a query under the old policy, and D drop it under the new one.
If A is gone or D is new, the filter has that rule. Otherwise D followed A and now precedes it, which the filter also
records. If the old default accepted the query, D is new or the default has changed. A record gets a generation only from a
policy that accepts it, and loses it on any move. No race was found in the stall watchdog. Priorities are raised only for
sessions that Flowring itself starts. 0.1.0 had no `cpu_load_file`, and its directory still opens.

| Change | As strict as before? |
|---|---|
| `standing_queue_refuses_syn...` became `growing_queue_refuses_syn...` | **No.** Nothing tested a long queue without growth any more, which hid fault 13. Its test restores that |
| Simulator: padding rules for odd ports | Stricter. Loads now occur with and without a filter |
| Simulator: a restarted connection stays established in the model | It follows fault 15. It was written during this review, so no other has checked it |
| `network_copy_pacer_test`; the host isolation tests in their own file | Stricter: tighter bounds, and more cases |
| `sizing_test`, `backlog_monitor_test`, `admission_control_test`, `failover_test` | Yes. They follow a value or an interface |
| T1: three workers, and 10 s of warm-up | The same load and checks, on a machine with one core free. Its figure must say so |
| T6 and T7: no check of etcd's health between rounds; the driver leaves the clients' cores | Yes. They inject no etcd fault |
| T6: handoff pauses of the events only | It omits those of the fill. The maximum also restarts after 2 s without a transfer, but the count over 5 ms misses none |
| Generator: overdue packets pass to other workers | Yes. Latency still counts from their due times |

## Fourth review

A reader who wrote none of it read `store`, `policy`, `admin` without the dashboard's scripts, `cluster`, `inspect`,
`controller/log`, the bridge, the capture reader, the packet parser, the C API, the fragment tracker, the card directory,
the commands without launcher and supervisor, `packaging/` and `scripts/`, as of 5099e42. The sources opened were the kernel's
patches to `fanout_add()` and etcd's pull request 12985. `nft` 1.0.6 and `openssl verify` were run. SQLite, DPDK and systemd were
judged from prior knowledge.

| # | Fault | Evidence | Fix |
|---|---|---|---|
| 16 | `conntrack -D --iifname eth0` deleted every record, because the device options were ignored | Reproduced | They are a usage error, except with `-I`, `-A` and `-R` |
| 17 | Older kernels refuse `PACKET_FANOUT` on a device that is down. A bridge with `--threads 2 --propagate-link-state` leaves its devices down, so it could never restart | This kernel permits it. With a preloaded `setsockopt()` that refuses, the new test failed before the fix | A device's sockets join their group at its first carrier |
| 18 | Status 400 ended an etcd request. A learner of etcd 3.5 answers with it, so as the first endpoint it kept the store from opening | A mock server | `FAILED_PRECONDITION` moves on to the next member |
| 19 | The certificates had no key identifiers, so OpenSSL's strict mode rejected the HTTP API. Python 3.13 uses that mode by default | `openssl verify -x509_strict` | Added. `up` replaces older files, which was checked by hand with etcd |
| 20 | A settings file or a listing with CR line endings loaded as its first line, with status 0. `settings load` then removed the per-port timeouts | Reproduced | One check rejects them in both |
| 21 | `settings load` lost `udp_port_053_timeout_ms`: it also sent 0 for the name with `53` | Reproduced | Only one spelling is valid |
| 22 | CLI11 reads `010` as 8, and an empty value as 0 or the default. `card remove 010` named card 8, and `up --policy ""` chose another policy | Reproduced | Every option rejects an empty value, and every integer a leading zero |
| 23 | A short output, such as a backup by `policy show`, was lost on a full disk with status 0 | `/dev/full` | `main()` checks the flush |
| 24 | An empty `XDG_STATE_HOME` made the cluster directory relative | Reproduced | It counts as unset |
| 25 | `POST /v1/cards/resume` with a misspelled field returned 200 | Reproduced | It shares the check of `remove` |
| 26 | A failed `write_text_file()` left its temporary file | Unit test | It is removed |
| 27 | Completion lacked the operations of `conntrack`, and the man page had two nameless commands | Their output | Option groups belong to their command |
| 28 | `flowring.service` stayed failed if its host booted over 15 s before the controller's | Reading | `Restart=on-failure`. Only `systemd-analyze verify` has seen it |
| 29 | `policy show` printed a file's `packets N bytes N` as if they were counts | Reproduced | It warns. Descriptors have no length, and no metric claims bytes |

`MetadataStore::load_snapshot()` and `libpcap-dev` had no user. `generate` had its own signal handler, and now shares the other
commands'. All 60 longest duplicates in `src/` match only in shape.

Policies, element lists, keys, and daemon and client files were also saved with other encodings, line endings and spacing. Each
was read correctly, or rejected with its cause. 87 unusual rules were given to `nft` too: Flowring accepts three that it rejects, with
the evident meaning, and rejects the unsupported ones by name.

### Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| `timeout -s INT flowring generate` loses the report, since the signal comes twice | It printed the report in four of four runs |
| The exclusion of a negated IPv6 concatenation enters the IPv4 classifier with truncated bounds | It skips only branches that cannot match IPv4, and an inverted box keeps the window's invariant |
| A chain runs twice if the groups of a concatenation overlap | Rules have no state, and maps with conflicting verdicts are rejected |
| Two SQLite writers delete each other's snapshot chunks | The one whose chunks are deleted can no longer publish |
| A datagram stays in the fragment tracker for ever | Each held fragment starts a timer, which ends in its closing |
| An IP length of 0 bypasses the policy | The policy still sees the real headers, and BIG TCP needs that form |

### Left as it is

- An ICMPv6 redirect is `invalid`. Linux relates one that quotes a known flow. Only a bridge sees them.
- An empty listing or element file succeeds, although a failed export looks the same. An empty table is legitimate.
- A last line of `-o save` that is cut within a port number loads with that shorter number.
- A backup of the settings that is taken during a pickup starts another when it is loaded.
- `policy show` prints an emptied set as `add element ... { }`, which Flowring loads, but which `nft` was not given.
- A chain whose `type` line has a typing error is a regular chain. It is skipped with a warning, or is an error if it was the only one.

## Fifth review

A reader who wrote none of it read the changes from e4c2952 to 97206e3 in the tracker, the parser, the request path, replication,
admission, steering, shared memory, relays and the fork server. **It found no wrong verdict, lost record or lost wake-up.**
The ICMPv6 redirect and the truncated last line, which the fourth review left, were fixed before it.

| # | Fault | Fix |
|---|---|---|
| 30 | A settings backup from a pickup started another pickup, which admits connections without a handshake | A file's value is skipped with a warning unless it is 0 |
| 31 | An empty listing loaded like a successful export | A warning. An empty table is legitimate, so the status stays 0 |
| 32 | No test noticed if two new connections of one duty cycle took the same empty slot | A scenario, and the mutation `slot_after_insertion` |
| 33 | `docs/guarantees.md` named a test that had been renamed | Corrected |

No seed or scenario detects the removal of the write-number test in `is_decision_current()`. The other tests of that function cover
all but a record that one group of requests deletes and creates again with equal bytes, or a table that it reallocates at the same address.
The test stays, without a mutation.

| Changed test | As strict as before? |
|---|---|
| TCP across an owner change: the undisturbed run is split in two too | Yes. Each `replay` starts without segment ends, so only equal splits isolate the owner change. The tolerance against the kernel is unchanged. An RST at the end of a segment from before the change is covered only by `reset_at_the_segment_end_closes_near_an_outdated_number` and the simulator |
| RST unit tests, scenarios and the connection model | Stricter: fewer RSTs may close, and a failover may lose fewer numbers |
| Relays: delivery across a restart became "only a reset interrupts the sequence" | A weaker contract, by design. `link_reset_loses_no_write` and the audit's relay faults cover the layers above |
| `test_card_that_reaches_only_its_own_host` turns relays off | Yes: those were its conditions. A network fault that matches no packet fails its test, so the new default emptied no other |
| `exit_is_reported_on_an_idle_link` waited once for any input | **No.** It could end before the link was idle. It now waits for 50 ms |
| A growing queue refuses only the 257th SYN | It follows the change, and a new test requires that ordinary SYNs pass |
| A re-sent deletion answers (accept, unknown) | Stricter: it no longer claims a record |

## Sixth review

A reader who wrote none of it read the changes from 97206e3 to c8f8eba in the request path, replication, the remainder sender, listings, datagram tags
and failure detection, and searched for a schedule that breaks [the answers without a write after a pause](failover-headroom.md#the-writes-after-a-pause).
**It found no wrong verdict, returning record or early expiry.** It missed an endless recursion in `release_unkeyed_requests()`, which the simulator found.
The AVX-512 kernels and the pacing of moves were not read.

| # | Fault | Fix |
|---|---|---|
| 34 | An idle record kept its dirty flag, so an unacknowledged write of any key in its hash bucket made it count as unacknowledged. With 600 such writes, the sweep left 35 of 600 expired records, and a merge restarted the timers of 28 | The sweep clears the flag of an acknowledged exact record. Both counts are then 0. A record that no sweep has found acknowledged since its write is still exposed |
| 35 | No scenario revoked an age on a releasing owner, across a snapshot, or before a second repair | Three scenarios, which passed at once |
| 36 | `docs/guarantees.md` did not say that a packet that timed out can act at a merge | It does |
| 37 | With a suspicion timeout of 150 ms, the audit's crash mostly preceded the repair after a pause | The second event waits for that timeout |

| Changed test | As strict as before? |
|---|---|
| Three scenarios of rules 4 and 9, with the new ones of `suspected_owner_test.cpp` | Yes, except for the intended change of fault 36 |
| `SlowCardTest` had 1.6 to 1.9 s to recover, and up to 3.1 s, in place of 1.5 s | **No.** The 1.5 s are back. Seeds 1 and 2 missed them at db6b4aa, with 26 and 55 ms against 25 |
| Random flows send no wrong RST without ACK after their sender's SYN-ACK | A unit test covers the case on which kernels differ, but the change affected 645 of 4,000 flows. It now needs a pending SYN, and affects 324 |
| The audit takes no dropped wrong RST as proof of a deleted record | Yes. Such an RST is also dropped as invalid while its record exists, and the next packet still shows a return |
| The bandwidth test waits until no card is slow | Yes. Its assertions are unchanged |

37b13df and 761b268 came after the [eighth audit](audit.md#eighth-audit)'s build, and were only read. The first gives a re-sent data packet the answer that the steady path already gave.

## Seventh review

A reader who wrote none of it read the changes from c8f8eba to 651ec5c in `src/` and `tests/`. **It found no schedule with a wrong verdict, a lost record or a stalled control plane.**
Every test that `docs/guarantees.md` names exists. These findings come from reading, and were left as they are:

| # | Finding | Effect |
|---|---|---|
| 38 | `poll_balance()` keeps `move_end_version_` once it is set | If the added card is suspected just then, `card add` can return at its rejoin, before it has its share again |
| 39 | A command that returns during other cards' failovers reports the figures of the whole rebalance | In the [ninth audit](audit.md#ninth-audit), an addition of 31 s reported 36 s |
| 40 | `CopySender` does not put repairs ahead of planned backfills | It may [prolong a repair](audit.md#the-declared-loss) |

| Changed test | As strict as before? |
|---|---|
| Random runs load the policy again when the leader reports its sets as lost | **Not quite.** Any rollback of the store excuses the report, even if a card still has the sets. `empty_store_gets_the_set_back_from_the_cards` covers that case |
| `resent_packet_in_repair` follows a renamed parameter | Yes, and a scenario now detects it |
| The scenarios run in eight shards; `update_capacity()` has another argument | Yes. No assertion changed |

The other changes only add tests. With eight new seeds, 391 of 392 runs of the scenarios for slow parts and repeated suspicions passed.
`two_cards_that_stay_slow_replace_each_other_only_once` failed with seed 9105, as it does before the last change to the monitor; [slow-parts.md](slow-parts.md) lists that scenario as open.

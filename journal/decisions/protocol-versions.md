# Protocol versions and rolling upgrades

## Problem

Every release so far needed a stop of the whole cluster: 8 s with 1 M connections, and over a minute at 150 M.
One number covered every link and had to match exactly. It went from 1 to 9 in three releases, because:

- messages are C++ structures, and replication copies the record in memory, so any new flag changed the wire;
- enums were numbered by position, and insertions renumbered `ItemType`;
- a log entry has all settings, and one unknown name invalidates it;
- no test ran two releases together, so nobody knew whether a change was compatible.

## Options

| Option | Why not |
|---|---|
| Each link negotiates the highest common version | A record passes from a new owner to an old replica and back, and the log reaches everyone. So meaning needs a cluster-wide switch anyway, and every sender would need per-peer formats. A rollback could meet data that it cannot read. |
| Protocol Buffers for requests and records | Work per packet. It also solves layouts only, not meaning. |
| A version in every message header | Not needed between members: the ring version already implies it. Clients and readers can use a new type. |
| The last upgraded member activates the version | The operator could not watch the new release and then go back. |
| **One active version in the log, activated by a command** | Chosen. CockroachDB's cluster version works this way. |

## Decisions

**Two numbers.** The transport version is the old number, 9, and now covers only what must work before two processes know
each other's release. Relays and shared memory have nothing else, so they need no upgrade logic. The price is that a change there
still needs a stop, unless it is an addition that senders use only after a finalization. The protocol version starts at 1, which is also that of a log without one.

**Stream items describe themselves.** The first plan selected every format by the message's ring version. That is wrong for
replication: an item is encoded when it is appended, and the message gets its ring version when it is sent, or sent again after a reset.
So a message from after the activation can carry an item from before. A new item layout therefore needs a new `ItemType`.

**The state remembers one activation.** A process that supports version N+1 cannot join before N is active, so no live member sends a
message from before the previous activation.

**Clients are not members.** Making them members would cost a log entry for each start of a program. Instead the hello has the range, pid, host and
program, and an interface card's heartbeat lists the clients that are older than the card. That list is empty except during an upgrade.
`finalize` waits for one fresh heartbeat of each interface card. An old client can still connect between that heartbeat and the commit. A second
phase would only refuse it a little earlier, so the card simply resets its link, and refuses its next hello with the active version.

**Dead members count** until they are removed. Otherwise a finalization during a crash would lock out the card that the old supervisor is about to restart.

**A controller that is too old exits, and one that is too new waits.** The first has read proof. The second may only have read a backup from before a finalization.

**A stop finalizes nothing.** A start keeps the log's version while the release supports it.

## Tests

**Layouts.** `static_assert`s on sizes already existed and had not helped: whoever changed a structure changed its assertion. Hand-written
offset lists miss a new field. A hash of the source files fails on every comment. So GDB prints the layouts from debug information, 950 lines with the Protocol Buffers fields, settings and
sample encodings. The files can be regenerated only until the project's version changes. Hand-written column formats are covered only as far as the samples go, and a change of meaning is not covered.

**The next version.** A second full build costs about 30 CPU-minutes, and a patch against the message structures would break with every optimization.
So `flowring_next` recompiles five sources, with hooks at three function boundaries, and links the same libraries. It reverses the 64-bit words of requests and of the replication stream,
whatever their layout. Its new setting is a second name for an existing field, because a new field in `Settings` would recompile most of the product. The old release rejects that name all the same.

**What the tests caught when broken on purpose.** Two swapped fields failed the layout test. Admitting a joiner against the state's version, and not the
entry's, failed `old_card_either_prevents_the_finalization_or_is_refused`. Writing the new setting to the log early failed the upgrade test, but only at the rollback: the old
cards that could not read the entry were failed over, and no packet noticed. So the test now also reads their rejection counters.

**From 0.3.0.** CI has no executable of 0.3.0, so the stop-and-load test starts from the directory, policy and listing that it wrote. With the real executable, both that test and a download through a bridge passed under device rules.

## Cost

None per packet, and none per message: no branch exists until a second version does. An interface card looks at each session once per heartbeat.

## Not covered

A supervisor is neither a member nor a client, so `finalize` does not see it. `restart --rolling` replaces it first. If an operator restarts every card
with `card restart` instead, the old supervisor's replacements are refused after the finalization, with the reason in their logs, until `restart --rolling` runs.

## As built in 0.4.0

### Versions

`src/wire/protocol_version.h` has two numbers.

| Number | Covers | If two processes differ |
|---|---|---|
| Transport version | UDP frames, relay envelopes, shared memory, `MessageHeader`, and the handshakes of links, clients and readers | They refuse each other, so it is frozen. Relays know only this one. |
| Protocol version | All other messages, records in transit, log entries, settings, and what they mean | A release supports its own and the one before, and uses the **active** one, which is in the log. |

A member states its range when it asks to join, and a client in its hello. Neither is admitted without the active version.
Clients learn that from their view, and readers from the card list. Interface cards name older clients in their heartbeats.
`upgrade finalize` commits an entry that activates the next version, once no member or client lacks it.
A new cluster starts with the newest version. A stopped one keeps its version, unless the release that starts it no longer supports that.

To change a released protocol:

1. Raise `kMaxProtocolVersion`, once per release, and `kMinProtocolVersion` to one below it. The build then fails at each branch for a version that is no longer supported. Delete those, and that version's file in `tests/protocol/layouts/`.
2. Add types, flags and fields, and change none. Send them only if `state.get_protocol_version() >= since_protocol_version<N>()`. Test that once per message or state change, not per packet.
   The same holds for new behavior that another process must share, such as policy syntax, and for keys in the files that the previous release reads after a rollback.
3. Let the receiver tell the formats apart:

   | Data | Its format follows from |
   |---|---|
   | A message between members | `get_protocol_version_at(header.ring_version)`. Rule 1 holds it until the receiver has that entry. |
   | An item of a replication stream | Its `ItemType`. An item can be older than the message that carries it. |
   | A message of a client or a reader | Its type or a flag. It has no ring version. |
   | A setting | `first_protocol_version` in its definition. Until then the log omits it, and `settings set` refuses it. |
4. Run `cmake --build build/release --target update_protocol_layouts`, and the [upgrade test](../../tests/README.md#upgrades) from the previous release.

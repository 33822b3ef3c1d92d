# Telling a lost store from a first start

Superseded in part by [cluster-formation.md](cluster-formation.md).

## Problem

An empty store means either that the cluster is new or that the disk was lost. The controller told them
apart only by hearing a card with a log. In seed 64351 two new cards asked to join within 30 ms of its
restart, before any old card's heartbeat. It started a second cluster with the default policy. A store
restored from an earlier `start_generation` had the same flaw.

## Options

| Option | Judgement |
|---|---|
| Wait for heartbeats before every start | Fails if the old cards are cut off for longer. Adds 1 s to every `up` |
| Only a process that `up` starts with a flag may write the first entry | Independent of timing. But existing daemon configurations would no longer start a cluster, and a flag in a systemd unit is passed at every restart anyway |
| Each controller records the start in a file outside the store | Independent of timing, needs no operator, and also protects existing clusters after one restart. Useless if the file is lost too |

The third is chosen. A directory that `up` wrote cannot lose the file without losing the controller's
configuration. A hand-configured controller can, and it then has no evidence of any kind, so the first
option is its second line of defence (`start_delay_ms`). `up` skips that wait unless it is given a key.

The cost: if the store and every card are lost, the controller waits until the operator raises
`start_generation`, and logs that. Before, it silently started with the example policy.

## The same flaw in the election

A controller took over at once if every card that its log listed agreed, and the join request of a new
incarnation counted as agreement. With an old store and restarted cards, nobody in that vote had a log,
while a card that joined later did. Such a vote now waits for `heartbeat_timeout_ms`, like any incomplete
one. This was found by reading, and `restarted_cards_cause_no_early_takeover_on_an_old_store` fails without it.

An old store remains a matter of timing: an entry is lost if every process that has it stays unreachable
during the wait. Closing that would need a synced file write for each entry, on the failover's path.

## As built in 0.4.0

### A store that lost data

Heartbeats carry the card's ring version and history hash. A controller appends nothing while a process that it hears is ahead of it: it fetches the missing entries from that process and writes a snapshot back to the store. After a restart it waits for all cards, or for half of them and `heartbeat_timeout_ms`.

A controller that has seen the cluster start records that outside the store, in the file `started-generation` of its `data_directory`. It never starts that cluster again: with an empty store it logs a warning and waits for a card that has the log, however long that takes. If every card has stopped too, run `down` and `up`, or raise `start_generation`. A controller that has lost its whole `data_directory` waits likewise, until `init`. Only on loopback does it create a new cluster, if it hears no card with a log within `start_delay_ms`.

A controller verifies each entry, snapshot and chunk that it reads, and the leader reads each stored chunk once. **A corrupt store counts as one that lost data**: the controller logs an error and restores it, and keeps a corrupt SQLite file as `metadata.db.corrupt`. If no running process has the log, the cluster does not start and the store stays as it is. Restore a backup after deleting `metadata.db-wal` and `metadata.db-shm`, or delete the store and load the policy and settings again. A snapshot that an earlier release saved has no checksum until the next one replaces it.

An embedded client outlives `down`, so its log may be that of a cluster that you have given up. A controller takes from it only later entries of the start that its own log has, and so never restores an empty store from a client. The leader tells a client with a longer log of another start to join again.

An entry can be lost only if the store lost it and every process that has it stays unreachable during that wait. A card that returns with a different history at a recent version is told to exit.

If no controller leads because too many cards are gone for good, remove them by force. They then no longer count.

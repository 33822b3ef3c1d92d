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

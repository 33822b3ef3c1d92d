# One health assessment, and events from the log

## Problem

An operator's trial found three false statements. With 69% of packets refused, the dashboard said "Healthy"
and "30% of the record limit". After a card was killed, nothing said whether connections were lost, and its
restart erased the failure. With a hung controller, the page said "Healthy" for 11 s.

`status`, the page's script and the alert rules each had their own list of conditions, and the lists differed:
only the alerts looked at refusals, and only `status` at a full disk. `assess_health()` is now the only list.
The alerts select its kinds; only the latency, lag and leader rules remain in PromQL.

The options below were compared by reasoning. Only the chosen ones were built.

## Recent refusals

A single `status` has no earlier sample from which to derive a rate.

| Option | Drawback |
|---|---|
| The controller subtracts its last poll | The result depends on who polled and when; the first `status` of an incident averages over days. |
| The controller polls every second | 1,000 detailed replies a second without a reader, and a new leader starts blind. |
| **Each interface card keeps 10 s of its totals** | About 20 small maps per card |

The increments are in heartbeats too, but only if one is a failure: an overloaded card is the one that misses a poll.

## Refused addresses

The admission sketch cannot list its keys, and its cache of heavy addresses has no counts. A fixed sampling
period either misses a few refusals a second or grows with a flood. So the sample starts with every refusal, and
at 256 entries drops a random half and doubles its period. A window of n refusals takes about
128 log2(n / 64) samples: 2,300 for 20 million. Every other refusal costs a decrement and a branch, and other
packets run no new code. The gaps are random: the unit test's source is every fourth packet, which a power-of-two
period would always or never hit. Heartbeats end the windows, so the duty cycle has no further check.

## Events

| Option | Drawback |
|---|---|
| The leader's memory | A restart or a change of leader erases the incident that caused it. |
| A file per controller | A controller that was down misses events, and a full disk loses them. |
| An entry per event | "Two copies are back" is known only after the last entry of a repair, so it needs another. Each entry holds messages on every link, and every card would store the texts. |
| **Derive them from the entries** | Each entry grows by at most 18 bytes: the time and the rebalance's progress. |

A restarted controller replays the entries anyway. The events before the last snapshot are appended to the
store's copy of it as a Protocol Buffers field that cards never get. Routine events have their own limit, or a
rolling restart of 100 cards would evict the failure that prompted it.

A starting controller used to ask to join while it read the store. If the leader admitted it first, it fetched a
snapshot from a member, skipped the stored entries, and had no earlier events when it later led. It now sends its
first heartbeat after that read. If the read fails, it still joins, without those events.

The page used to take a rebalance's total from the highest remainder that it had seen. The log now has the
moved count and the total, so the page, `status` and a new leader agree.

## What the screenshots corrected

- During an outage of the store the ring showed no degraded partition beside a sentence that counted 32,768.
  It had its own predicate, which ignored the members. It now calls the controller's.
- "Two copies were back after 0.11 s" would have described a card that had been dead for the 3 s of an outage,
  because an event is dated by its entry. The text now says "after the failover".
- The four events of an automatic restart scrolled the failure out of view. Failures now have their own list.
- The leader changed at the end of that outage, which left the page on a follower. A follower now links to
  the leader. It does not redirect, because behind an SSH tunnel the leader's address is unreachable.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Health

The leader assesses the cluster in one function. `flowring status`, its JSON, the
metrics, the alerts and the dashboard all show that result: a state, and a sentence with the cause of each problem.
The state is `critical` or `warning` by the worst problem, and otherwise `rebalancing` or `healthy`.
operations.md says what to do.

| Kind | Severity | Condition |
|---|---|---|
| `not_started`, `no_leader` | critical | The start waits; no controller leads. Only `status` shows these: the command names the cause in its error, and exits with 1. |
| `store_unavailable` | critical | The metadata store does not commit, so no card can fail over. |
| `policy_sets_lost` | critical | No service card can join, because every copy of a large set is lost. Load the policy again. |
| `second_cluster` | critical | Service cards on a `host` belong to an earlier cluster with this key and controller address. |
| `packets_failing` | critical | A packet was refused or timed out in the last 10 s. One problem per `action` and `reason`. |
| `partitions_lost` | critical | Connections were lost in the last 15 minutes, and since the cluster started. |
| `repair_blocked` | critical | Partitions lack two copies, and there is no store, leader, reachable copy or second card, or no progress for 10 s. Or the leader hears too few cards to fail over. |
| `no_interface_card` | critical | No standalone interface card is reachable. |
| `bridge_down` | critical | A `bridge` does not forward. |
| `bridge_bypassed` | critical | The kernel also forwards the frames of a `bridge`, whatever their verdicts. |
| `flow_records_lost` | critical | The flow log's buffer for an `exporter` has overflowed in the last 5 minutes, or is still full. |
| `exporter_behind` | warning | An `exporter` does not read all partitions, or half of its buffer is used. |
| `repairing` | warning | Partitions lack two copies, and the repair proceeds. |
| `store_disk_full` | warning | The store uses its reserve. |
| `store_member_down` | warning | An etcd member has answered none of the leader's reads for 3 s. |
| `controller_missing` | warning | The controller at a configured `endpoint` has never joined, or is no longer listed. |
| `supervisor_down` | warning | Neither the supervisor of a `host` nor its guard runs. `--no-restart` exempts a host. |
| `too_few_service_cards` | warning | Fewer than three are listed, so the next failure leaves no card for the second copies. |
| `single_card_outside_host` | warning | A failure of this `host` would leave one service card, which opens and closes no connection. A cluster on one host is exempt. |
| `single_card_outside_domain` | warning | The same for a named `failure_domain`. |
| `domain_too_large` | warning | A `failure_domain`, by default a host, has over 55.7% of the weight, so its failure would lose connections. After `card drain`, these three problems count only the other cards; a restart changes none of them. A cluster on one host is exempt. |
| `controllers_in_one_domain`, `store_in_one_domain` | warning | A `failure_domain` has every controller, or at least half of the etcd members, so its failure would not be failed over. Only clusters that name a domain, and have two or more, get these. An etcd member counts in the domain of the card or controller with its IP address. |
| `table_nearly_full`, `quota_nearly_full` | warning | A card has over 85% of its record limit, or of its quota of unconfirmed records. |
| `syn_flood` | warning | In the last 10 s, SYNs were challenged, or admitted by a proof. The message has the counts. |
| `capacity_limited_by_memory` | warning | A `host` lacks the memory for the repair of a failure, so the capacity is lower than configured. |
| `survivors_lack_capacity` | warning | The cards outside the largest `failure_domain`, by default a host, could not hold the present connections within their record limits. Its failure would lose none, but new ones would be refused. |
| `card_down`, `card_slow` | warning | A `card` or controller on a `host` is suspected, dead, or silent for twice `heartbeat_timeout_ms`; it is slow. Embedded cards are exempt. While packets wait for a silent service card, no card that answers is called slow. |
| `hot_connection` | warning | One connection is too hot for any placement. |
| `bridge_losing_frames` | warning | A `bridge` lost frames with this `outcome` in the last 10 s. |

`packets_failing` counts the verdicts of the reachable interface cards, embedded ones included. A
timeout that a client's library decides by itself is not among them.

While cards refuse new connections, `status` and the dashboard name the five **most refused sources and
destinations**: IPv4 addresses or IPv6 /64 prefixes, over all zones. Each service card keeps a random sample of
at most 256 of its refusals per 2 s, so the rates are estimates, and an address needs about 3% of a card's refusals.
Packets that an interface card refuses are not sampled. The addresses are not metrics, because a flood
would choose the labels.

They also count the **limited subscribers**, which are at a limit of the policy, and name up to five with their sets and their packets over it.

### Events

Controllers keep the last 100 failures and losses, and the last 100 other changes and rebalances. The
dashboard and `status --json` have all of them, and `status` prints the last four of each kind:

```
TIME                 EVENT
2027-01-08 19:05:07  a rebalance started; 1240 partitions moved in 0.05 s
2027-01-08 19:05:07  service card 103 is dead: its process exited; no connection was lost; two copies were back 0.06 s after the failover
```

Events are derived from the cluster log, so they outlast restarts of cards, of controllers and of the
cluster, but not the loss of the metadata store. Their times are the leader's when it wrote the entry: a card
that fails during an outage of the store is dated at its failover. Failures whose repairs overlap share
their losses and their end. The exit of a process that `flowring card restart ID` stops is no failure.
Floods and outages of the store are not events; the metrics have their history.

### Dashboard

```sh
flowring dashboard    # prints http://127.0.0.1:PORT/#token=...
```

!The dashboard while a card joins

- The URL is the leading controller's. Any other controller links to the leader's page. If the
  controller is down, run the command again.
- The header shows the data's age. When an answer is 2 s late, the state becomes "Unknown" and the page is dimmed.
  The charts shade the times without an answer from the controller or from an active interface card, and those in which one joins or exits.
- Off loopback the controller uses HTTPS: make the browser trust `tls/ca.pem` of the cluster
  directory. Use a separate browser profile, because every holder of the cluster key can sign with it.
- The page loads nothing from elsewhere. It polls once a second (every 4 s with 1,000 cards) while it
  is visible, and keeps five minutes of history.
- With many cards, the load chart is sorted by load. The table shows 100 rows, failed cards first;
  sort or filter it to find others.

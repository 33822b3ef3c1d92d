# Failure domains

## The problem

The host was the only failure domain. With four hosts of two cards and 100,000 connections, two hosts lost power together:
10,752 of 65,536 partitions had both copies on them, and 83,309 connections remained. The first of the two forced removals then blocked
without output, because the second host's cards might still have held those partitions.

With `east` on two hosts and `west` on the two that fail, the same run keeps all 100,000, and each removal returns at once.

## Where the name lives

| Option | Verdict |
|---|---|
| A field of each member, from its file | Chosen, with one rule that keeps a host's members equal: a joiner that has a name moves its host, and one without takes its host's. An embedded card or an old file therefore needs no name. |
| A table of hosts in the log, set only by a command | A second format in entries and snapshots, and `join --failure-domain` would still need the rule above. |
| Both the configured and the effective name in each member, so that a command outranks an unchanged file | A host that is off for longer than `dead_member_retention_ms` would return with the old name, which is exactly after a rack's power loss. |

So the files are the truth, and `card set-failure-domain` runs on its host: it rewrites them, and then tells the leader. An empty name
is not encoded, and the ring's input hash includes only a name that differs from the host. Released stores therefore open without a rebalance.

Names are at most 64 characters from a plain set. Host names are arbitrary and already escaped everywhere, but a new field need not repeat that risk.

## Placement

The planner already separated one level, so it now runs on domains, and on hosts if there is only one domain. Two additions cover two copies
that must share a dominant domain:

- The successor rule skips the owner's host there. A correction afterwards alone would be greedy, and the planner would balance other pairs than those in use. This was reasoned, not measured.
- The replica correction runs for hosts and then for domains. The order matters: a move between domains also separates hosts, but the host pass can trade a separated pair.

The grouping is decided from the cards that have tokens. Otherwise a drained site would make the ring look like two domains, and the other site's
hosts would lose their separation.

The property tests keep the bounds of hosts: owned load within 5%, held load within 13.5% with a card, host or domain down, owned load within 15% with the worst
card down, and at most 1.2 shares moved per added or removed card. Naming six hosts one by one moves under 5% of the owners in each step.

## The detector

Its guards asked whether one host explains the silence. Treating every domain as a host would have broken a host's failure inside
a domain, and a cluster of one domain. Instead, one function names the side of a member as another sees it: its domain, or its host if they share the domain.
Each use was removed alone, and run against the simulator's scenarios:

| Without the domain in | What fails |
|---|---|
| Placement | Every scenario |
| The single failure that needs no majority | The power loss of a site with 5 of 9 cards is not failed over |
| The leader's test for its own cut | A leader whose rack has half of the cards fails over the two other racks |
| The election | The controller of an isolated site takes over |
| The probes that find a cut-off host | An isolation of one of two unequal sites fails its check of the other site |
| The choice of a link's suspect | A cut between two sites that starts at different times fails its check of the serving site |
| Backups | A site that is cut off keeps no copy for the serving site's failure |

The first scenarios detected only four of these seven. They had symmetric cuts and enough traffic for a failover within 200 ms, which hid the
other guards. Cuts with skew, an idle cluster and a leader with half of the cards show them.

At first, one entry failed over one host, on the guess that the hosts' entries would follow each other closely. Three of 6,000 seeds refuted that.
During a move, a partition has three copies, and two can be in the failed domain. The first entry then kept the copy on the second dead host and retired the
surviving one. Its merge lost nothing, but a re-sent control packet timed out. A report now also probes one card of each other host in the domain, and one entry
takes the whole domain if all are silent. A leader inside that domain does not do this.

In simulated time, with a round trip of 2 ms and a suspicion timeout of 150 ms, the worst delay of a saved packet outside the failed domain was:

| Fault | Delay, ms |
|---|---|
| Power loss of one of three racks | 198 to 202 |
| Power loss of a site | 207 to 213; 484 to 502 if it has the leader |
| A cut between two sites, which the third controller hears both | 204 to 266; up to 546 if the links fail over a span of up to 1 s |

The simulator's store is always reachable. That is the harder case for the guards, but it leaves out an election of etcd.

With the whole domain in one entry, 3,000 further seeds had no such timeout. That is too few to show that it is gone.

## Real processes

Three racks of two hosts, and two sites 2 ms apart with a third controller, each lose power, are cut off and return under recorded load.
On a machine with three runnable threads per core, one of eight power losses of two sites failed. The entry for the lost site was correct, but 525 ms later
one of the two surviving cards had not answered for the suspicion timeout of 400 ms and a probe. It was suspected for a second, and the last card refused or timed
out packets meanwhile. Its silence began with that entry, which changes every partition that it holds. A long duty cycle without enough CPU time is the
likely cause, but no trace confirms it.

## Warnings

`domain_too_large` also applies to unnamed hosts, because their copies are as exposed. The warnings about the controllers and the store apply only once a
domain is named: otherwise every cluster of several hosts with SQLite would warn forever about a choice that its operator made.

## Waiting commands

The reason is derived from the status, not from each command's state. Nearly all commands wait for the same balanced cluster, so one function serves
them, `status --json` and the message of `repair_blocked`. A forced removal still waits for another silent host, because that host may return with the connections.

The packet and write paths are unchanged.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Failure domains

Hosts that can fail together, such as a rack, a chassis or a nearby site, should name one failure domain. A connection's two copies
then go to different domains, and the crash or isolation of a whole domain loses no saved connection.
That needs three things, and `status` warns about all but the CPU time and the interface cards:

- No domain has over 55.7% of the service cards' weight, and each leaves at least two service cards outside it.
- The three controllers, with their etcd members, are in three domains.
- The other domains have the interface cards, CPU time and capacity for all the load. Of two sites, the survivor holds both copies
  of every connection, so give `--capacity` twice the connections.

Two sites need a third location for one controller, which runs without cards:

```sh
# On 192.0.2.1, in the first site:
flowring up --address 192.0.2.1 --key-file cluster.key --failure-domain east --service-cards 4 \
  --total-service-cards 16 --controller-peers 192.0.2.3,192.0.2.5
# On 192.0.2.2; and with `west` on 192.0.2.3 and 192.0.2.4:
flowring join 192.0.2.1 --key-file cluster.key --failure-domain east --service-cards 4
# On 192.0.2.5, in the third location:
flowring join 192.0.2.1 --key-file cluster.key --service-cards 0 --interface-cards 0
```

Every write then waits for one round trip between the sites. If only the link between them fails, one site serves, and the other's
cards are suspected until it returns. A site that is cut off keeps its copies as backups.

To give a running cluster domains, run `flowring card set-failure-domain NAME` on one host after another. Each command moves
replicas, and returns when that has ended. The host's directory keeps the name, and a later `up` or `join` changes it only if it has
`--failure-domain`. Under a service manager, set `failure_domain` in each of the host's files, and restart one of its daemons.
A host without a name is a domain of its own, which has the host's name.

`card drain`, `resume` and `remove` take `--failure-domain NAME`. After the loss of a rack, `card remove --force --failure-domain NAME` forgets all its hosts.

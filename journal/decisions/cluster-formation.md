# Only `init` creates a cluster

## Problem

33 of the first 242 bugs were in cluster formation, and four known issues remained. In three of them a second, empty table served under `healthy`:
after an empty or old disk behind a cut, behind firewalls that reject, and when `up` omitted its controller peers. There were two causes.

1. `up` inferred from silence, ICMP and RSTs that no cluster runs. An empty disk behind a cut has exactly the inputs of a first start.
2. Each start reset the card ids. A host that did not know yet whether the cluster ran could not know its ids. Hence provisional ids, an allocation file outside the log,
   renumbering in three commands, and the automatic abandonment of a second cluster's store.

## Rules

- A log's first entry needs the marker `only-host`, or loopback. `init` writes it, and so does `up` with a key that no cluster can have.
- An empty table needs a positive statement for each holder of a copy, and one from another host that the log lists. If it lists none, the marker must still be valid.
- An id is never reused, and comes from the log. Between two tables, the first controller appends entries that only reserve ids and change no leader.
  It does so only after the proof above: an entry on an old disk behind a cut would fork the log.
- A host starts no card before it has those ids. `processes/pending-start.json` holds what it owes, and one idempotent step function works it off, in the command and then in the process `starter`.
- A join request names its cluster id and start generation. The controller ignores any other, so such a card certainly holds no record, and its host may replace it.
  That gives a waiting host the capacity of a repeated `up`, without the race that had [ruled this out](../bugs/launcher/waiting-hosts-keep-an-earlier-configuration.md).

## Start generations stay, and the id reset goes

| Option | Judgement |
|---|---|
| Remove generations: a full restart is ordinary recovery, and `down` logs a clean stop | `down --no-wait` and a power loss cannot log, so they would declare all 65,536 partitions lost, through repair entries, where one entry starts an empty table now. `--policy` would be a load after the cards serve, so the old policy would decide the first packets. Raising `start_generation` is documented for configured daemons. Released logs have start entries, so their code stays anyway |
| Keep everything, and add `init` | Leaves provisional ids and renumbering |
| **Keep the start entry, but keep the ids through it** | All the renumbering came from one line, `highest_card_id_ = 0`. The generation remains as the name of one `up` |

The cost is that ids can have gaps: `up` with a fourth service card after a start with three gives it an id above the controller's.

## A single host off loopback

A directory that has only ever run alone, and a backup of it from before other hosts joined, have the same bytes. The first must start alone after a reboot, and the second must not.

| Option | Judgement |
|---|---|
| `init` records that other hosts may join, and every restart then needs one | Exact. But `up --address` must allow a later `join`, so every existing single host would stop at each boot |
| `init` records that none may join, and `join` is refused | Breaks growth from one host |
| **A marker that holds its own inode number and birth time, deleted when another host joins** | Chosen. `cp`, `rsync` and `tar` cannot restore it. An image of the disk can, which remains a limit. A wrong answer of the file system only causes a wait |

The same marker keeps a copied `cluster.key.unused` from creating a second cluster, and tells a restored directory from the original. So an `up` with another
`--metadata-store` is refused at once in the original, and may rejoin in a copy, which can be older than a change of the store.
The ctime was rejected for this: `chown -R` and relabelling change it.

## Returning while the start waits

`up` and then `join` in one script must not hang, although `up` needs that `join`. Starting the cards with remembered ids before returning fails without an etcd quorum, and for added cards.
The supervisor could continue the start, but `--no-restart` has none, hence a process of its own. The command returns after one wait reason has lasted 10 s,
so hosts that start together still return only when the cluster serves. Without any log it fails at its timeout instead, because nothing shows that a cluster exists.

`init` starts no process, and the controller commits the first entry at the next `up`. With controller peers, no entry can be committed before a second host has joined.

## Found while testing

- With three controllers on one host, any of them could write the first entry, and so record its own id as the first. Only the first decides now.
- `restart --crashed` in a restored directory continued its log without any proof, and the cards of `card add` named no cluster id.
- `up` on an empty disk without its `--controller-peers` did not always wait: cards without a leader brought it the log, and it then led with SQLite, beside the peers' etcd.
  A controller without peers now continues no log that has some (`test_up_without_its_controller_peers_does_not_lead_with_sqlite`).
- An independent test started a second table from a backup in two ways. A new host's `join` counted as the other host's statement, although it knew nothing; and a backup of release 0.3.0 got the marker,
  while its log listed the other hosts as dead. Only a listed host's statement counts now, and the marker excuses no listed host. A backup of an earlier release that lists none remains a limit.
- The same test found that only `up` vouched for the cards of a directory's earlier address, so a moved `join` blocked the start.

The launcher did not shrink as expected: `init`, the export from SQLite, the background start and the summary added about 500 lines more than the deletions removed.

## What was deleted

The ICMP and TCP probes, each service card's TCP listener, the allocation file, the ids in heartbeats, presumed exits, the abandonment, and `up`'s listening for waiting hosts.
A stray controller peer is now not admitted, and its `restart --crashed` repeats `join`.

## Cost

Nothing on the packet or write path. One more commit at a cluster's first start. After a full stop, the first host no longer starts until one other host has run `join`,
even if the others' ports are closed. A changed card count on the first host restarts its controller once, to take the log's id: 1.9 s instead of about 1 s on loopback, on a shared machine.

## As built in 0.4.0

### Starting and rejoining

The log's first entry creates the cluster, and a start entry begins an empty table. A controller appends neither while another table may exist, and silence, an ICMP error or an RST never shows that none does.

Each `up` gives its controllers a new `start_generation`. Such a controller continues the log's table as soon as it hears one of its members. Otherwise the first host's controller listens for `start_delay_ms`, and then needs all of these:

1. **A log, or the right to create one.** It has that right on loopback, or with the file `only-host`. [`init`](../../docs/deployment.md#creating-a-cluster) writes that file, and the controller deletes it before another host becomes a member.
2. **Proof that each card with a copy has exited,** even a retired copy or a backup. The log lists the card as dead; or a command on its host has found its port closed or its pid gone, and says so with the cluster key; or a new process asks to join from its address and port; or the operator has removed it by force, and the start then needs that many fewer service cards. A directory also vouches for the cards that it ran under an earlier address or name.
3. **A statement from one other host of the log,** or its forced removal, even if it held no copy: the store may be a backup. If the log lists no other host, that takes loopback or `only-host`.

For example, three hosts lose power. `up` on the first states its own cards' exits and waits. `join` on the second states its exits, and waits too. After the third's statement, the controller allocates ids. Each host starts its cards with their old ids, and the controller commits the start entry when enough have asked to join.

A card's join request names its cluster id and the start whose options it has, and no other cluster or start admits it. `only-host`, `original` and a key's `FILE.unused` each hold their own inode number and birth time, so a copy is not valid.

The log keeps the last version of each of the last 32 tables. A card of an earlier one is told to exit, unless a card of that table has later entries. It then keeps running, and `status` reports `second_cluster`.

An etcd member that has forgotten an entry could elect a leader without it, so a new quorum includes the newest Raft log. When its host starts, a member waits until the other two have a quorum, or another waiting member's log ends earlier. So the oldest of the three never votes in the first quorum. For example, host2 returns with an old image and host1 missed the last change. host1 starts and host2 waits, so host1 can form a quorum only with host3. The first member of a new cluster starts at once, and so does one that crashes while its host runs.

A member is replaced, once the other two have a quorum, if its data is damaged or a copy, which the marker `etcd-N/original` shows. Without data, it starts only with the right to create the cluster, or if a running member lists it as one that has never run. See [restoring controller peers](../../docs/deployment.md#restoring-controller-peers).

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

A member is replaced, once the other two have a quorum, if its data is damaged or a copy, which the marker `etcd-N/original` shows. Without data, it starts only with the right to create the cluster, or if a running member lists it as one that has never run. See [restoring controller peers](../../docs/recovery.md#restoring-controller-peers).

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Creating a cluster

A host with an empty disk cannot tell a first start from a cluster that it does not hear. So only `flowring init` creates a cluster,
and `up` runs that step itself only where no earlier cluster can exist:

- on a loopback address;
- with a key that it generates, because it has no `--key-file`. On several hosts, name the key in the command that runs at boot,
  or a new disk gets a new key and a cluster of its own;
- once, with a key that `key generate` wrote on this host. That command leaves `FILE.unused` beside the key, and `up` deletes it.
  A copy of that file has no effect.

A first `up` that fails can be repeated in the same directory. With a key from another machine or a backup, run `init` once:

```sh
flowring init --address 192.0.2.1 --key-file cluster.key --controller-peers 192.0.2.2,192.0.2.3
flowring up --service-cards 4 --interface-cards 1 --total-service-cards 48 --capacity 350M
```

Never put `init` in a boot script. It asserts that no host runs the cluster.

#### Moving from SQLite to etcd

```sh
flowring down --no-wait                                       # On every host.
flowring init --force --controller-peers 192.0.2.2,192.0.2.3  # On the first. Or --metadata-store etcd.
```

Then run `up` and `join` as before. `init` copies the policy and settings, and moves the old store to `abandoned-store-TIME/`.
`up` warns about the timeouts that etcd needs longer. To leave etcd, or to change its peers, first save `policy show` and `settings show`,
and pass the files to `init` as `--policy` and `--settings`. A host that was off meanwhile returns with `join` or `restart --crashed`.

### Restarts

The original `up` or `join` rejoins a running cluster, whether the host's disk is intact, old or empty. The host gets its card ids,
controller and etcd member back, and the cluster keeps its connections, policy and settings. Returning cards keep their weights and record limits,
so remove them by force before a smaller machine replaces their host. The command warns about each option that it therefore does not apply, and `up` prints
the capacity in effect. If it names fewer cards than before, the others are removed.

After a stop of the whole cluster, `up` starts an empty table only when the other hosts have stated that their cards have exited, which `join` does.
A waiting command says what it waits for, and so does `status`:

| The message | What ends the wait |
|---|---|
| `the silent cards of HOST may still hold connections` | `join` on that host, or its link. If it will not return, `card remove --force --host HOST` |
| `other hosts may still run the cluster` | The link, or `join` or a forced removal for one of the hosts that it names. If it names none, this directory is a copy: when every host has stopped, run `down`, `init --force` and `up` |
| `the metadata store has no quorum` | `up` or `join` on all three controller hosts. If one will not return, `restart --without-peer ADDRESS` |
| `this host has no cluster log` | The link to a running member. If every host has stopped, `init`, with the saved policy and settings |
| `N of M service cards have asked to join` | `join` on further hosts. After you retire a host, lower `--total-service-cards` |

If the cluster has run before, `up` and `join` exit with 0 after 10 s without progress, or half of `--timeout`, and finish the start in the background (`logs/starter.log`).
So a script can start one host after another, and the last `join` returns when the cluster serves. A host that waits takes the options of a repeated `up`.
Without a log, `up` waits for its `--timeout` and then fails.

A single host restarts alone, because its directory records that no other has joined. A copy of the directory lacks that record, and only `up` or `join` starts a process in it. An image of the whole disk keeps it,
and a directory of release 0.3.0 or earlier gets it. So never start the first host from such an image or backup if it is older than the second host.

#### Restoring controller peers

One of the three may return with an empty disk, a backup, a disk image or a snapshot, and no confirmed policy or setting is lost. An image cannot be recognized,
so once two of them have stopped, the store waits for all three. That also holds while the third keeps running, since it may have been cut off from the last changes.
Its cards serve meanwhile, but nothing is failed over.

If one host will not return, run `up` or `join` on each other one that has stopped, and then this on either:

```sh
flowring restart --without-peer 192.0.2.3
```

It also removes that host's cards by force, unless they are already failed over. If one of the other two has an old disk, the last changes can be lost.

The lost host may be the first. When no controller has answered for 15 s, a peer's `join` uses the options that it saved the last time, in `bootstrap.toml`.
Such peers continue the cluster with those options, and report its connections as lost. So to change the options in a full restart, run `up` first.

If two or all three return with a copy of the directory, the start waits, because the last changes of the policy and settings may be lost. Choose the newest copies, until two hosts have intact or chosen data, and run on each chosen host:

```sh
flowring down --no-wait
flowring init --force  # Keeps the store, and lets this host's etcd member vote.
```

Then repeat its `up` or `join`. The cluster continues from the newer data of the two. If only one host has any data, start the cluster anew from the saved policy and settings, with empty directories.
Two or three disk images, or backups of release 0.3.0 or earlier, start without `init`, from the newest data of the three hosts.

#### A second cluster

`init` on a host that is only cut off creates a second cluster. When the link returns, both tables stay, `status` shows `second_cluster`,
and with SQLite the earlier cluster has no controller. To rejoin it, save `conntrack -L`, stop the second cluster, move the first host's directory aside, repeat `up`,
and load the listing. To give it up, run `down --no-wait` and `join` on its hosts.

### The cluster directory

| Path | Content |
|---|---|
| `cluster.key` | The secret from which every other key is derived. `key rotate` replaces the file |
| `client.toml` | How clients reach the interface cards. On a host without one, the supervisor and the client commands keep it current. |
| `host.json` | What `up` or `join` chose: addresses, CPU layout, record limit |
| `processes/NAME.toml`, `.pid` | A daemon's configuration; its pid and start time. While the processes run, a command from another PID namespace, such as a second container, refuses to start or stop any. `card restart` applies an edit, except of `weight` (use `card set-weight`) and `host` (remove the card, and add one). `down` deletes them. |
| `processes/etcd-wait.json` | Why this host's etcd member has not started yet |
| `processes/pending-start.json` | The cards of an `up` or `join`, until they have joined |
| `logs/NAME.log` | A process's log, not rotated. The controller's says why a card was suspected. |
| `metadata.db` or `etcd-N/` | The metadata store. With controller peers, `etcd-N/original` shows that it is no copy |
| `abandoned-store-TIME/` | A metadata store that this host has replaced |
| `only-host`, `original` | Markers: no other host has joined; the directory is no copy |
| `initial-policy.nft`, `initial-settings.json` | What `init` leaves for the first start |
| `started-generation` | The controller's record that the cluster has started, in case the store is lost |
| `start-policy.nft` | The last `up --policy` |
| `bootstrap.toml` | The cluster's options at the last `join`, for a start without the first host |
| `tls/` | The cluster's certificate authority, and this host's certificate and private key. `*.trusted` files record the authorities that each etcd member has loaded |

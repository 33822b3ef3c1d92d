# Sets of a million prefixes

## Problem

A block list of 100,000 prefixes exceeded the policy's limit of 1 MiB. A million are 16 MB of text, or 45 MB as one
IPv6 `add element` line each. The text was part of one log entry and of every snapshot, and every card parsed it.

## Where the set lives

Only the last option was built.

| Option | Assessment |
|---|---|
| A higher limit | A failover's entry would queue behind 16 MB, in the store and on the link to every member. |
| Many small entries | Good for the load, but every snapshot would still hold the set: at each join, and each compaction. |
| **Chunks beside the log, named by their hash** | A million IPv4 prefixes are 245 chunks, so 4 KB of ids in an entry. One new element replaces one chunk. It needs a fetch protocol and garbage collection. |

The hash is cryptographic, because whoever is being blocked can influence a list. The controller cuts the elements out
of the text and leaves line markers, so rules keep their lines. It does that after parsing, since real lists come as
`elements`, as a `define`, or as one `add element` per line.

An element change is an ordinary policy version with the same text. So it needed no second protocol for activation, sweeps or
durability. The HTTP thread computes it from the latest version, and repeats that if another command came first.

## Lookup and revalidation

A set of up to four chunks is compiled into the classifier as before. A larger one is searched in its chunks, through a tree
over every eighth interval, once the rule's other fields have matched. So a card holds one copy of it.

A block list usually precedes `ct state established accept`. The retention filter then could not spare the
evaluation of every record before the activation. If only elements changed, the filter is now the changed addresses, as
source or destination. Any other connection keeps its rule in every state and direction.

## A card without the chunks

Refusing packets until they arrive would have needed a new state in the placement of partitions. Instead the log replicator
stops before the activation. The card is then merely behind, which the protocol already handles. The controller also
admits a card only with the chunks, but safety does not depend on that.

The first version was safe, but did not always make progress. A scenario found the first fault below. The random
simulator, whose policies now carry chunks, found the others in 7 of 100,000 seeds; the first 1,500 had passed.

| Fault | Fix |
|---|---|
| A paused card asked forever for a chunk of a policy that had been replaced twice | It gets a snapshot, and fetches that one's chunks first |
| Every source in a paused card's outdated state had restarted | It also asks the controller that answers its heartbeats |
| A card was admitted in the entry that activated sets that it had not been told about | It fetches the staged sets too |
| After the loss of the store, the new leader waited 100 ms for a dead card, and the last card with the chunks died meanwhile | A controller fetches as soon as it has the state |

## Measurements

[The figures](policy-classifier.md#cost) for IPv4 on SQLite: a load takes 3 s and one element 0.09 s, and nine crashes during loads
delayed packets by at most 5.7 ms. Each crash came at a random time between 40% and 80% of the load, so some fell
into its parsing. No run had a crash without a load to compare with.

In one functional check on a loaded machine, with a million IPv6 prefixes on etcd, a load took 13 s although
its leader was killed after 5.5 s. Adding one address took 0.09 s, and `policy show` 0.9 s.

## Left undone

- An element change compiles the rules again, which with 10,000 of them takes as long as an edit of one rule.
- Loading a slightly changed list shifts the chunk boundaries, so most chunks travel again. Boundaries that depend on the
  content would avoid that.
- Only sets of addresses and ports are chunked. Maps and concatenations stay in the text.

## As built in 0.4.0

### Chunks

A [large set](../../docs/policy.md#large-sets-and-element-changes) is sorted intervals in chunks of at most 32 KiB, each named by its hash. Entries and snapshots hold only these ids, 16 bytes per chunk.

- The leader writes the new chunks to the store before it stages the policy, one at a time and on the connection for snapshots. A failover's entry waits for at most one of them.
- Service cards fetch them along a binary tree whose root is the leader, and from any other member if that fails. A process sends one chunk per duty cycle.
- A service card is admitted only once it has the chunks. A suspected card that has missed them applies no activation until it has, so it behaves like any card whose log is behind.
- The leader deletes unused chunks, on the condition that the log has not advanced. Every 10 s it lists the chunks and writes those that the store has lost.

If the store, every controller and every service card lose a chunk together, no service card can join, so no packet is accepted. After 10 s, `status` reports `policy_sets_lost`. Load the same policy again. To load another one, first remove by force the service cards that are only suspected, or start the cluster with `up --policy`.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Large sets and element changes

```sh
flowring policy add blocked 203.0.113.7 198.51.100.0/24
flowring policy delete 'inet firewall blocked' --file expired.txt
```

These change a named set of addresses or ports, of any size. In a file, commas or white space separate
the elements, and `#` starts a comment. Each change is a new policy version: it ends the connections
that it denies, survives a restart and keeps the rule hits. The next `policy load` replaces it.

A set is the union of its elements, as with `auto-merge`. Adding a present element or deleting an absent
one succeeds, and deleting a part of a prefix keeps the rest.

A set of 4,096 addresses or more, named or not, is stored apart from the text, as is
every set that these commands changed. In a file of over 1 MiB, the threshold is 256, and it is 16 for a policy that would otherwise
exceed a limit. `policy show` prints such a set sorted, merged and without its comments. A change is refused if that output would be too large to load.

#### Elements that expire

```sh
flowring policy add banned 203.0.113.7 --timeout 600
```

This needs a set of addresses or ports with `flags timeout`. Without `--timeout`, an element gets the set's `timeout`, if it has one. In a file, an element
may have its own, as in `203.0.113.7 timeout 10m`, which starts at the load. `policy show` prints the remaining times. An address that was
added several times, or within several prefixes, stays until the latest of its times.

Deadlines are on the leading controller's wall clock, so they run on through restarts and changes of the leader. It deletes expired elements once a second,
as `policy delete` would. Until it can, they stay in force. Each element takes 12 more bytes of the large sets' limit, or 36 for IPv6.

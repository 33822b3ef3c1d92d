# Changing the capacity, and the memory for a repair

## Problem

A card's record limit came from its configuration file, so only a stop of the whole cluster could change the capacity, and nothing showed it.
And a repair ignores that limit: a host's failure once took a card to 166% of it, beyond the memory that `up` had checked for.

## Bounding a repair

| Option | Outcome |
|---|---|
| A full card requests no backfill | Not built. It bounds nothing: an incomplete replica gets every write of its partitions, and keeps tombstones, so it grows to the whole partition anyway |
| A full replica discards the writes of absent records | Not built. Its acknowledgement would no longer mean that it has every write since its creation, which a merge relies on |
| The controller assigns no replica | Not built. An owner without one writes nothing, so saved connections could not even close |
| `up` and `join` require the memory for the loss of the largest domain | Not built. Neither knows the final layout: the second of eight hosts would need twice its memory, and the first is checked before any other exists |
| **The controller lowers the record limits until the repair fits** | Kept. Every repair completes, and no protocol rule changes |

Each service card reports the memory that its host had available at its start. A later card takes its siblings' reading, because they hold part of that memory.
`CapacityModel` computes what each host needs after the loss of the heaviest other domain. Sources that are light can fill every card to its limit, not only to the capacity,
and placement may then give a survivor 13% above its share, so the growth is 1.13 W / (W − w), and at most 2. All limits get the same fraction, since
one low limit would refuse connections on all that card's peers as `replica_full`.

- The fraction is at least one over the growth. The launcher has checked the configured limits, so a wrong reading costs only the reserve.
- While a domain has no available card, the fraction is 1: the reserve is for just that time. Otherwise two sites that were sized for one site's loss would refuse new connections after it.
- A limit falls only after a rebalance. When a second host joins, the first one's cards hold all records until then.

In `repair_of_a_host_stays_within_the_memory_of_the_others`, three hosts with a limit of 300 are filled and one fails. Without the reserve, the fullest survivor holds 480 records. Wrong guess: that a card never admits beyond its limit. With 1,500 SYNs in one burst,
cards with a limit of 177 held up to 208, because their own creations and their peers' credit draw on the same free room. The excess is at most the creations in flight, so it matters only for limits of that size.

**Not covered.** A second domain's loss before the first has returned or been removed. A paused card on a single host whose table was filled beyond the capacity: the others
then take up to N / (N − 1) of their limits while it keeps its memory. Memory that other programs take later. With two equal sites the cap of 2 leaves nothing for uneven placement.

## `capacity set`

| Option | Outcome |
|---|---|
| A setting from which each card derives its limit | Not built. `card add` would no longer add capacity, `settings load` would change it without a memory check, and `set-weight` would lower a full card's limit before its records have moved |
| **The log has the limit per unit of weight, and the controller writes each member's limit** | Kept. Status, the removal check and admission already read `Member::record_limit` |

The log also keeps the requested number. It is shown while the limits are those for it, since the inverse of a rounded limit is off by up to half the card count. A start of the whole cluster divides it among
the new cards, which needs the same memory in all as was checked.

The HTTP handler polls the cards first, so an increase is checked against the present memory. A reduction never is.

**The load factor.** A table grows above a load of 0.9 times the card's occupancy, or 0.62. Doubling the limit of a full card would drop that from 0.9 to 0.62, so the next insert into
each table would rehash it, all within milliseconds. The old threshold therefore holds until the resizer has passed every partition once
(`higher_record_limit_resizes_full_tables_only_in_the_background`). The arena's address space is now the machine's memory, not a multiple of the first limit.

Four real cards with 9 M connections and 500,000 packets/s went from a capacity of 12 M to 30 M and then 11 M, twice, on an overloaded shared machine. No packet failed, and the worst delays were 46 and 23 ms.
Each card's tables grew from 589 to 1,406 MiB within 12 s, and shrank to 567 within 8 s. Its resident 1,633 MiB stayed. Returning the arena's free end to the kernel was not built.

## Cost

Nothing on the packet or write path: the growth threshold is a field instead of a constant, and is read only when a table passes a load of 0.62. A status poll reads two or three more files on each card.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Capacity

The capacity is the number of connections, in any state, that the cluster holds with one service card down. `up --capacity` sets it, each added
card raises it, and a drained card does not count. `status` and the dashboard show it with its use. To change it under load:

```sh
flowring capacity set 500M
flowring capacity show
```

The command refuses a value below the present connections, or one for which a host lacks the memory, and names the host. The cards resize their tables in
the background. They return no memory after a reduction until `flowring restart --rolling`. Restarted and new cards get the new record limit. After a stop of the whole cluster,
`up` divides the value among its cards, unless it has a `--capacity` of its own.

When a host or failure domain is lost, the other cards take all its records, even beyond their limits, and refuse new connections until they are below them.
The health warns of that beforehand, as `survivors_lack_capacity`. Every host keeps the memory for that repair: 1.13 times the total weight over the surviving weight, at most twice
what its own record limits take. With four equal hosts that is 1.5 times. If a host has less, all record limits are lowered to fit while every domain is up, and the health
has `capacity_limited_by_memory`. `join` and `card add` refuse cards whose host would lower the capacity in this way.

A host's memory is what was available when its cards started, or at the last increase. The reserve covers one failure, and not what other programs take later.

### Sizing

| Resource | Plan for |
|---|---|
| Memory | With N service cards, 200 × N / (N - 1) bytes per connection of `--capacity`, 62 MB per service card, 66 MB per interface card, and up to 420 MB per host for small tables. `up`, `join` and `card add` require their cards' share. That covers any mix of IPv4 and IPv6, and any change of it. With several hosts, add the reserve for a repair. Add that of a policy's limits, and 15 MiB of shared memory per card. With 1,000 cards, a busy interface card has 90 MiB. |
| etcd | Per member, up to 1.1 GB of memory and 0.8 GB of disk, after many loads of large policies. Replacing a large set again and again takes 260 MB. `--metadata-store etcd` without peers runs three members. `up`, `join` and `card add` require this memory too. An etcd built with Go 1.18 or earlier can take 2 GB. |
| Capacity | Open connections, those that await a timeout, and one host's or failure domain's share |
| Bandwidth | At the peak, 21 bytes per packet with 40 cards on 8 hosts, and 23 with 192 on 64, plus 8 for its number. More cards or a lower rate make messages smaller, so allow up to 150. A repair adds 48 to 72 bytes per record that the failed host held. |
| Cores | One per card, relay and client, and a free one, as in the default layout. Embedded steering is faster still: it needs one interface card, so give service cards about two thirds of the cores. Allow 200 ns per packet: half in service cards, and a quarter each in interface cards and relays. Where cards share cores, failover is slower. |
| Hosts | At least three. Load moves away from slow cards over minutes; until then the slowest host limits the cluster. Only one slow host is failed over at a time, so drain one that stays slow. |

Stay below half of the network's bandwidth, so that a repair has room to finish quickly. On a saturated
network, repairs and moves take minutes.

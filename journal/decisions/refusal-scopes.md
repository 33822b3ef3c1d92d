# Refusing the source before the destination

## Problem

One subscriber sent 20,000 datagrams a second to a resolver's closed ports. Its address and the
resolver's were then equally heavy, so another subscriber got 0 of 20 DNS answers (Linux through the
bridge, a capacity of 100,000). The card had identified the sender, and still refused the
destination, on all ports.

## Options

| Design | Closed ports, one source | Port 53, four sources | Spoofed, port 443 | Spoofed, all ports |
|---|---|---|---|---|
| Source and destination address (before) | DNS refused | DNS refused | DNS refused | Only that address |
| Check the source first | The same | The same | The same | The same |
| Source, and destination by port | Spared | DNS refused | Spared | Nothing is heavy: the quota fills |
| **Three scopes; count up to the first suspect one** | Spared | Spared | Spared | Only that address |

The middle rows are by argument. The order of the checks changes nothing, because the destination's
count is as high as the source's either way. What matters is which counts a connection raises.

A connection counts for its source, its service (address, protocol, port) and its destination
address, and stops at the first that is already suspect: at an eighth of the count that makes it
heavy. A heavy source stays above that, so it gives its victim only its first few connections.
The sample of held records uses the same rule, with the four records that it needs for an estimate.

A confirmation is credited to all three scopes, whether or not each had counted it. Crediting
symmetrically would need the scope to be stored, and a missing credit makes a healthy server heavy,
whereas an extra one admits a flood only as fast as real clients connect.

With it, the other subscriber gets 20 of 20 answers. `RefusalScopeTest` has the four columns, for a
lack of room and of time.

## A wrong guess

With four sources, 12 of 100,000 legitimate connections were still refused. The sample of held records
starts empty, and its first 20 records were mostly the first four of each source, which made the resolver
seem to hold 60% of the table. A destination is now judged only on a quarter of the full sample; the
sketch covers the 256 calls until then.

## Cost

None while room and time are ample. A counted connection hashes three keys where it hashed two.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Heavy addresses

An address is an IPv4 address or an IPv6 /64 within one zone. It is **heavy** if, as a source or as a destination, it has had
many connections in the last seconds that no reply or handshake confirmed, or if it holds many unconfirmed records.
In a nearly full table, handshakes that an RST ended count too. A popular server that answers, such as a DNS resolver, is not heavy: eight confirmed connections offset one other.
While room and time are ample, no address is refused.

The source is refused first, then the destination's protocol and port, and only then the whole destination. One subscriber that
floods a resolver is refused alone. A spoofed flood at port 443 leaves port 53 open. A spoofed flood across all ports closes the address.

### When room is short

A card's quota is its partitions' share of the cluster's quota, so a failover or a rebalance moves
the quota with the records. The last eighth of it is reserved for addresses that are not heavy. Once that is used too, every new
connection is refused. When a card inherits records or its quota falls, it keeps the reserve, and refuses heavy addresses until
the excess records have gone.

A connection that reuses the tuple of a closed one is admitted like any other, and a refusal leaves the old record unchanged.
After a server's RST it is the SYN-ACK that reopens the record, so that packet is the one refused.

### When the table is nearly full

A card is nearly full once it owns its share of `--capacity`, since the rest of its record limit is the room for a
failover. It then refuses the sources that hold many connections, and the addresses that hold many unconfirmed ones or reset handshakes.
The others keep opening connections. Below that point one source may hold any number of records. The card follows moves, failovers and expiry within seconds.

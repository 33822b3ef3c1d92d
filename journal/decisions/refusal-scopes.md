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

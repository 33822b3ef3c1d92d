# A new owner forgot the ACKs of its first millisecond

**Found by.** An independent check of recorded client histories.

**How it showed.** After a crash, right RSTs closed nothing in 65 of 3,000 connections.

**Cause.** A record whose last packet is in the promotion's millisecond counts as the failed owner's, whose acknowledgement numbers are only lower bounds. That included packets that the new owner had decided.

**Fix.** The new owner holds a partition's packets until that millisecond ends. A strict comparison would be wrong for a write that the replica stored in it. After the wait for a lease there is no such write, so there the comparison is strict, and nothing is held.

**Tests.** `new_owner_keeps_the_acknowledgements_of_its_first_millisecond`.

**Cost.** Up to 1 ms for a failover that waits for no lease.

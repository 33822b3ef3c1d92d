# An embedded client of another user stalled behind relays

**Found by** an independent test of the clients.

**Symptom.** On a host with relays, such a client was suspected four times in 12 s, and its packets waited 0.5 s each time.

**Cause.** It cannot share memory with the relays, but `RelayedEndpoint::open_link` opened links through them all the same.

**Fix.** A client that is attached to no relay opens direct links. A daemon still waits, since it may have started before its relays.

**Test.** `client_that_cannot_attach_to_a_relay_uses_a_direct_link`.

**Cost.** Direct links send smaller datagrams, and stay direct until they are reopened.

**Limit.** A card of another host that sends to the client first still uses the relays.

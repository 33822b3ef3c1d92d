# Partly open: fragmented checksums were not verified, and an incomplete datagram lent its verdict

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** A review of the documented exceptions.

**Symptom.** A corrupt fragmented packet created or closed a record. A later fragment that preceded its own first fragment took the
verdict of an incomplete older datagram with its identifier.

**Cause.** The first fragment was decided alone, and no payload is reassembled.

**Fix.** The parser gives each fragment its share of the checksum, which is linear for SCTP's CRC too, so no payload is kept.

- A first fragment that needs verification waits until its datagram is complete, for at most the 2 ms hold time. A bad sum makes it
  `invalid`. Any other packet of its connection ends the wait, so the order holds and nothing stalls.
- A later last fragment that would give this client's datagram a bad sum starts another datagram. Its read ignores the older one's write,
  by its nonce, so it gets the verdict of its own first fragment at any client, or is an orphan. Dropping it at once would lose the
  next datagram of a sender whose fragments change paths. The rule applies only if the datagram has read no record. Without that
  condition, an independent test lost valid last fragments behind a remembered first fragment of an earlier datagram:
  `remembered_first_fragment_does_not_orphan_the_next_datagram`.

**Test.** `test_corrupt_fragmented_packet_creates_no_record`, `test_packet_does_not_overtake_a_first_fragment_that_awaits_its_checksum`
and `FragmentChecksumTest`.

**Cost.** With verification, every later fragment's payload is read, and an incomplete datagram takes one more round trip.

## Open: a corrupt datagram that is late, or spread over clients

Its first fragment can still create or close a record. `corrupt_datagram_with_a_late_fragment_creates_no_record` is expected to fail.
Linux holds every fragment until the end, so it creates none. It also loses each datagram that is spread over firewalls, and lets the connection's later packets overtake an incomplete one. Flowring promises the opposite of both.

**Failed attempt.** The first fragment waited for 250 ms in place of 2. The corrupt datagram then created no record, but valid fragments got wrong verdicts
(`last_fragment_does_not_complete_an_older_datagram`, `remembered_first_fragment_does_not_orphan_the_next_datagram`): the next datagram with the identifier joined the waiting one.

No wait removes the bug. A client cannot tell a late fragment from a lost one, or from one at another client, so it must decide unverified in the end or lose the datagram. If the connection has
another packet meanwhile, it must decide, reorder, or stall that connection for each lost fragment. Passing the checksum's shares backwards through the cluster would cover only the spread datagrams, and was not built.

## Open: a stray fragment that no checksum identifies

`reordered_fragment_does_not_join_an_incomplete_older_datagram` is expected to fail, and no fix is possible for it. Without a checksum, the
packets *first, last, next first* are the same whether that last fragment belongs to the older datagram or to the next. A middle fragment
has no checksum to fail until the datagram is complete.

Linux joins them too. A router with kernel 7.3, nftables and `ct state invalid drop` got the first of three fragments for an accepted
port, and then the fragments 1, 2, 0 (or 1, 0, 2) of a datagram with the same identifier for a denied port:

| UDP checksum | Rule that counted the joined datagram | Denied port's rule |
|---|---|---|
| 0 | The older datagram's `accept` | No packet |
| Set | `ct state invalid drop` | No packet |

So Linux never gives such a fragment its own datagram's verdict either. With a checksum it forwards nothing, because it holds every
fragment until the end; Flowring forwards the stray middle fragment, and a receiver can make no valid datagram of it.

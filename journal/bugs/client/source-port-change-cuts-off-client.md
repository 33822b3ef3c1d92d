# A UDP client never reconnected after its source port changed

**Found by** an independent test of the clients.

**Symptom.** After a NAT gave an idle client another port, all its packets were refused, although the cluster was healthy.

**Cause.** A link kept the address of its first datagram. The client restarted its session on the same link, so every answer went to
the old port.

**Fix.** A link sends to the source of the authentic frame with the highest number. It stays open, so no packet is sent again. A
replayed or reordered frame changes nothing.

**Test.** `replies_follow_a_new_source_port_but_not_that_of_a_replay`.

**Cost.** Whoever sees a datagram and delivers a copy ahead of it diverts the answers until the next datagram. That delays messages
and changes none. An embedded client must still be reachable at the address that it announces.

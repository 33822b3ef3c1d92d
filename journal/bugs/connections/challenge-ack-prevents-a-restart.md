# A late ACK between a SYN and its SYN-ACK left the new connection in `TIME_WAIT`

**Found by** an independent comparison with the kernel on random closing sequences.

**Symptom.** In `LAST_ACK`, the client sent a SYN, and the server a late ACK and then its SYN-ACK. All 99 new connections were unknown after 12 idle seconds. Linux keeps them.

**Cause.** The ACK counts as a challenge ACK, and cleared the flag that lets a SYN-ACK restart the record. Linux leaves it.

**Fix.** That flag stays. `kLastWasChallengeAck` makes a second ACK the last one, and its changes are writes.

**Test.** `syn_ack_after_a_challenge_ack_restarts_the_connection`.

**Cost.** None.

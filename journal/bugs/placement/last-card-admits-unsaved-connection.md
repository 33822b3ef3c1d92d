# The last reachable card admitted a connection that it did not store

Superseded by [no write without a replica](../../decisions/no-write-without-a-replica.md): the last card refuses every change of state, and every packet of a closed record.

**Found by** an independent check of recorded client histories.

**Symptom.** With two of three service cards paused, a whole handshake on the tuple of a reset connection was accepted. The record stayed closed, and 100 of 100
connections were unknown 12 s later. For SCTP the INIT passed, and the right answers to it were invalid.

**Cause.** `answer_without_replica` recognized a handshake only by a half-open state. A SYN on a reset record only sets a flag, and a reused SCTP record stays assured.

**Fix.** `is_handshake_step` also recognizes it by the packet: any handshake packet that changes a record, or that meets a closed one. Such a packet is refused. So are its twins:
heartbeats that bring new tags, and any packet that would change a record's devices.

A first version refused only packets that change the record. The rest of a refused handshake was then answered from the predecessor's record, as late or invalid packets.

**Tests.** `LastCardHandshakeTest` in the simulation, and `every_chunk_that_reopens_an_assured_record_is_a_handshake_step`.

**Cost.** While a partition has one copy, a duplicate SYN of a closing connection is refused too.

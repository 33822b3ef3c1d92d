# The restart of the only interface card sent packets again

**Found by** reading the code for [planned-move-applies-packets-twice.md](planned-move-applies-packets-twice.md), and then reproduced.

**Symptom.** Five `card restart` commands made a busy client re-send 280 packets over shared memory, and 456 over UDP. With two interface cards it re-sent none.

**Cause.** Clients leave a draining card only if they have another. The card took packets until it was stopped, and exited with them pending.

**Fix.** Before a planned exit, an interface card closes its sessions. It answers what it has admitted, and rejects the rest, which the client keeps
as unsent. It exits once its UDP peers have acknowledged all that, so a lost verdict is retransmitted. The wait ends after `suspicion_timeout_ms`, or 100 ms.

**Failed attempt.** The card first closed by a timer, shortly before the end of its drain. But a command can stop it much later, and 5 of 3,000
simulator seeds then delayed a packet by over 50 ms.

**Tests.** `restart_sends_no_packet_again` fails without the closing. The five restarts now re-send nothing. No test drops a datagram during that wait.

**Cost.** The exit takes a round trip longer, or the whole wait if a UDP client does not poll. One flag on the wire.

**What is left.** A packet that the card cannot answer in that time, and a verdict that a client does not collect before the exit, are lost as in a
failure. Clients that polled every 20 to 900 ms during five restarts re-sent nothing, with one card or two, also before this fix.
